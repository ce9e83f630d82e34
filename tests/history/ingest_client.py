"""The client that changes one site's data. It runs on the site's host."""

import tempfile
import time
from collections.abc import Callable
from dataclasses import asdict, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from history.api import wait_until
from history.operations import HistoryWriter, Json, read_operations
from history.programs import try_command
from history.workload import DATASETS, Batch, Workload

MAX_REGISTERED_ROW_COUNT = 4000  # Registered files stay on the disk for the whole run.


def write_batch(workload: Workload, batch: Batch, directory: Path) -> tuple[object, ...]:
    """Writes the batch's file unless it exists. Returns its path, and then the options that it needs."""
    ids = workload.generate_ids(batch)
    path = directory / f"{batch.index}-{batch.row_count}.{'npy' if ids is None else 'parquet'}"
    if not path.exists():
        rows, temporary_path = workload.generate_rows(batch), path.with_stem("temporary")
        if ids is None:
            np.save(temporary_path, rows)
        else:
            vectors = pa.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1])
            pq.write_table(pa.table({"id": ids, "vector": vectors}), temporary_path, use_dictionary=False)
        temporary_path.rename(path)
    return (path,) if ids is None else (path, "--id-column", "id")


def try_ingest(
    workload: Workload,
    config_path: Path,
    batch: Batch,
    *options: object,
    kill_after_seconds: float | None = None,
    input_directory: Path | None = None,
) -> Json:
    """The batch's file stays in `input_directory`, if one is given, so that a retry repeats the same command."""
    with tempfile.TemporaryDirectory() as directory:
        inputs = write_batch(workload, batch, input_directory or Path(directory))
        arguments = ("ingest", *inputs, "--config", config_path, "--site", batch.site, "--json", *options)
        return try_command(*arguments, kill_after_seconds=kill_after_seconds)


def should_register(batch: Batch) -> bool:
    return (
        batch.index % 2 == 1
        and batch.row_count <= MAX_REGISTERED_ROW_COUNT
        and not DATASETS[batch.dataset].is_irregular
    )


def get_ingest_key(batch: Batch) -> str | None:
    """A batch without a key may be repeated only until the site's next ingest."""
    return None if batch.index % 5 == 4 else f"batch-{batch.index}"


class IngestClient:
    """Ingests one batch at a time and retries it until it is acknowledged. Not thread-safe.

    A client that was killed continues from its history file, which must not be shared with another client.
    """

    def __init__(self, workload: Workload, config_path: Path, site: str, history: HistoryWriter) -> None:
        self.workload = workload
        self.config_path = config_path
        self.site = site
        self.history = history
        self._copied_directory = history.path.with_suffix(".copied")
        self._registered_directory = history.path.with_suffix(".registered")
        for directory in (self._copied_directory, self._registered_directory):
            directory.mkdir(exist_ok=True)
        attempts = [operation for operation in read_operations([history.path]) if operation.kind == "ingest"]
        self.random = workload.make_random("ingest", site, len(attempts))
        self._next_index = 1 + max((attempt.arguments["batch"]["index"] for attempt in attempts), default=-1)
        self._acknowledged: list[tuple[Batch, bool]] = []
        self._replacement_indexes: dict[str, int] = {}  # By dataset, the last batch that replaced all rows.
        self._last_indexes: dict[str, int] = {}  # By dataset, the last batch.
        if attempts:
            self._ingest_batch(Batch(**attempts[-1].arguments["batch"]), attempts[-1].arguments["is_replace"])

    def load_datasets(self) -> None:
        for dataset in self.workload.datasets[self._next_index :]:
            self.ingest_new_batch(dataset, is_replace=True)

    def run(self, should_stop: Callable[[], bool], inject_fault: Callable[[], None] = lambda: None) -> None:
        """Calls `inject_fault` between ingests."""
        while not should_stop():
            time.sleep(self.random.uniform(0, 2 * self.workload.ingest_interval_seconds))
            if self._acknowledged and self.random.random() < 0.2:
                batch, is_replace = self._acknowledged[self.random.integers(len(self._acknowledged))]
                superseding_indexes = self._last_indexes if is_replace else self._replacement_indexes
                if batch.index < superseding_indexes.get(batch.dataset, 0):
                    self._attempt_ingest("conflicting_ingest", batch, is_replace)
                else:
                    self._ingest_batch(batch, is_replace)
                self._attempt_ingest("conflicting_ingest", replace(batch, row_count=batch.row_count + 1), is_replace)
            else:
                self.ingest_new_batch(str(self.random.choice(self.workload.datasets)), self.random.random() < 0.25)
            inject_fault()

    def ingest_new_batch(self, dataset: str, is_replace: bool) -> None:
        batch = self._make_batch(dataset, is_replace)
        self._ingest_batch(batch, is_replace)
        self._last_indexes[dataset] = batch.index
        if is_replace:
            self._replacement_indexes[dataset] = batch.index
        if get_ingest_key(batch):
            self._acknowledged.append((batch, is_replace))

    def add_rows(self) -> None:
        for dataset in self.workload.datasets:
            self.ingest_new_batch(dataset, is_replace=False)

    def _make_batch(self, dataset: str, is_replace: bool) -> Batch:
        mean_row_count = DATASETS[dataset].row_count / len(self.workload.sites) * (1 if is_replace else 0.1)
        self._next_index += 1
        return Batch(dataset, self.site, self._next_index - 1, 1 + int(mean_row_count * self.random.uniform(0.5, 1.5)))

    def _ingest_batch(self, batch: Batch, is_replace: bool) -> None:
        if self.random.random() < 0.3:
            self._attempt_ingest("ingest", batch, is_replace, kill_after_seconds=self.random.uniform(0.01, 0.2))
        wait_until(lambda: self._attempt_ingest("ingest", batch, is_replace), f"the ingest of {batch}")
        for path in self._copied_directory.iterdir():
            path.unlink()

    def _attempt_ingest(
        self, kind: str, batch: Batch, is_replace: bool, kill_after_seconds: float | None = None
    ) -> bool:
        key = get_ingest_key(batch)
        options = ["--dataset", batch.dataset, *(["--key", key] if key else []), *(["--replace"] if is_replace else [])]
        is_registered = kind == "ingest" and should_register(batch)
        options += ["--register"] if is_registered else []
        with self.history.record_operation(kind, batch=asdict(batch), is_replace=is_replace) as result:
            result |= try_ingest(
                self.workload,
                self.config_path,
                batch,
                *options,
                kill_after_seconds=kill_after_seconds,
                input_directory=self._registered_directory if is_registered else self._copied_directory,
            )
        return bool(result["exit_status"] == 0)
