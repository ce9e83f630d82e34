"""Faults that heal, on real processes: they may cost time, but never the job or its digest."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import coreset
from harness.product import build_command, run_command
from history.notifications import read_notifications
from polling import wait_until

K = 40
# The remote region-1 holds 84% of the rows.
ROW_COUNTS = {"region-0/site-0": 4000, "region-0/site-2": 4000, "region-1/site-1": 21_000, "region-1/site-3": 21_000}
RELAY = "region-1-relay-0"
SITE, REPLICA_HOLDER = "region-1/site-1", "region-1/site-3"


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.client = coreset.Client.from_config(self.config_path)

    def ingest_rows(self, site: str, holder: str | None = None) -> None:
        centers = 2 * np.random.default_rng(0).normal(size=(K, 256))
        random = np.random.default_rng(list(ROW_COUNTS).index(site) + 1)
        rows = centers[random.integers(K, size=ROW_COUNTS[site])] + random.normal(size=(ROW_COUNTS[site], 256))
        path = self.directory.parent / f"{site[-1]}.npy"
        np.save(path, rows.astype(np.float32))
        flags = [f"--replica-of={site}"] if holder else []
        run_command("ingest", path, *flags, site=holder or site, config=self.config_path)

    def scrape_log_bytes(self) -> dict[str, int]:
        """Returns the catalog log's counters. A scrape first probes every replica, and the counters include that."""
        text = self.client._transport.send_request("GET", "/metrics", lambda response: response.read().decode())
        samples = dict(line.rsplit(" ", 1) for line in text.splitlines())
        names = {"total": "bytes_total", "cross_region": "cross_region_bytes_total"}
        return {key: int(samples[f"coreset_catalog_log_{name}"]) for key, name in names.items()}

    def count_replicated_entries(self) -> int:
        """Returns 0 unless every member has answered with every entry. Unlike a scrape, it calls only the replicas."""
        log = json.loads(run_command("catalog-replicas", config=self.config_path, json=True))
        return log["entry_count"] if all(member["state"] == "current" for member in log["members"]) else 0

    def get_status(self) -> Any:
        command = build_command("cluster", "status", "--json", directory=self.directory)
        return json.loads(subprocess.check_output(command))

    def get_process_id(self, name: str) -> int | None:
        return next(node["process_id"] for node in self.get_status()["nodes"] if node["name"] == name)

    def restart_node(self, name: str) -> None:
        process_id = wait_until(lambda: self.get_process_id(name))
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: self.get_process_id(name) not in (None, process_id))

    @contextmanager
    def pause_node(self, name: str) -> Iterator[None]:
        process_id = wait_until(lambda: self.get_process_id(name))
        os.kill(process_id, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(process_id, signal.SIGCONT)

    def has_ended(self, job_id: str) -> bool:
        return self.client.get_job(job_id)["state"] not in ("pinning", "queued", "running")

    def wait_for_step(self, job_id: str, step: str) -> None:
        wait_until(lambda: any(time["step"] == step for time in self.client.get_job(job_id)["steps"]))

    def run_job(self, inject_faults: Callable[[str], None] = lambda job_id: None) -> Any:
        """Returns the report, and deletes the job so that the next one finds no cached rows."""
        job_id = self.client.submit_job(K)["job_id"]
        inject_faults(job_id)
        self.client.wait_for_job(job_id, timeout_seconds=300)
        report = self.client.fetch_report(job_id)
        self.client.delete_job(job_id)
        return report


@contextmanager
def start_cluster(directory: Path, **options: Any) -> Iterator[Cluster]:
    directory = directory / "cluster"
    command = build_command("cluster", "up", "--json", directory=directory, sites=4, regions=2, threads=2, **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline()
            yield Cluster(directory)
        finally:
            process.terminate()


@contextmanager
def start_remote_cluster(directory: Path, **options: Any) -> Iterator[Cluster]:
    with start_cluster(directory, **{"link_mbit": 20, "link_rtt_ms": 150, **options}) as cluster:
        for site in ROW_COUNTS:
            cluster.ingest_rows(site)
        yield cluster


def check_job_under_faults(cluster: Cluster, inject_faults: Callable[[str], None]) -> Any:
    """Returns the report of the job under faults, with the emulator's counts as `carried`."""
    report = cluster.run_job(inject_faults) | {"carried": cluster.get_status()["bytes"]}
    assert report["bytes_are_upper_bound"]
    assert report["digest"] == cluster.run_job()["digest"]
    for key in ("total", "cross_region"):
        assert report["bytes"][key] <= report["budget"][key]
    return report


def list_blocking_nodes(report: Any) -> set[str]:
    return {interval["node"] for step in report["steps"] for interval in step["blocked_intervals"]}


def test_link_that_is_cut_every_second_is_charged_close_to_what_it_carried(tmp_path):
    def cut_link_repeatedly(job_id):
        while not cluster.has_ended(job_id):
            for state, seconds in (("cut", 0.2), ("up", 0.8)):
                run_command("cluster", "link", directory=cluster.directory, region="region-1", state=state)
                time.sleep(seconds)

    with start_remote_cluster(tmp_path, relays_per_region=2) as cluster:
        report = check_job_under_faults(cluster, cut_link_repeatedly)

    assert report["bytes"]["cross_region"] < 2 * report["carried"]["cross_region"]
    assert RELAY in list_blocking_nodes(report)


def test_job_survives_three_restarts_of_the_largest_regions_relay(tmp_path):
    def restart_relay(job_id):
        for step in ("anchors", "coreset", "solve"):
            cluster.wait_for_step(job_id, step)
            cluster.restart_node(RELAY)

    with start_remote_cluster(tmp_path) as cluster:
        check_job_under_faults(cluster, restart_relay)


def test_job_survives_a_rolling_restart_of_every_node(tmp_path):
    def restart_every_node(job_id):
        cluster.wait_for_step(job_id, "sample")
        for node in cluster.get_status()["nodes"]:
            cluster.restart_node(node["name"])
            time.sleep(0.3)

    with start_remote_cluster(tmp_path) as cluster:
        check_job_under_faults(cluster, restart_every_node)


def test_job_leaves_a_paused_relay_and_a_paused_holder_before_any_call_times_out(tmp_path):
    def pause_nodes(job_id):
        cluster.wait_for_step(job_id, "coreset")
        with cluster.pause_node(RELAY), cluster.pause_node(SITE):
            wait_until(lambda: cluster.has_ended(job_id))

    with start_remote_cluster(tmp_path, relays_per_region=2, progress_timeout_seconds=3600) as cluster:
        cluster.ingest_rows(SITE, REPLICA_HOLDER)
        report = check_job_under_faults(cluster, pause_nodes)

    serving_holders = {entry["site"]: set(entry["holders"]) for entry in report["serving_holders"]}
    assert serving_holders == {SITE: {SITE, REPLICA_HOLDER}}  # Each served another relay.
    assert any(site["site"] == SITE for step in report["steps"] for site in step["slowest_sites"])
    assert (
        report["congestion_control"] in Path("/proc/sys/net/ipv4/tcp_available_congestion_control").read_text().split()
    )


def test_site_that_hangs_in_a_read_is_named_and_the_job_is_refused(tmp_path):
    with start_cluster(tmp_path, progress_timeout_seconds=0.5) as cluster:
        cluster.ingest_rows(SITE)
        for path in cluster.directory.glob("nodes/**/*.rows"):
            path.unlink()
            os.mkfifo(path)
        job_id = cluster.client.submit_job(K, site_timeout_seconds=2, allow_empty_sites=True)["job_id"]

        with pytest.raises(coreset.DeadlineExceededError, match=f"blocked by: {SITE} .*stall_timeout_ms=2000"):
            cluster.client.wait_for_job(job_id, timeout_seconds=120)


def test_log_accounts_for_every_byte_that_carries_a_drop_to_a_replica(tmp_path):
    # The two counters are read at different times, so no heartbeat may fall between them.
    with start_remote_cluster(tmp_path, log_heartbeat_seconds=3600) as cluster:
        cluster.ingest_rows(SITE, REPLICA_HOLDER)
        entry_count = wait_until(cluster.count_replicated_entries)
        scrapes = [cluster.scrape_log_bytes()]
        before = cluster.get_status()
        log_path = next(Path(node["log"]) for node in before["nodes"] if node["role"] == "coordinator")
        run_command("drop-partition", "+00000001", site=SITE, config=cluster.config_path)
        # The drop, and each holder's confirmation.
        wait_until(lambda: cluster.count_replicated_entries() >= entry_count + 3)
        # The site itself is notified too, unless its command's confirmation has crossed the link first.
        wait_until(lambda: not any(call["is_upper_bound"] for call in read_notifications(log_path)))
        calls = read_notifications(log_path)
        carried = {key: count - before["bytes"][key] for key, count in cluster.get_status()["bytes"].items()}
        scrapes += [cluster.scrape_log_bytes(), cluster.scrape_log_bytes()]

    assert log_path.read_text().count(f"notification of node={REPLICA_HOLDER} started") == 1
    assert len(calls) <= 2
    for key, carried_bytes in carried.items():
        probe_bytes = scrapes[2][key] - scrapes[1][key]
        entry_bytes = scrapes[1][key] - scrapes[0][key] - probe_bytes
        assert sum(call["bytes"][key] for call in calls) + entry_bytes == carried_bytes
