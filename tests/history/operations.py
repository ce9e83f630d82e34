"""History files: JSON lines with one record when an operation starts and one when it ends."""

import json
import math
import threading
import time
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]


@dataclass
class Operation:
    """Times are Unix seconds. An operation whose client was killed has an infinite `end` and an empty `result`."""

    kind: str
    arguments: Json
    start: float
    end: float = math.inf
    result: Json = field(default_factory=dict)


@dataclass(frozen=True)
class Violation:
    rule: str
    message: str


@dataclass(frozen=True)
class Verdict:
    violations: list[Violation]
    summary: Json


def omit_files(versions: list[Json]) -> list[Json]:
    """A version list names the files of the copy that its job read, which a rerun need not share."""
    return [
        record | {"partitions": [partition | {"files": None} for partition in record.get("partitions", ())]}
        for record in versions
    ]


class HistoryWriter:
    """Appends to one history file. Thread-safe; each process needs its own file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._lock = threading.Lock()
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()

    @contextmanager
    def record_operation(self, kind: str, **arguments: object) -> Iterator[Json]:
        """Yields the operation's result, which the caller fills in."""
        operation_id = uuid.uuid4().hex
        result: Json = {}
        self._append_record({"id": operation_id, "kind": kind, "arguments": arguments, "start": time.time()})
        yield result
        self._append_record({"id": operation_id, "result": result, "end": time.time()})

    def _append_record(self, record: Json) -> None:
        with self._lock, self.path.open("a") as file:
            file.write(json.dumps(record) + "\n")


def read_operations(paths: Iterable[Path]) -> list[Operation]:
    """Merges history files in order of start time."""
    records: dict[str, Json] = {}
    for path in paths:
        for line in path.read_text().splitlines():
            record = json.loads(line)
            records.setdefault(record.pop("id"), {}).update(record)
    return sorted((Operation(**record) for record in records.values()), key=lambda operation: operation.start)
