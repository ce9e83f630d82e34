"""A holder of automatic copies moves to another region."""

import json
import re

import pytest
from log_cluster import LogCluster

from polling import wait_until

MOVED, OTHER_REGION, REMOVED, REMAINING = SITES = [f"site-{index}" for index in range(4)]


class MovableCluster(LogCluster):
    def __init__(self, directory):
        self.region_sites = [[MOVED, REMOVED, REMAINING], [OTHER_REGION]]
        super().__init__(directory, 2)

    def get_address(self, name):
        host = super().get_address("main").split(":")[0]
        return f"{host}:{7500 + ['main', 'spare', *SITES, *self.relays].index(name)}"

    def write_config(self, name, job_store, coordinators):
        def format_node(node):
            return f'{{ name = "{node}", address = "{self.get_address(node)}", directory = "{self.get_disk(node)}" }}'

        path = super().write_config(name, job_store, coordinators)
        lines = iter(f"sites = [{', '.join(map(format_node, sites))}]" for sites in self.region_sites)
        path.write_text(re.sub(r"^sites = .*", lambda _: next(lines), path.read_text(), flags=re.MULTILINE))
        return path

    def restart_nodes(self, *region_sites):
        self.kill_nodes(*self.processes)
        self.region_sites = region_sites
        self.relay_config_path = self.write_config("relay", 'postgresql_url = "dbname=unused"', ["main", "spare"])
        self.start_nodes(*self.relays, "main", *region_sites[0], *region_sites[1])

    def describe_site(self, name):
        (site,) = json.loads(self.run_command("partitions", site=name, json=True))["datasets"][0]["sites"]
        return site["region"], site["partitions"][0]["holders"]


def test_a_moved_holder_takes_no_site_along_and_deletes_its_copies(tmp_path):
    with MovableCluster(tmp_path) as cluster:
        cluster.restart_nodes(*cluster.region_sites)
        cluster.ingest_rows(REMOVED, "1")
        cluster.run_command("dataset", "set", copy_count=3, wait_seconds=100)
        cluster.restart_nodes([REMAINING], [MOVED, OTHER_REGION])
        assert cluster.describe_site(REMOVED) == ("region-0", [REMAINING])
        assert cluster.run_job()["point_count"] == 300
        assert not list(cluster.get_disk(OTHER_REGION).rglob("*.rows"))
        cluster.run_command("dataset", "set", copy_count=1)
        wait_until(lambda: not list(cluster.get_disk(MOVED).rglob("*.rows")))
        assert cluster.run_job()["point_count"] == 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a dataset with a copy count records the region")
def test_a_moved_manual_replica_takes_no_site_along(tmp_path):
    with MovableCluster(tmp_path) as cluster:
        cluster.restart_nodes(*cluster.region_sites)
        cluster.ingest_rows(REMOVED, "1")
        for holder in (MOVED, REMAINING):
            cluster.run_command("ingest", tmp_path / "rows.npy", site=holder, replica_of=REMOVED, partition="1")
        cluster.restart_nodes([REMAINING], [MOVED, OTHER_REGION])
        assert cluster.describe_site(REMOVED)[0] == "region-0"
