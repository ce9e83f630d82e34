"""The return of a site whose retirement under job store version 2 discarded its schema."""

import sqlite3
import subprocess
from contextlib import closing

from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)
from test_restore import expect_blocked_job

# ruff: noqa: F811

# CatalogSite.retired_schema.dimension = 0. The last value of a field prevails.
ZERO_DIMENSION_FIELD = bytes.fromhex("9a01020800")


def edit_site_entry(fleet, edit_bytes):
    with fleet.stop_nodes(), closing(sqlite3.connect(fleet.directory / "jobs.sqlite")) as database, database:
        value = edit_bytes(database.execute("SELECT value FROM catalog_sites").fetchone()[0])
        digest = subprocess.check_output(["xxh3sum"], input=value).decode().split()[0].removeprefix("XXH3_")
        checksum = int.from_bytes(bytes.fromhex(digest), signed=True)
        database.execute("UPDATE catalog_sites SET value = ?, checksum = ?", (value, checksum))


def discard_retired_schema(fleet):
    edit_site_entry(fleet, lambda value: value + ZERO_DIMENSION_FIELD)


def test_holder_with_the_rows_reports_the_schema_without_an_acceptance(site):
    site.ingest_rows([B], 100, partition="1")
    disk_copy = site.copy_disk(B, "copy")
    site.fleet.replace_disk(B)
    site.fleet.run_command("site-retire", site=A)
    discard_retired_schema(site.fleet)
    site.accept_disk(A)
    expect_blocked_job(site.fleet.client, "has no recorded columns", allow_empty_sites=True)
    site.fleet.replace_disk(B, disk_copy)
    assert site.count_job_rows() == 100
