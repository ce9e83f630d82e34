"""Appends that commit f3085ca wrote to `upgrade-3`, in which the dataset "keyed" has one of make_table(10)."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest
from fixture_values import CLUSTER_OPTIONS
from upgrade_commands import SITE, list_row_counts, make_table

import coreset
from harness.product import run_command
from polling import wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "upgrade-3/cluster"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "cluster")


def test_append_in_another_row_order_counts_once(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        coreset.ingest_rows(make_table(10)[::-1], site=SITE, dataset="keyed", config_path=cluster.config_path)
        assert list_row_counts(cluster.client, "keyed") == {"+00000001": 10}


@pytest.mark.parametrize("purge", [False, True])
def test_removed_rows_do_not_return_in_another_order(directory, purge):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": SITE, "dataset": "keyed", "config_path": cluster.config_path}
        coreset.drop_partitions("+00000001", purge=purge, **options)
        with pytest.raises(coreset.ConflictError, match="--if-version" if purge else "new --key"):
            coreset.ingest_rows(make_table(10)[::-1], key="new" if purge else None, **options)
        assert list_row_counts(cluster.client, "keyed") == {}


def test_rows_are_adopted_after_a_first_upgrade_with_the_wrong_job_store(directory):
    (directory / "jobs.sqlite").unlink()
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS):
        wait_until(lambda: not list(directory.rglob("manifest-0*")))
    # The remedy that "cannot upgrade the job store" names.
    for path in directory.glob("jobs.sqlite*"):
        path.unlink()
    shutil.copy(FIXTURE_DIRECTORY / "jobs.sqlite", directory)
    for path in directory.glob("nodes/*relay*"):
        shutil.rmtree(path)
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"config": cluster.config_path, "site": SITE, "dataset": "keyed", "retry_seconds": 0}
        run_command("site-accept", adopt="all", **options)
        assert list_row_counts(cluster.client, "keyed") == {"+00000001": 10}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a removed partition of that release has only a digest of its rows in order",
)
def test_rows_that_were_removed_before_the_upgrade_do_not_return_in_another_order(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": SITE, "dataset": "replaced", "config_path": cluster.config_path}
        with pytest.raises(coreset.ConflictError, match="new --key"):
            coreset.ingest_rows(make_table(10), **options)
        with suppress(coreset.ConflictError):
            coreset.ingest_rows(make_table(10)[::-1], **options)
        assert list_row_counts(cluster.client, "replaced") == {"1": 20, "2": 30}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the header of that release has no key")
def test_retry_of_an_adopted_append_adds_no_rows(directory):
    (directory / "jobs.sqlite").unlink()
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": SITE, "dataset": "keyed"}
        run_command("site-accept", adopt="all", config=cluster.config_path, **options)
        # No trace of the append's key remains, so any key stands for it.
        coreset.ingest_rows(make_table(10), key="first", config_path=cluster.config_path, **options)
        assert list_row_counts(cluster.client, "keyed") == {"+00000001": 10}
