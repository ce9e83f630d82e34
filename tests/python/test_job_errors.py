import pytest
from interface_support import set_node_state

from harness.product import CommandError, run_command


def test_error_of_a_refused_job_names_its_id_once(cluster):
    set_node_state(cluster, cluster.site_names[0], "cut")
    job_id = cluster.client.submit_job(4, site_timeout_seconds=1)["job_id"]
    with pytest.raises(CommandError, match=f"job_id={job_id} refused") as failure:
        run_command("status", job_id, config=cluster.config_path, wait=True)
    assert failure.value.stderr.count(job_id) == 1
