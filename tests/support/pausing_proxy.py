"""A TCP proxy that can delay or discard a client's requests, or their replies, at an exact step."""

import select
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress


@contextmanager
def run_pausing_proxy(
    target_address: str, wait_before_forwarding: Callable[[bool], object], max_chunk_bytes: int = 65536
) -> Iterator[str]:
    """Yields the proxy's address.

    Calls `wait_before_forwarding(is_request)` before it forwards each chunk. If that raises
    ConnectionError, it closes the connection instead.
    """
    host, port = target_address.rsplit(":", 1)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(ConnectionError), socket.create_connection((host, int(port))) as target:
                poller = select.poll()
                for connection in (self.request, target):
                    poller.register(connection, select.POLLIN)
                while True:
                    is_request = poller.poll()[0][0] == self.request.fileno()
                    source, destination = (self.request, target) if is_request else (target, self.request)
                    if not (chunk := source.recv(max_chunk_bytes)):
                        return
                    wait_before_forwarding(is_request)
                    destination.sendall(chunk)

    with socketserver.ThreadingTCPServer((host, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield f"{host}:{server.server_address[1]}"
        finally:
            server.shutdown()
