"""A stored purge refuses unfinished jobs, even if its command failed afterwards."""

import pytest
from test_restore import deployment, with_sqlite  # noqa: F401 (a fixture)

import coreset
from polling import wait_until

# ruff: noqa: F811


@with_sqlite
def test_retirement_with_an_unreadable_commit_file_refuses_waiting_jobs(deployment):
    client = deployment.create_client(retry_seconds=0)
    deployment.stop_node("b")
    job_id = client.submit_job(2)["job_id"]
    wait_until(lambda: list((deployment.directory / "data/a").rglob("pin2-*")))
    path = deployment.sqlite_path.with_name("jobs.sqlite.commits")
    # A link to a directory replaces the file atomically, and cannot be read.
    path.with_suffix(".saved").hardlink_to(path)
    path.with_suffix(".link").symlink_to(path.parent)
    path.with_suffix(".link").replace(path)
    with pytest.raises(coreset.CoresetError, match="commits"):
        client.retire_site("a", purge=True)
    path.with_suffix(".saved").replace(path)
    assert client.get_job(job_id)["state"] == "refused"
