"""A job that another leader resumes has the columns of its pinned rows."""

import pyarrow as pa
from deployment import Deployment
from fleet import make_rows

from polling import wait_until


def make_table(names, seed):
    rows = make_rows(100, seed)
    columns = {"spend": rows[:, 0] + 1000, "visits": rows[:, 1]}
    return pa.table({name: columns[name] for name in names})


def test_resumed_job_keeps_the_columns_of_its_pinned_rows(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.write_config("ab")
        deployment.restart_nodes("a", "b", "relay", "main")
        for seed, site in enumerate("ab"):
            deployment.ingest_rows(site, make_table(["spend", "visits"], seed), partition="1")
        deployment.stop_node("b")
        client = deployment.create_client()
        job_id = client.submit_job(2, site_timeout_seconds=600)["job_id"]
        wait_until(lambda: client.get_job(job_id)["first_partition_read"])
        client.wait_for_operation(client.drop_partitions(["1"])["operation_id"])
        deployment.ingest_rows("a", make_table(["visits", "spend"], 2), partition="2")
        deployment.restart_nodes("main", "b")
        client.wait_for_job(job_id)
        assert client.fetch_report(job_id)["feature_names"] == ["spend", "visits"]
