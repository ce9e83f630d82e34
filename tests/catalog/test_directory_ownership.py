"""Only its own node, in its own cluster, changes a site's directory."""

import json
import shutil
from contextlib import suppress

import pytest
from fleet import make_rows
from replicated_site import has_stored_rows
from restorable_deployment import RestorableDeployment, with_sqlite

import coreset
from harness.product import CommandError, run_command
from polling import wait_until

pytestmark = with_sqlite


class StagingDeployment(RestorableDeployment):
    def get_address(self, name):
        host, port = super().get_address(name).split(":")
        return f"{host}:{int(port) + 50}"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site's directory does not name its node")
def test_ingest_on_the_host_of_another_site_is_refused(deployment):
    # Hosts have the same `directory`, so on the host of a, that of b is the disk of a.
    config_path = deployment.config_path.with_name("host-a.toml")
    config_path.write_text(deployment.config_path.read_text().replace('/a"', '/other"').replace('/b"', '/a"'))
    with suppress(coreset.CoresetError):
        coreset.ingest_rows(make_rows(30), site="b", dataset="new", config_path=config_path)
    assert not has_stored_rows(deployment.get_disk("a"), 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a clone has the same cluster ID, and nothing is locked")
def test_drop_in_a_clone_of_the_cluster_deletes_no_rows_of_the_original(deployment, tmp_path):
    deployment.ingest_rows("a", make_rows(30), partition="day")
    (tmp_path / "staging").mkdir()
    with StagingDeployment(tmp_path / "staging") as staging:
        # The original's site keeps running, and sees no entry that the clone lacks.
        for node in ("main", "relay"):
            deployment.stop_node(node)
            shutil.copytree(deployment.get_disk(node), staging.get_disk(node), dirs_exist_ok=True)
        staging.get_disk("a").symlink_to(deployment.get_disk("a"))
        staging.write_config("ab")
        staging.restart_nodes("relay", "main")
        with suppress(CommandError):
            staging.run_site_command("drop-partition", "a", "day", retry_seconds=120)
    assert has_stored_rows(deployment.get_disk("a"), 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty mount point passes for the site's disk")
def test_purge_is_not_confirmed_while_the_volume_with_its_rows_is_not_mounted(deployment, tmp_path):
    def list_pending_purges():
        (dataset,) = json.loads(run_command("partitions", config=deployment.config_path, json=True))["datasets"]
        return dataset["pending_purges"]

    deployment.ingest_rows("a", make_rows(30), partition="day")
    deployment.stop_node("a")
    deployment.get_disk("a").rename(tmp_path / "volume")
    deployment.get_disk("a").mkdir()
    deployment.restart_nodes("a")
    # It is also correct to refuse the commands on the empty mount point.
    with suppress(CommandError):
        deployment.run_site_command("drop-partition", "a", "day", purge=True)
        deployment.run_site_command("site-collect", "a")
        wait_until(lambda: not list_pending_purges())
        assert not has_stored_rows(tmp_path / "volume", 30)
