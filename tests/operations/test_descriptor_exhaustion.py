"""A coordinator on SQLite that briefly has no free file descriptor."""

import resource
import time

from deployment import Deployment


def test_descriptor_exhaustion_is_not_reported_as_a_restore(tmp_path, rows):
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        assert deployment.count_clustered_rows() == len(rows)
        process_id = deployment.processes["main"].pid
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (8, limits[1]))
        time.sleep(2.5)  # The leader runs the restore detector every second.
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        assert "was restored" not in (deployment.get_host_directory("main") / "log").read_text()
        assert deployment.count_clustered_rows() == len(rows)
