"""A node that does not answer delays no other holder's purge."""

import signal

from fleet import make_rows

import coreset
from history.local_cluster import LocalCluster
from polling import wait_until

HOLDERS = {"east/a": "east/b", "west/c": "west/d"}


def test_paused_holder_delays_no_purge_at_another_node(tmp_path):
    # A call to the paused node outlasts the timeout of wait_until.
    options = ["--threads", 1, "--progress-timeout-seconds", 600]
    with LocalCluster(tmp_path / "cluster", [*HOLDERS, *HOLDERS.values()], options) as cluster:
        for dataset, (site, replica) in zip("12", HOLDERS.items(), strict=True):
            for holder in ({"site": site}, {"site": replica, "replica_of": site}):
                coreset.ingest_rows(
                    make_rows(20), partition="day", dataset=dataset, config_path=cluster.config_path, **holder
                )
        replica_directory = cluster.get_store_directory("west/d")
        assert any(replica_directory.rglob("*.rows"))
        cluster.send_signal("east/b", signal.SIGSTOP)
        try:
            for dataset, site in zip("12", HOLDERS, strict=True):
                coreset.drop_partitions("day", purge=True, site=site, dataset=dataset, config_path=cluster.config_path)
            wait_until(lambda: not any(replica_directory.rglob("*.rows")))
        finally:
            cluster.send_signal("east/b", signal.SIGCONT)
        wait_until(lambda: not any(cluster.get_store_directory("east/b").rglob("*.rows")))
