"""A coordinator on SQLite that briefly has no free file descriptor."""

import resource
import socket

from deployment import Deployment


def test_coordinator_serves_its_jobs_after_it_ran_out_of_descriptors(tmp_path, rows):
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        assert deployment.count_clustered_rows() == len(rows)
        client = deployment.create_client()
        (job,) = client.list_jobs()
        process_id = deployment.processes["main"].pid
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)

        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))
        with socket.create_connection(deployment.get_address("main").split(":")):
            deployment.wait_for_log("main", "cannot accept a connection: Too many open files")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)

        assert client.get_job(job["job_id"])["state"] == "done"
        assert deployment.count_clustered_rows() == len(rows)
