"""One site with several holders, and the commands and faults of the catalog's tests."""

import itertools
import shutil
import sqlite3
import uuid
from contextlib import closing, contextmanager

import numpy as np
import pyarrow as pa
import pytest
from fleet import Fleet, make_rows
from paused_command import PausedCommand, pause_ingest

import coreset
from polling import wait_until

A, B, C = Fleet.SITES
# A third node in the region of A and B, for Fleet.stop_nodes.
D = "east/d"
CONFLICT_EXIT_CODE = coreset.ConflictError.exit_code

each_holder = pytest.mark.parametrize("holder", [A, B], ids=["site", "replica"])
each_removal = pytest.mark.parametrize("purge", [False, True], ids=["drop", "purge"])
each_kill = pytest.mark.parametrize("is_committed", [False, True], ids=["killed before commit", "killed after commit"])


def make_table(row_count, column_names="xyz", first_id=None):
    columns = dict(zip(column_names, make_rows(row_count).T, strict=True))
    return pa.table(columns | ({} if first_id is None else {"id": first_id + np.arange(row_count)}))


def has_stored_bytes(disk, pattern):
    try:
        return any(pattern in path.read_bytes() for path in disk.rglob("*") if path.is_file())
    except FileNotFoundError:  # The node is collecting.
        return has_stored_bytes(disk, pattern)


def has_stored_rows(disk, row_count):
    return has_stored_bytes(disk, make_rows(row_count)[0].tobytes())


class ReplicatedSite:
    """Site A, with replicas on the other nodes of its region. A row count identifies the rows of make_rows."""

    def __init__(self, fleet, directory):
        self.fleet = fleet
        self.directory = directory

    def get_options(self, holder):
        return {"site": holder} | ({} if holder == A else {"replica_of": A})

    def write_rows(self, row_count):
        np.save(path := self.directory / f"{row_count}.npy", make_rows(row_count))
        return path

    def write_days(self, row_counts):
        """Returns a directory of partitions, which has exactly the names and row counts of `row_counts`."""
        shutil.rmtree(directory := self.directory / "days", ignore_errors=True)
        for name, row_count in row_counts.items():
            (directory / f"dt={name}").mkdir(parents=True)
            np.save(directory / f"dt={name}/rows.npy", make_rows(row_count))
        return directory

    def ingest_rows(self, holders, source, **options):
        """`source` is a row count, an argument of write_days, or a source of coreset.ingest_rows."""
        if isinstance(source, int | dict):
            source = make_rows(source) if isinstance(source, int) else self.write_days(source)
        for holder in holders:
            report = self.fleet.ingest_rows(source=source, **self.get_options(holder), **options)
        return report

    def drop_partition(self, holder, names, **options):
        return coreset.drop_partitions(names, config_path=self.fleet.config_path, **self.get_options(holder), **options)

    def collect_garbage(self, holder):
        self.fleet.run_command("site-collect", site=holder)

    def accept_disk(self, holder, **options):
        return self.fleet.run_json("site-accept", **self.get_options(holder), **options)

    def get_catalog_entry(self):
        entries = self.fleet.client.list_partitions() if self.fleet.client.list_datasets() else []
        return next((entry for entry in entries if entry["site"] == A), {"version": 0, "partitions": []})

    def get_version(self):
        return self.get_catalog_entry()["version"]

    def list_partitions(self):
        """Returns each name's row count and holders."""
        partitions = self.get_catalog_entry()["partitions"]
        return {partition["name"]: (partition["row_count"], partition["holders"]) for partition in partitions}

    def list_row_counts(self):
        return {name: row_count for name, (row_count, _) in self.list_partitions().items()}

    def run_job(self, **options):
        return self.fleet.run_job(allow_empty_sites=True, **options)

    def count_job_rows(self):
        return self.run_job()["point_count"]

    def rerun_job(self, report):
        """Asserts that the rerun has the same result."""
        assert self.fleet.finish_job(self.fleet.client.rerun_job(report["job_id"]))["digest"] == report["digest"]

    def assert_contents(self, expected_row_counts):
        """Asserts that the catalog has exactly these partitions, and that a job reads exactly their rows.

        Deletes the job, so that it retains no rows.
        """
        assert self.list_row_counts() == expected_row_counts
        if not expected_row_counts:
            return
        job_id = self.run_job()["job_id"]
        output = self.fleet.client.fetch_output(job_id)
        self.fleet.client.delete_job(job_id)
        rows = np.repeat(output.coreset_points, np.rint(output.coreset_weights).astype(int), axis=0)
        expected_rows = np.concatenate([make_rows(row_count) for row_count in expected_row_counts.values()])
        np.testing.assert_array_equal(rows[np.lexsort(rows.T)], expected_rows[np.lexsort(expected_rows.T)])

    @contextmanager
    def expect_conflict(self, message):
        """Asserts that the block's command exits with code 8 and changes no partition."""
        expected = self.get_version(), self.list_row_counts()
        with pytest.raises(coreset.ConflictError, match=message):
            yield
        assert (self.get_version(), self.list_row_counts()) == expected

    def has_stored_rows(self, holder, row_count):
        return has_stored_rows(self.fleet.get_disk(holder), row_count)

    def wait_for_erasure(self, row_count, holders=(A, B)):
        wait_until(lambda: not any(self.has_stored_rows(holder, row_count) for holder in holders))

    def back_up_job_store(self):
        self.fleet.back_up_job_store(self.directory / "backup.sqlite")

    def restore_job_store(self):
        self.fleet.restore_job_store(self.directory / "backup.sqlite")

    def damage_job_store(self):
        """Damages every entry of the job store's replica of the log."""
        path = self.fleet.directory / "jobs.sqlite"
        with self.fleet.stop_nodes(), closing(sqlite3.connect(path)) as store, store:
            assert store.execute("UPDATE log_entries SET value = substr(value, 2)").rowcount > 0

    def copy_disk(self, holder):
        """Returns a backup of the disk, on which no command may be running unless it is paused."""
        copy = self.directory / f"disk-{uuid.uuid4().hex}"
        try:
            return shutil.copytree(self.fleet.get_disk(holder), copy)
        except shutil.Error:  # The node is collecting.
            return self.copy_disk(holder)

    def write_input(self, source):
        if isinstance(source, list):
            return list(map(self.write_rows, source))
        return [self.write_rows(source) if isinstance(source, int) else self.write_days(source)]

    def pause_ingest(self, holder, source, **options):
        """Returns a PausedCommand that has its objects and the writer lock, and has not sent its command.

        `source` is a row count, a list of them for several files, or an argument of write_days.
        """
        fleet, options = self.fleet, self.get_options(holder) | options
        return pause_ingest(fleet.config_path, fleet.get_disk(holder), *self.write_input(source), **options)

    def pause_drop(self, holder, *names, **options):
        """Returns a PausedCommand that has read the catalog, and has not sent its command."""
        directions = []

        def should_pause(is_request):
            directions.append(is_request)
            # The TLS handshake and the read take one round trip each.
            return len(list(itertools.groupby(directions))) > 4

        options |= self.get_options(holder)
        return PausedCommand(self.fleet.config_path, should_pause, "drop-partition", *names, **options)

    def pause_reply(self, holder, *arguments, **options):
        """Returns a PausedCommand that has changed the site's version or holders, and has not received the reply."""

        def get_state():
            return self.get_version(), self.list_partitions()

        old_state = get_state()

        def should_pause(is_request):
            return not is_request and get_state() != old_state

        return PausedCommand(self.fleet.config_path, should_pause, *arguments, **self.get_options(holder), **options)

    def kill_ingest(self, holder, source, is_committed=False, **options):
        if is_committed:
            self.pause_reply(holder, "ingest", *self.write_input(source), **options).close()
        else:
            self.pause_ingest(holder, source, **options).close()

    def kill_drop(self, holder, name, is_committed=False, **options):
        if is_committed:
            self.pause_reply(holder, "drop-partition", name, **options).close()
        else:
            self.pause_drop(holder, name, **options).close()
