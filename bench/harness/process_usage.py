"""Reads the kernel's counters of processes and TCP sockets. Needs only the standard library and `ss`."""

import os
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class ProcessUsage:
    cpu_seconds: float
    anonymous_bytes: int  # Resident memory that no file backs, so the page cache is excluded.


def read_process_usage(process_id: int) -> ProcessUsage | None:
    """Returns None if the process has exited."""
    try:
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        sizes_kib = re.findall(r"Rss(?:Anon|Shmem):\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return None
    cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return ProcessUsage(cpu_seconds, 1024 * sum(map(int, sizes_kib))) if sizes_kib else None


def read_received_bytes(ports: range) -> dict[tuple[str, str], int]:
    """Maps (local address, peer address) to tcpi_bytes_received, for connections with either port in `ports`."""
    conditions = (f"( {side} ge :{ports.start} and {side} lt :{ports.stop} )" for side in ("sport", "dport"))
    command = ["ss", "--tcp", "--info", "--numeric", "--oneline", "state", "established", " or ".join(conditions)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    matches = re.findall(r"^\d+\s+\d+\s+(\S+)\s+(\S+).* bytes_received:(\d+)", output, re.MULTILINE)
    return {(local, peer): int(size_bytes) for local, peer, size_bytes in matches}
