"""A recluster job reads only the stored coreset, so it needs none of its source's rows."""

import shutil

import pytest
from test_restore import deployment

from harness.product import run_command

__all__ = ["deployment"]


@pytest.mark.parametrize("command", ["site-retire", "site-accept"])
def test_done_job_is_reclustered_after_the_loss_of_a_site(deployment, command):
    client = deployment.create_client()
    job_id = client.wait_for_job(client.submit_job(3)["job_id"])["job_id"]
    deployment.stop_node("a")
    shutil.rmtree(deployment.directory / "data/a")
    deployment.run_site_command(command, "a")
    run_command("recluster", job_id, config=deployment.config_path, k=2, wait=True)
    assert [job["state"] for job in client.list_jobs()] == ["done", "done"]
