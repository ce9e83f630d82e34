"""A site with a replica, on both job store back ends and across a change of regions."""

import pytest
from fleet import make_rows
from test_restore import deployment, with_sqlite  # noqa: F401 (a fixture)

import coreset
from polling import wait_until

# ruff: noqa: F811


def allow_replica(deployment):
    deployment.node_keys["b"] = ', replica_of = ["a"]'
    deployment.write_config("ab")
    deployment.restart_nodes("main")


def ingest_at_holders(deployment, name, row_count):
    deployment.ingest_rows("a", make_rows(row_count), partition=name)
    deployment.ingest_rows("b", make_rows(row_count), partition=name, replica_of="a")


def purge_partition(deployment, name):
    coreset.drop_partitions(name, site="a", config_path=deployment.config_path, purge=True)


def test_documented_restore_keeps_every_acknowledged_partition_at_both_holders(deployment):
    allow_replica(deployment)
    ingest_at_holders(deployment, "replaced", 10)
    ingest_at_holders(deployment, "returned", 20)
    purge_partition(deployment, "returned")
    wait_until(lambda: deployment.count_row_files("b") == 2)
    deployment.back_up_job_store()
    for name, row_count in (("replaced", 11), ("returned", 20), ("added", 40)):
        ingest_at_holders(deployment, name, row_count)
    deployment.restore_job_store()
    deployment.run_site_command("site-accept", "b", replica_of="a")
    deployment.run_site_command("site-accept", "a")
    deployment.create_client().confirm_restore()
    assert deployment.count_clustered_rows() == 371
    assert [deployment.count_row_files(node) for node in "ab"] == [4, 4]


@with_sqlite
def test_purge_reaches_a_replica_after_its_site_has_moved_to_another_region(deployment):
    allow_replica(deployment)
    ingest_at_holders(deployment, "erased", 10)
    deployment.write_config("b")
    directory = deployment.directory / "data/a"
    with deployment.config_path.open("a") as config:
        config.write(f"""
            [[regions]]
            name = "west"
            relays = [{{ name = "west-relay", address = "{deployment.get_address("standby")}" }}]
            sites = [{{ name = "a", address = "{deployment.get_address("a")}", directory = "{directory}" }}]""")
    deployment.restart_nodes("main", "relay", "b")
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 1)


@with_sqlite
def test_replica_that_was_ingested_with_the_api_token_follows_a_purge_without_it(deployment):
    for name, row_count in (("erased", 10), ("kept", 20)):
        deployment.ingest_rows("a", make_rows(row_count), partition=name)
        coreset.ingest_rows(
            make_rows(row_count), site="b", replica_of="a", partition=name, config_path=deployment.config_path
        )
    assert deployment.count_row_files("b") == 3
    purge_partition(deployment, "erased")
    wait_until(lambda: deployment.count_row_files("b") == 2)

    config_path = deployment.get_host_directory("b") / "cluster.toml"
    with pytest.raises(coreset.PermissionDeniedError, match="replica_of"):
        coreset.drop_partitions("kept", site="b", replica_of="a", config_path=config_path)
    with pytest.raises(coreset.PermissionDeniedError, match="replica_of"):
        deployment.ingest_rows("b", make_rows(40), partition="kept", replica_of="a")
    assert deployment.count_clustered_rows() == 320
    deployment.create_client().retire_site("a", purge=True)
    wait_until(lambda: deployment.count_row_files("b") == 1)
