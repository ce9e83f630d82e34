"""After random histories, no file of any node has the rows or IDs that were purged, dropped or deleted."""

import random
import stat
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from polling import wait_until

ROW_COUNT = 200
STEP_COUNT = 24


def make_marked_rows(number):
    """Nodes hold such rows exactly. The first is distant, so it becomes an anchor and a center."""
    rows = np.random.default_rng(number).normal(size=(ROW_COUNT, 16)).astype(np.float32)
    rows[0] *= 40
    return rows


def find_marked_files(directory, numbers, first_row=0):
    """Returns the paths below `directory` with an ID or one of the first rows of those partitions."""
    patterns = [row.tobytes() for number in numbers for row in make_marked_rows(number)[first_row:4]]
    patterns += [f"person-{number}-".encode() for number in numbers]
    try:
        # A checkpoint moves rows from jobs.sqlite-wal to jobs.sqlite, so the descending order cannot miss them.
        paths = sorted(directory.rglob("*"), reverse=True)
        files = ((path, path.read_bytes()) for path in paths if stat.S_ISREG(path.lstat().st_mode))
        return [path for path, contents in files if any(pattern in contents for pattern in patterns)]
    except FileNotFoundError:  # A node is erasing or renaming files.
        return find_marked_files(directory, numbers, first_row)


class History:
    """Each ingest is one partition, whose number determines its name, rows and IDs."""

    def __init__(self, fleet, seed):
        self.fleet, self.random = fleet, random.Random(seed)
        self.series, self.k, self.sites = "nightly", 3, []
        self.current, self.dropped, self.erased = [], [], []
        # The last night, while it can be assigned.
        self.job_id = None
        self.start_dataset()

    def start_dataset(self):
        for site in self.fleet.SITES:
            self.ingest_partition(site)
        # Each site keeps these, so that every job has rows.
        self.current.clear()

    def ingest_partition(self, site=None):
        number = len(self.sites)
        self.sites.append(site or self.random.choice(self.fleet.SITES))
        ids = [f"person-{number}-{index}" for index in range(ROW_COUNT)]
        rows = pa.FixedSizeListArray.from_arrays(make_marked_rows(number).ravel(), 16)
        table = pa.table({"shopper": ids, "embedding": rows})
        self.fleet.ingest_rows(self.sites[-1], table, partition=f"p{number}", id_column="shopper")
        assert find_marked_files(self.fleet.get_disk(self.sites[-1]), [number])
        self.current.append(number)

    def wait_for_erasure(self, numbers, directory=None, first_row=0):
        directory = directory or self.fleet.directory
        with suppress(AssertionError):
            wait_until(lambda: not find_marked_files(directory, numbers, first_row))
        assert find_marked_files(directory, numbers, first_row) == []

    def remove_partition(self, number, **options):
        self.job_id = None
        return self.fleet.run_json("drop-partition", f"p{number}", site=self.sites[number], **options)

    def delete_jobs(self, job_ids):
        """Also deletes their dependent jobs."""
        self.job_id = None
        for job_id in job_ids:
            job_ids += [other for other in self.fleet.client.delete_job(job_id) if other not in job_ids]

    def run_night(self):
        excluded_sites = self.random.choice([[], [], [self.fleet.B], [self.fleet.C]])
        options = {"series": self.series, "allow_empty_sites": True, "excluded_sites": excluded_sites}
        self.k += self.random.choice([0, 0, 1])
        self.job_id = self.fleet.run_job(self.k, **options)["job_id"]
        # A drop leaves the anchors and centers that this night has inherited.
        for directory in self.fleet.directory.glob("nodes/*/store/slices"):
            self.wait_for_erasure(self.dropped, directory, first_row=1)

    def cancel_night(self):
        job = self.fleet.client.submit_job(self.k, series=self.series, last_partition="p999")
        self.fleet.client.cancel_job(job["job_id"])

    def assign_labels(self):
        if not self.job_id:
            self.run_night()
        self.fleet.finish_job(self.fleet.client.assign_labels(self.job_id))

    def drop_partition(self):
        if self.current:
            self.dropped.append(self.current.pop(0))
            self.remove_partition(self.dropped[-1])

    def purge_partition(self):
        """Follows the manual."""
        if numbers := self.random.choice([self.current, self.dropped or self.current]):
            number = numbers.pop(0)
            purge = self.remove_partition(number, purge=True)
            assert find_marked_files(self.fleet.get_disk(self.sites[number]), [number]) == []
            wait_until(lambda: not self.fleet.run_json("partitions")["datasets"][0]["pending_purges"])
            assert find_marked_files(self.fleet.directory / "nodes", [number]) == []
            self.delete_jobs(purge["affected_job_ids"])
            self.wait_for_erasure([number])
            self.erased.append(number)

    def delete_all_jobs(self):
        self.delete_jobs([job["job_id"] for job in self.fleet.client.list_jobs()])
        self.series += "-next"
        self.wait_for_erasure(self.dropped)
        self.erased += self.dropped
        self.dropped.clear()

    def delete_dataset(self):
        self.job_id, self.dropped, self.erased = None, [], list(range(len(self.sites)))
        self.fleet.client.delete_dataset("default", delete_jobs=True, key=str(len(self.sites)))
        self.wait_for_erasure(self.erased)
        self.start_dataset()

    def restart_nodes(self):
        with self.fleet.stop_nodes():
            pass


@pytest.mark.parametrize("target_name", ["jobs.sqlite", "renamed"], ids=["checkpoint", "rename"])
def test_search_finds_rows_that_move_after_its_first_read(tmp_path, monkeypatch, target_name):
    def read_and_move(path):
        contents = read_bytes(path)
        if path.name == first_name and source_path.exists():
            source_path.replace(tmp_path / target_name)
            if target_name == "jobs.sqlite":
                source_path.touch()
                monkeypatch.undo()
        return contents

    first_name = "jobs.sqlite" if target_name == "jobs.sqlite" else "z"
    (tmp_path / first_name).touch()
    (source_path := tmp_path / "jobs.sqlite-wal").write_bytes(b"person-0-")
    read_bytes = Path.read_bytes
    monkeypatch.setattr(Path, "read_bytes", read_and_move)
    monkeypatch.setattr(
        Path, "rglob", lambda path, _: sorted(path.iterdir(), key=lambda other: other.name != first_name)
    )
    assert find_marked_files(tmp_path, [0])


@pytest.mark.parametrize("seed", range(2))
def test_no_file_keeps_erased_rows_or_ids(fleet, seed):
    history = History(fleet, seed)
    weights = {
        history.ingest_partition: 7,
        history.run_night: 6,
        history.drop_partition: 4,
        history.purge_partition: 3,
        history.assign_labels: 2,
        history.cancel_night: 1,
        history.delete_all_jobs: 1,
        history.restart_nodes: 1,
        history.delete_dataset: 0.3,
    }
    for step in history.random.choices(list(weights), weights.values(), k=STEP_COUNT):
        print(step.__name__)
        step()
    history.assign_labels()
    assert find_marked_files(fleet.directory, history.erased) == []
    # The search can find rows in each kind of file.
    found_paths = " ".join(map(str, find_marked_files(fleet.directory, range(len(history.sites)))))
    assert [name for name in ("/slices/", "/labels/", "/data-", "/jobs.sqlite") if name not in found_paths] == []
    history.delete_dataset()
