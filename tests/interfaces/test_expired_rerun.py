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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no confirmed holder is left in the configuration")
def test_expired_rerun_of_a_moved_site_reports_no_lost_disk(tmp_path):
    with Deployment(tmp_path) as deployment:
        config_path = deployment.config_path

        def configure_sites(names):
            deployment.write_config(names)
            config_path.write_text(config_path.read_text() + "\n[limits]\nretention_days = 0\n")
            deployment.restart_nodes(*names, "relay", "main")

        configure_sites("ab")
        deployment.ingest_rows("a", make_rows(100), partition="day")
        client = deployment.create_client()
        job = client.wait_for_job(client.submit_job(2, allow_empty_sites=True, site_timeout_seconds=5)["job_id"])
        deployment.ingest_rows("a", make_rows(200), partition="day")
        coreset.ingest_rows(make_rows(200), site="b", replica_of="a", partition="day", config_path=config_path)
        deployment.stop_node("a")
        configure_sites("b")
        with pytest.raises(coreset.CoresetError) as refusal:
            client.wait_for_job(client.rerun_job(job["job_id"])["job_id"])
        assert "site-accept" not in str(refusal.value)
