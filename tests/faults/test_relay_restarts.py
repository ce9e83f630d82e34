"""A rolling restart of the relays during a coreset's transfer stays within the job's byte budget."""

import threading
import time

import numpy as np
from log_cluster import LogCluster
from pausing_proxy import run_pausing_proxy

RESTART_COUNT = 5
CHUNK_SIZE_BYTES = 4096
# Each relay process has rebuilt its reservoir and sends parts again before the next restart.
CHUNKS_PER_RESTART = 100


class ProxiedCluster(LogCluster):
    """Coordinators that start after `proxy_addresses` is set reach those nodes through their proxies."""

    proxy_addresses = None

    def write_config(self, name, job_store, coordinators):
        path = super().write_config(name, job_store, coordinators)
        for node, address in (self.proxy_addresses or {}).items():
            path.write_text(path.read_text().replace(self.get_address(node), address))
        return path


def test_job_with_most_rows_in_one_region_survives_five_restarts_of_every_relay(tmp_path):
    job_ids, chunk_counts, lock = [], [], threading.Lock()

    # No chunk crosses the link during a restart, so the job cannot end before the last one.
    def restart_relays(is_request):
        with lock:
            if is_request or not job_ids or len(chunk_counts) > RESTART_COUNT:
                return
            if not chunk_counts:
                if all(entry["step"] != "coreset" for entry in client.get_job(job_ids[0])["steps"]):
                    return
                chunk_counts.append(0)
            time.sleep(0.01)  # Emulates a thin link.
            chunk_counts[-1] += 1
            if chunk_counts[-1] == CHUNKS_PER_RESTART:
                cluster.kill_nodes(*cluster.relays)
                cluster.start_nodes(*cluster.relays)
                chunk_counts.append(0)
                raise ConnectionError

    with (
        ProxiedCluster(tmp_path, region_count=2) as cluster,
        run_pausing_proxy(cluster.get_address("relay-1"), restart_relays, CHUNK_SIZE_BYTES) as proxy_address,
    ):
        cluster.start_nodes(*cluster.relays, *cluster.sites)
        cluster.proxy_addresses = {"relay-1": proxy_address}
        cluster.start_nodes("main")
        try:
            for seed, (site, row_count) in enumerate(zip(cluster.sites, (8000, 220_000), strict=True)):
                rows = np.random.default_rng(seed).standard_normal((row_count, 256), np.float32)
                np.save(tmp_path / "rows.npy", rows)
                cluster.run_command("ingest", tmp_path / "rows.npy", site=site)
            client = cluster.create_client()
            job_ids.append(client.submit_job(40)["job_id"])
            report = client.fetch_report(client.wait_for_job(job_ids[0], timeout_seconds=400)["job_id"])
            assert len(chunk_counts) > RESTART_COUNT
            client.delete_job(job_ids[0])
            expected = client.wait_for_job(client.submit_job(40)["job_id"])
        finally:
            cluster.kill_nodes("main")

    assert report["digest"] == expected["result"]["digest"]
    assert report["bytes_are_upper_bound"]
    for key in ("total", "cross_region"):
        assert report["bytes"][key] <= report["budget"][key]
