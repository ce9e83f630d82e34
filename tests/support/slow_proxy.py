"""Forwards a Unix socket over an emulated link whose buffers have no limit."""

import asyncio
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path


async def serve_connections(listen_path: str, target_path: str, link_mbit: float, round_trip_ms: float) -> None:
    loop = asyncio.get_running_loop()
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

    server = await asyncio.start_unix_server(serve_connection, listen_path, limit=2**30)
    print("listening", flush=True)
    await server.serve_forever()


@contextmanager
def run_slow_proxy(listen_path: Path, target_path: Path, link_mbit: float, round_trip_ms: float) -> Iterator[None]:
    """Uses a separate process, whose end closes every connection that is still open."""
    command = [sys.executable, __file__, listen_path, target_path, str(link_mbit), str(round_trip_ms)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield
        finally:
            process.kill()


if __name__ == "__main__":
    asyncio.run(serve_connections(*sys.argv[1:3], *map(float, sys.argv[3:])))
