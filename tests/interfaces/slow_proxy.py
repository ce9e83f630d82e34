"""Forwards a Unix socket over an emulated link whose buffers have no limit."""

import asyncio
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


@contextmanager
def run_slow_proxy(listen_path: Path, target_path: Path, link_mbit: float, round_trip_ms: float) -> Iterator[None]:
    # By direction, the time at which the link has sent all that it was given.
    idle_times = [0.0, 0.0]

    async def forward_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: int) -> None:
        with suppress(ConnectionError):
            while chunk := await reader.read(16384):
                idle_times[direction] = max(idle_times[direction], time.monotonic()) + 8e-6 * len(chunk) / link_mbit
                await asyncio.sleep(idle_times[direction] - time.monotonic())
                loop.call_later(round_trip_ms / 2000, writer.write, chunk)
        loop.call_later(round_trip_ms / 2000, writer.close)

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        target_reader, target_writer = await asyncio.open_unix_connection(target_path, limit=2**30)
        await asyncio.gather(forward_bytes(reader, target_writer, 0), forward_bytes(target_reader, writer, 1))

    with asyncio.Runner() as runner:
        loop = runner.get_loop()
        server = runner.run(asyncio.start_unix_server(serve_connection, listen_path, limit=2**30))
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        try:
            yield
        finally:
            loop.call_soon_threadsafe(loop.stop)
            thread.join()
            server.close()
