"""Reads the bytes of the notifications of drops and purges from a coordinator's log."""

import json
import re
from datetime import datetime
from pathlib import Path

from history.operations import Json

MESSAGE_PATTERN = re.compile(
    r"notification of node=\S+ (started|ended): total_bytes=(\d+) cross_region_bytes=(\d+) is_upper_bound=(\w+)"
    r" site_count=(\d+) call_id=(\d+)"
)


def read_notifications(log_path: Path) -> list[Json]:
    """Returns one entry per call. A call that a crash interrupted keeps the time and the bound of its start."""
    calls: list[Json] = []
    latest_calls: dict[str, Json] = {}  # By call_id, which a restarted coordinator uses again.
    for line in log_path.read_text().splitlines():
        if match := MESSAGE_PATTERN.search(line):
            event, total_bytes, cross_region_bytes, is_upper_bound, site_count, call_id = match.groups()
            unix_seconds = datetime.fromisoformat(json.loads(line)["time"]).timestamp()
            if event == "started":
                latest_calls[call_id] = {"start": unix_seconds, "site_count": int(site_count)}
                calls.append(latest_calls[call_id])
            latest_calls[call_id] |= {
                "end": unix_seconds + 0.001,  # The log rounds down to milliseconds.
                "bytes": {"total": int(total_bytes), "cross_region": int(cross_region_bytes)},
                "is_upper_bound": is_upper_bound == "true",
            }
    return calls
