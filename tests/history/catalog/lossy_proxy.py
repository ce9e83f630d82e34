"""A TCP proxy between one command and the coordinators, whose traffic the link emulator does not carry."""

import itertools
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from history.api import ApiClient

LINGER_SECONDS = 2  # The coordinator's connection stays open for this long after the command has closed its own.


class LossyProxy:
    """Calls `on_request` before it forwards the client's chunk at `chunk_index`, counted over all connections.

    If that returns True, the connection is closed in place of the reply.
    """

    def __init__(self, chunk_index: int, on_request: Callable[[], bool]) -> None:
        self._chunk_index = chunk_index
        self._on_request = on_request
        self._chunk_indexes = itertools.count()

    @contextmanager
    def serve_config(self, config_path: Path) -> Iterator[Path]:
        """Yields a copy of the configuration in which the coordinators' addresses are the proxy's."""
        config = config_path.read_text()
        with ExitStack() as stack:
            for address in ApiClient(config_path).addresses.values():
                listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                stack.callback(listener.shutdown, socket.SHUT_RDWR)
                port = listener.getsockname()[1]
                config = config.replace(f'"{address}"', f'"127.0.0.1:{port}"')
                threading.Thread(target=self._accept_connections, args=(listener, address), daemon=True).start()
            path = config_path.with_stem(f"proxy-{port}")
            path.write_text(config)
            stack.callback(path.unlink)
            yield path

    def intercept_reply(self) -> bool:
        """Runs before each chunk of a reply. If an override returns True, the connection is closed instead."""
        return False

    def _accept_connections(self, listener: socket.socket, address: str) -> None:
        with suppress(OSError):
            while True:
                threading.Thread(
                    target=self._forward_requests, args=(listener.accept()[0], address), daemon=True
                ).start()

    def _forward_requests(self, client: socket.socket, address: str) -> None:
        host, port = address.rsplit(":", 1)
        should_lose_reply = threading.Event()

        def forward_replies(server: socket.socket) -> None:
            with suppress(OSError):
                while (chunk := server.recv(1 << 16)) and not should_lose_reply.is_set() and not self.intercept_reply():
                    client.sendall(chunk)
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

        with client, suppress(OSError), socket.create_connection((host, int(port))) as server:
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=forward_replies, args=(server,), daemon=True).start()
            with suppress(OSError):
                while chunk := client.recv(1 << 16):
                    if next(self._chunk_indexes) == self._chunk_index and self._on_request():
                        should_lose_reply.set()
                    server.sendall(chunk)
            time.sleep(LINGER_SECONDS)
            server.shutdown(socket.SHUT_RDWR)
