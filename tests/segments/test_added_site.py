"""A warm start keeps the segments of the named job when a site is added."""

import numpy as np
from fleet import make_rows
from restorable_deployment import with_sqlite


def make_clustered_rows(center_seed, seed):
    return np.tile(100 * make_rows(20, center_seed), (50, 1)) + make_rows(1000, seed)


@with_sqlite
def test_first_rows_of_an_added_site_keep_the_segments_of_the_last_job(deployment):
    def run_job(**options):
        return client.wait_for_job(client.submit_job(20, **options)["job_id"])["job_id"]

    client = deployment.create_client()
    for seed, site in enumerate("ab"):
        deployment.ingest_rows(site, make_clustered_rows(0, seed), replace=True)
    job_id = run_job()
    deployment.write_config("abc")
    deployment.restart_nodes("c", "relay", "main")
    for night in (1, 2, 3):
        for seed, site in enumerate("ab"):
            deployment.ingest_rows(site, make_clustered_rows(night, seed), replace=True)
        job_id = run_job(warm_start_job_id=job_id, excluded_sites=["c"])
    deployment.ingest_rows("c", make_clustered_rows(3, 2))
    assign_job = client.assign_labels(run_job(warm_start_job_id=job_id), comparison_job_id=job_id)
    moves = client.fetch_profile(client.wait_for_job(assign_job["job_id"])["job_id"])["moves"]
    assert sum(moves["unmoved_row_counts"]) == 3000
