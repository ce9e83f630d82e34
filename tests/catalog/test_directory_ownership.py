"""Only its own node, in its own cluster, changes a site's directory."""

import json
import shutil
import signal
import subprocess
from contextlib import suppress

import numpy as np
import pytest
from fleet import make_rows
from paused_command import pause_ingest
from replicated_site import has_stored_rows
from restorable_deployment import RestorableDeployment, with_sqlite

import coreset
from harness.product import BINARY_DIRECTORY, CommandError, run_command
from history.local_cluster import wait_until_stopped
from polling import wait_until

pytestmark = with_sqlite


class StagingDeployment(RestorableDeployment):
    def get_address(self, name):
        host, port = super().get_address(name).split(":")
        return f"{host}:{int(port) + 50}"


def get_listing(deployment):
    (dataset,) = json.loads(run_command("partitions", config=deployment.config_path, json=True))["datasets"]
    return dataset


def list_holders(deployment):
    (site, _) = deployment.create_client().list_partitions()
    return {entry["name"]: entry["holders"] for entry in site["partitions"]}


def purge_day(deployment):
    return json.loads(deployment.run_site_command("drop-partition", "a", "day", purge=True, json=True))


def start_without_volume(deployment, volume):
    deployment.ingest_rows("a", make_rows(30), partition="day")
    deployment.stop_node("a")
    deployment.get_disk("a").rename(volume)
    deployment.get_disk("a").mkdir()
    deployment.restart_nodes("a")
    deployment.wait_for_log("a", "synchronized the store")


def test_ingest_on_the_host_of_another_site_is_refused(deployment):
    # Hosts have the same `directory`, so on the host of a, that of b is the disk of a.
    config_path = deployment.config_path.with_name("host-a.toml")
    config_path.write_text(deployment.config_path.read_text().replace('/a"', '/other"').replace('/b"', '/a"'))
    with pytest.raises(coreset.CoresetError, match="belongs to site=a, expected b"):
        coreset.ingest_rows(make_rows(30), site="b", dataset="new", config_path=config_path)
    assert not has_stored_rows(deployment.get_disk("a"), 30)


@pytest.mark.parametrize("has_marker", [False, True])
def test_daemon_leaves_the_disk_of_another_site_to_that_site(deployment, has_marker):
    disk = deployment.get_disk("a")
    for site in "ab":
        deployment.stop_node(site)
    if not has_marker:
        (disk / "owner").unlink()
    shutil.rmtree(deployment.get_disk("b"))
    deployment.get_disk("b").symlink_to(disk)
    deployment.restart_nodes("b", "a")
    deployment.wait_for_log("b", "belongs to site=a, expected b")
    deployment.ingest_rows("a", make_rows(30), partition="day")


@pytest.mark.parametrize("setup", ["own CA", "same CA", "stopped original", "copy"])
def test_drop_in_a_clone_of_the_cluster_deletes_no_rows_of_the_original(deployment, tmp_path, setup):
    deployment.ingest_rows("a", make_rows(30), partition="day")
    (tmp_path / "staging").mkdir()
    with StagingDeployment(tmp_path / "staging") as staging:
        # The original's site sees no entry that the clone lacks.
        for node in ("main", "relay"):
            deployment.stop_node(node)
            shutil.copytree(deployment.get_disk(node), staging.get_disk(node), dirs_exist_ok=True)
        if setup == "copy":
            shutil.copytree(deployment.get_disk("a"), staging.get_disk("a"))
        else:
            staging.get_disk("a").symlink_to(deployment.get_disk("a"))
        if setup != "own CA":
            shutil.copytree(deployment.directory / "credentials", staging.directory / "credentials")
        if setup == "stopped original":
            deployment.stop_node("a")
        staging.write_config("ab")
        staging.restart_nodes("a", "relay", "main")
        staging.wait_for_log("a", "synchronized the store" if setup == "copy" else "belongs to the cluster of")
        staging.run_site_command("drop-partition", "a", "day", retry_seconds=120)
        if setup == "copy":
            wait_until(lambda: not has_stored_rows(staging.get_disk("a"), 30))
        else:
            with pytest.raises(CommandError, match="belongs to the cluster of"):
                staging.run_site_command("site-collect", "a")
    assert has_stored_rows(deployment.get_disk("a"), 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the clone passes for a cluster with moved coordinators")
def test_command_of_a_clone_with_the_same_site_address_deletes_no_rows_of_the_original(deployment, tmp_path):
    class SharedSiteDeployment(StagingDeployment):
        def get_address(self, name):
            return deployment.get_address(name) if name == "a" else super().get_address(name)

    deployment.ingest_rows("a", make_rows(30), partition="day")
    (tmp_path / "staging").mkdir()
    with SharedSiteDeployment(tmp_path / "staging") as staging:
        for node in ("a", "main", "relay"):
            deployment.stop_node(node)
        for node in ("main", "relay"):
            shutil.copytree(deployment.get_disk(node), staging.get_disk(node), dirs_exist_ok=True)
        staging.get_disk("a").symlink_to(deployment.get_disk("a"))
        shutil.copytree(deployment.directory / "credentials", staging.directory / "credentials")
        staging.write_config("ab")
        staging.restart_nodes("relay", "main")
        staging.run_site_command("drop-partition", "a", "day", retry_seconds=120)
        with suppress(CommandError):
            staging.run_site_command("site-collect", "a")
    assert has_stored_rows(deployment.get_disk("a"), 30)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the volume passes for a backup of its older copy")
def test_purge_is_pending_while_an_older_copy_replaces_the_unmounted_volume(deployment, tmp_path):
    deployment.back_up_disks("a")
    deployment.ingest_rows("a", make_rows(30), partition="day")
    deployment.stop_node("a")
    deployment.get_disk("a").rename(tmp_path / "volume")
    deployment.get_disk("a").with_suffix(".backup").rename(deployment.get_disk("a"))
    deployment.restart_nodes("a")
    deployment.wait_for_log("a", "synchronized the store")
    purge_day(deployment)
    with pytest.raises(CommandError, match="purged rows remain on another"):
        deployment.run_site_command("site-collect", "a")


def test_purge_is_pending_until_the_volume_with_its_rows_is_mounted(deployment, tmp_path):
    start_without_volume(deployment, volume := tmp_path / "volume")
    assert "a" in purge_day(deployment)["pending_holders"]
    with pytest.raises(CommandError, match="purged rows remain on another"):
        deployment.run_site_command("site-collect", "a")
    assert {"site": "a", "holder": "a"} in get_listing(deployment)["pending_purges"]

    # The daemon must not create the directory between the two renames.
    deployment.processes["a"].send_signal(signal.SIGSTOP)
    wait_until_stopped(deployment.processes["a"].pid)
    deployment.get_disk("a").rename(tmp_path / "mount point")
    volume.rename(deployment.get_disk("a"))
    deployment.processes["a"].send_signal(signal.SIGCONT)
    wait_until(lambda: not get_listing(deployment)["pending_purges"])
    assert not has_stored_rows(deployment.get_disk("a"), 30)
    assert deployment.count_clustered_rows() == 300


def test_purge_waits_for_a_destroyed_disk_only_if_it_had_the_rows_and_until_it_is_forgotten(deployment, tmp_path):
    start_without_volume(deployment, tmp_path / "destroyed")
    deployment.ingest_rows("a", make_rows(20), partition="later")
    deployment.run_site_command("drop-partition", "a", "later", purge=True)
    wait_until(lambda: not get_listing(deployment)["pending_purges"])
    assert "a" in purge_day(deployment)["pending_holders"]
    deployment.run_site_command("site-collect", "a", forget_former_disks=True)
    wait_until(lambda: not get_listing(deployment)["pending_purges"])


def test_purge_does_not_wait_for_a_directory_that_was_emptied(deployment):
    deployment.ingest_rows("a", make_rows(30), partition="day")
    deployment.stop_node("a")
    for path in deployment.get_disk("a").iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    deployment.restart_nodes("a")
    assert "a" not in purge_day(deployment)["pending_holders"]
    wait_until(lambda: not get_listing(deployment)["pending_purges"])


def test_start_on_a_former_host_leaves_the_partitions_of_the_moved_site(deployment, tmp_path):
    host = deployment.get_host_directory("a")
    shutil.copytree(deployment.get_disk("a"), tmp_path / "former")
    config = (host / "cluster.toml").read_text().replace(str(deployment.get_disk("a")), str(tmp_path / "former"))
    (host / "former.toml").write_text(config.replace(deployment.get_address("a"), deployment.get_address("c")))
    deployment.ingest_rows("a", make_rows(30), partition="day")
    command = [BINARY_DIRECTORY / "coresetd", "site", "--config", host / "former.toml", "--name", "a"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as former_daemon:
        try:
            assert any("synchronized the store" in line for line in former_daemon.stderr)
        finally:
            former_daemon.kill()
    wait_until(lambda: list_holders(deployment) == {"+00000001": ["a"], "day": ["a"]})
    assert deployment.count_clustered_rows() == 330


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the catalog does not know the objects of a command that was never sent"
)
def test_purged_rows_of_a_killed_ingest_are_listed_as_pending(deployment, tmp_path):
    deployment.ingest_rows("a", make_rows(30), partition="day")
    purge_day(deployment)
    wait_until(lambda: not get_listing(deployment)["pending_purges"])
    # A running daemon would remove them after a minute.
    deployment.stop_node("a")
    np.save(path := tmp_path / "rows.npy", make_rows(30))
    pause_ingest(deployment.config_path, deployment.get_disk("a"), path, site="a", partition="day").close()
    assert get_listing(deployment)["pending_purges"] or not has_stored_rows(deployment.get_disk("a"), 30)
