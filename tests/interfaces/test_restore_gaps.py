"""Known rollbacks of the job store after which a job omits acknowledged rows."""

import pytest
from fleet import make_rows
from test_restore import RESTORE_MESSAGE, RestorableDeployment

from polling import wait_until


@pytest.fixture
def deployment(tmp_path):
    with RestorableDeployment(tmp_path) as deployment:
        deployment.start_nodes(make_rows(300))
        yield deployment


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a node keeps only the jobs of its last two epochs")
def test_lost_job_is_reported_after_an_unfinished_pin_step_and_a_restart(deployment):
    deployment.create_volume_snapshot("a")
    deployment.ingest_rows("a", make_rows(30))
    deployment.count_clustered_rows()
    deployment.restore_volume_snapshot("a")
    deployment.stop_node("a")
    deployment.restore_job_store()
    client = deployment.create_client()
    job_id = client.submit_job(2)["job_id"]
    wait_until(lambda: list((deployment.directory / "data/b").glob(f"*{job_id}")))
    client.cancel_job(job_id)
    deployment.restart_nodes("main", "a")
    deployment.expect_refusal(RESTORE_MESSAGE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job probes no holder of a retired site")
def test_site_that_returned_after_its_retirement_in_the_backup_blocks_jobs(deployment):
    deployment.create_client().retire_site("b")
    deployment.back_up_job_store()
    deployment.run_site_command("site-accept", "b")
    deployment.ingest_rows("b", make_rows(30))
    deployment.restore_job_store()
    deployment.create_client().confirm_restore()
    deployment.expect_refusal("site-accept")
