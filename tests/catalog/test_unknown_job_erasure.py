"""A purge also covers the jobs that the current job store lacks."""

import shutil

import pyarrow as pa
from replicated_site import has_stored_bytes, make_table
from restorable_deployment import with_sqlite

import coreset
from harness.product import run_command
from polling import wait_until

pytestmark = with_sqlite


def empty_disks(deployment, *nodes):
    for node in nodes:
        deployment.stop_node(node)
    for node in nodes:
        shutil.rmtree(deployment.get_disk(node))
        deployment.get_disk(node).mkdir()
    deployment.restart_nodes(*nodes)


def test_purge_lists_a_job_whose_job_store_is_absent(deployment):
    deployment.ingest_rows("a", make_table(30), partition="day")
    job_id = deployment.run_job()["job_id"]
    empty_disks(deployment, "main")
    run_command("catalog-recover", "--discard-successor", config=deployment.config_path)
    wait_until(deployment.create_client().list_jobs)
    purge = coreset.drop_partitions("day", site="a", config_path=deployment.config_path, purge=True)
    assert purge["affected_job_ids"] == [job_id]


def test_purge_erases_the_ids_in_the_labels_of_a_job_that_the_log_lacks(deployment):
    table = make_table(30).append_column("shopper", pa.array([f"person-{index}" for index in range(30)]))
    deployment.ingest_rows("a", table, dataset="people", partition="day", id_column="shopper")
    client = deployment.create_client()
    job_id = deployment.run_job(dataset="people", allow_empty_sites=True)["job_id"]
    client.wait_for_job(client.assign_labels(job_id)["job_id"])
    empty_disks(deployment, "relay", "main")
    for dataset in ("default", "people"):
        deployment.run_site_command("site-accept", "a", dataset=dataset, adopt="all")
    for dataset in ("other", "people"):
        deployment.ingest_rows("a", table[:5], dataset=dataset, partition="unlabeled", id_column="shopper")
        deployment.run_site_command("drop-partition", "a", "unlabeled", dataset=dataset, purge=True)
    assert has_stored_bytes(deployment.get_disk("a") / "labels", b"person-")
    deployment.run_site_command("drop-partition", "a", "day", dataset="people", purge=True)
    assert not has_stored_bytes(deployment.get_disk("a"), b"person-")
