"""Records what one host and its nodes do over time. Needs only the standard library."""

import json
import os
import re
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

REQUEST_PATTERN = re.compile(r"served job_id=(\S*) operation=(\S+) seconds=(\S+)")


class HostCounters(NamedTuple):
    """Cumulative, in seconds."""

    unix_seconds: float
    cpu_seconds: float  # Of the host's nodes.
    cpu_stall_seconds: float  # During which a task waited for a core.
    disk_stall_seconds: float  # During which a task waited for a disk.
    host_cpu_seconds: float  # Of all processes and the kernel, in ticks of 10 ms.


class ServedRequest(NamedTuple):
    node: str
    job_id: str
    operation: str
    start_unix_seconds: float
    seconds: float


def read_stall_seconds(resource: str) -> float:
    return int(Path("/proc/pressure", resource).read_text().splitlines()[0].rpartition("=")[2]) / 1e6


def read_cpu_seconds(process_id: int) -> float:
    """Reads the clock of clock_getcpuclockid(3), since /proc counts ticks of 10 ms. Returns 0 after an exit."""
    try:
        return time.clock_gettime(~process_id << 3 | 2)
    except OSError:
        return 0.0


def read_host_cpu_seconds() -> float:
    with Path("/proc/stat").open() as file:
        user, nice, system, _, _, interrupt, soft_interrupt = map(int, file.readline().split()[1:8])
    return (user + nice + system + interrupt + soft_interrupt) / os.sysconf("SC_CLK_TCK")


def read_host_counters(process_ids: list[int]) -> HostCounters:
    values = time.time(), sum(map(read_cpu_seconds, process_ids)), read_stall_seconds("cpu"), read_stall_seconds("io")
    return HostCounters(*(round(value, 3) for value in (*values, read_host_cpu_seconds())))


@dataclass
class RequestLogReader:
    """Follows the log of a node that runs with SPDLOG_LEVEL=debug."""

    path: Path
    offset: int = 0

    def read_new_requests(self) -> list[ServedRequest]:
        with self.path.open("rb") as log:
            log.seek(self.offset)
            lines = [line for line in log if line.endswith(b"\n")]
        self.offset += sum(map(len, lines))
        requests = []
        for record in (json.loads(line) for line in lines if b'"served job_id=' in line):
            if match := REQUEST_PATTERN.fullmatch(record["message"]):
                start_time = round(datetime.fromisoformat(record["time"]).timestamp() - float(match[3]), 4)
                requests.append(ServedRequest(record["node"], match[1], match[2], start_time, float(match[3])))
        return requests
