"""Drops and purges at a holder whose disk is full."""

import shutil
import subprocess

import pytest
from test_holder_ingests import A, B, site

from harness.product import CommandError

__all__ = ["site"]


class DiskFullError(Exception):
    """A command was refused for lack of disk space."""


@pytest.fixture
def disk(site):
    """Mounts a tmpfs whose subdirectory is the store of A."""
    store = site.fleet.get_disk(A)
    path = site.directory / "disk"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", path], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs CAP_SYS_ADMIN")
    try:
        with site.fleet.stop_nodes():
            shutil.rmtree(store, ignore_errors=True)
            store.parent.mkdir(parents=True, exist_ok=True)
            (path / "store").mkdir()
            store.symlink_to(path / "store")
        yield path
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


def fill_disk(disk):
    with (disk / "filler").open("ab") as filler:
        filler.write(bytes(shutil.disk_usage(disk).free))


def run_site_command(site, *arguments):
    try:
        site.fleet.run_command(*arguments, site=A)
    except CommandError as error:
        if "No space left on device" in str(error):
            raise DiskFullError(error) from error
        raise


commits_empty_version = pytest.mark.xfail(strict=True, raises=DiskFullError, reason="an empty version removes no index")
has_no_index = pytest.mark.xfail(strict=True, raises=DiskFullError, reason="the disk has no index to remove")


@pytest.mark.parametrize("is_interrupted", [False, pytest.param(True, marks=commits_empty_version)])
def test_drop_succeeds_on_a_full_disk(site, disk, is_interrupted):
    for row_count in (1000, 200, 300):
        site.ingest_rows([A], row_count, partition=str(row_count))
    if is_interrupted:
        fill_disk(disk)
        site.interrupt_command(A, "drop-partition", "200")
    fill_disk(disk)
    run_site_command(site, "drop-partition", "200")
    assert not site.has_stored_rows(A, 200)


@pytest.mark.parametrize("is_full", [False, pytest.param(True, marks=has_no_index)])
def test_disk_that_was_restored_without_indexes_follows_a_purge(site, disk, is_full):
    site.ingest_rows([A, B], 1000, partition="1")
    site.interrupt_ingest(A, 20, partition="2")
    store, backup = disk / "store", site.directory / "backup"
    with site.fleet.stop_nodes():
        shutil.copytree(store, backup, ignore=shutil.ignore_patterns("*.index"))
        shutil.rmtree(store)
        store.mkdir()
    site.accept_disk(A)
    site.ingest_rows([A], 1000, partition="1")
    site.ingest_rows([B], 40, partition="2")
    site.drop_partition(B, "2", purge=True)
    with site.fleet.stop_nodes():
        shutil.rmtree(store)
        shutil.copytree(backup, store)
        assert site.has_stored_rows(A, 20)
        if is_full:
            fill_disk(disk)
    run_site_command(site, "site-accept")
    assert not site.has_stored_rows(A, 20)
