"""Facts that only one holder or one job store has at the upgrade.

Commit f3085ca wrote `upgrade-4`, in which N stands for make_table(N):

key       at both holders 1=100; its repetition with --key old, which was then removed from the job store, as
          version 2 lacked it
accepted  the directory of 1=10 and 2=200 with --key old; the loss of the row file of 2, and site-accept
replaced  at both holders 1=10; at the replica 2=20; `backup.sqlite`; 3=30 with --replace, which the replica missed
purged    likewise, with 2=21 and --purge
"""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pyarrow.parquet as pq
import pytest
from fixture_values import CLUSTER_OPTIONS
from upgrade_commands import (
    REPLICA,
    SITE,
    count_job_rows,
    ingest_table,
    list_files_with_rows,
    list_row_counts,
    make_table,
    submit_job,
)

import coreset
from polling import wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "upgrade-4"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY / "cluster", tmp_path / "cluster")


def test_key_that_only_a_disk_had_is_known_at_another_holder(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        ingest_table(cluster, "key", 20, REPLICA, partition="1")
        with pytest.raises(coreset.ConflictError, match='key="old" was used before'):
            ingest_table(cluster, "key", 100, REPLICA, partition="1", key="old")
        assert list_row_counts(cluster.client, "key") == {"1": 20}
        ingest_table(cluster, "key", 100, REPLICA, partition="1", key="new")
        assert list_row_counts(cluster.client, "key") == {"1": 100}


def test_keyed_copy_of_a_directory_omits_no_day_whose_missing_file_was_accepted(directory, tmp_path):
    row_counts = {"1": 10, "2": 200}
    for name, row_count in row_counts.items():
        (day_directory := tmp_path / f"days/day={name}").mkdir(parents=True)
        pq.write_table(make_table(row_count), day_directory / "rows.parquet")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"dataset": "accepted", "site": REPLICA, "replica_of": SITE, "config_path": cluster.config_path}
        with pytest.raises(coreset.ConflictError, match=r"would change partition=2; .* pass a new --key$"):
            coreset.ingest_rows(tmp_path / "days", key="old", **options)
        assert list_row_counts(cluster.client, "accepted") == {"1": 10}
        coreset.ingest_rows(tmp_path / "days", key="new", **options)
        assert list_row_counts(cluster.client, "accepted") == row_counts
        assert count_job_rows(cluster.client, submit_job(cluster.client, "accepted")) == 210


def test_backups_that_precede_an_earlier_releases_replacement_return_no_partition(directory):
    def check_replacements():
        with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
            wait_until(lambda: not list(directory.rglob("manifest-0*")))
            for dataset, row_count in {"replaced": 20, "purged": 21}.items():
                assert list_row_counts(cluster.client, dataset) == {"3": 30}
                assert count_job_rows(cluster.client, submit_job(cluster.client, dataset)) == 30
                wait_until(lambda row_count=row_count: not list_files_with_rows(directory, row_count))

    check_replacements()
    for path in directory.glob("jobs.sqlite*"):
        path.unlink()
    for path in directory.glob("nodes/*site*/store"):
        shutil.rmtree(path)
    shutil.copytree(FIXTURE_DIRECTORY / "cluster", directory, dirs_exist_ok=True)
    shutil.copy(FIXTURE_DIRECTORY / "backup.sqlite", directory / "jobs.sqlite")
    assert list_files_with_rows(directory, 20)
    assert list_files_with_rows(directory, 21)
    check_replacements()


def test_second_upgrade_refuses_the_first_ones_log_once_the_earlier_release_has_led_again(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        coreset.drop_partitions("3", site=SITE, dataset="replaced", config_path=cluster.config_path)
    with closing(sqlite3.connect(directory / "jobs.sqlite")) as database:
        (last_epoch,) = database.execute("SELECT epoch FROM lease").fetchone()
    for path in directory.glob("jobs.sqlite*"):
        path.unlink()
    shutil.copy(FIXTURE_DIRECTORY / "cluster/jobs.sqlite", directory)
    # The earlier release takes the lease with the current time as its epoch.
    with closing(sqlite3.connect(directory / "jobs.sqlite")) as database, database:
        database.execute("UPDATE lease SET epoch = ?", (last_epoch + 1,))
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        client = coreset.Client.from_config(cluster.config_path, retry_seconds=0)

        def is_refused():
            with pytest.raises(coreset.UnavailableError) as failure:
                client.list_jobs()
            return "that release led again" in str(failure.value)

        wait_until(is_refused)
