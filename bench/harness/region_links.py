"""Sockets between a coordinator and its regions, through the product's link emulator."""

import json
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness.product import build_command


class RegionLinks(ExitStack):
    """Region 0 is local; each other region has its own emulated link. Closing the object stops the emulators."""

    def __init__(self, region_count: int, link_mbit: float, link_rtt_ms: float) -> None:
        super().__init__()
        self.cross_region_bytes = 0
        self._coordinator_sockets: list[socket.socket] = []
        self._region_sockets: list[socket.socket] = []
        for _ in range(region_count - 1):
            with socket.create_server(("127.0.0.1", 0)) as listener:
                target = f"127.0.0.1:{listener.getsockname()[1]}"
                command = build_command("cluster", "proxy", target=target, link_mbit=link_mbit, link_rtt_ms=link_rtt_ms)
                emulator = self.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
                self.callback(emulator.terminate)
                assert emulator.stdout is not None
                host, port = json.loads(emulator.stdout.readline())["addresses"][0].split(":")
                self._coordinator_sockets.append(self.enter_context(socket.create_connection((host, int(port)))))
                self._region_sockets.append(self.enter_context(listener.accept()[0]))

    def broadcast(self, payload: bytes) -> list[bytes]:
        """Sends `payload` to every region at once, and returns what each received."""
        return self._transfer(
            self._coordinator_sockets, self._region_sockets, [payload] * (len(self._region_sockets) + 1)
        )

    def gather(self, payloads: list[bytes]) -> list[bytes]:
        """Sends every region's payload at once, and returns what the coordinator received."""
        return self._transfer(self._region_sockets, self._coordinator_sockets, payloads)

    def _transfer(
        self, senders: list[socket.socket], receivers: list[socket.socket], payloads: list[bytes]
    ) -> list[bytes]:
        def receive_payload(receiver: socket.socket, payload: bytes) -> bytes:
            received = receiver.recv(len(payload), socket.MSG_WAITALL)
            if len(received) != len(payload):
                raise ConnectionError(f"the link closed after {len(received)} bytes, expected {len(payload)}")
            return received

        self.cross_region_bytes += sum(map(len, payloads[1:]))
        with ThreadPoolExecutor(2 * len(payloads)) as executor:
            sends = executor.map(socket.socket.sendall, senders, payloads[1:])
            received = list(executor.map(receive_payload, receivers, payloads[1:]))
            list(sends)
        return [payloads[0], *received]
