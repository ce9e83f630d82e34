"""The refusal of an expired rerun names the expiry, also if the site has gained a replica since the job."""

import pytest
from deployment import Deployment
from fleet import make_rows

import coreset


def test_expired_rerun_is_refused_for_its_expiry(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.node_keys["b"] = ', replica_of = ["a"]'
        deployment.write_config("ab")
        deployment.config_path.write_text(deployment.config_path.read_text() + "\n[limits]\nretention_days = 0\n")
        deployment.restart_nodes("a", "b", "relay", "main")
        deployment.ingest_rows("a", make_rows(100), partition="day")
        client = deployment.create_client()
        job = client.wait_for_job(client.submit_job(2, allow_empty_sites=True, site_timeout_seconds=5)["job_id"])
        deployment.ingest_rows("a", make_rows(200), partition="day")
        deployment.ingest_rows("b", make_rows(200), partition="day", replica_of="a")
        with pytest.raises(coreset.CoresetError) as refusal:
            client.wait_for_job(client.rerun_job(job["job_id"])["job_id"])
        assert "garbage collected" in str(refusal.value), refusal.value
