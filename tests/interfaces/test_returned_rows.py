"""The return of a retired site does not duplicate the rows that were moved to another site."""

import numpy as np
import pytest
from fleet import make_rows
from test_restore_gaps import ingest_at_node, three_site_deployment

import coreset
from harness.product import CommandError

__all__ = ["three_site_deployment"]


@pytest.mark.parametrize("moved_file_count", [0, 1, 2])
@pytest.mark.parametrize("replica_command", ["site-collect", "site-accept"])
def test_replica_rows_that_another_site_has_return_only_by_their_holders_acceptance(
    three_site_deployment, tmp_path, moved_file_count, replica_command
):
    deployment = three_site_deployment
    paths = [tmp_path / "0.npy", tmp_path / "1.npy"]
    for path, rows in zip(paths, np.split(make_rows(20), 2), strict=True):
        np.save(path, rows)
    options = {"config_path": deployment.config_path}
    coreset.ingest_rows(paths, site="c", **options)
    coreset.ingest_rows(paths, site="b", replica_of="c", **options)
    deployment.stop_node("b")
    deployment.stop_node("c")
    client = deployment.create_client()
    client.retire_site("c")
    deployment.run_site_command("site-collect", "c")
    if moved_file_count:
        coreset.ingest_rows(paths[:moved_file_count], site="a", **options)
        with pytest.raises(CommandError, match=r"also in partition=\S+ of site=a"):
            deployment.run_site_command("site-accept", "c")
        replica_options = {"replica_of": "c"} if replica_command == "site-accept" else {}
        deployment.run_site_command(replica_command, "b", **replica_options)
    deployment.run_site_command("site-accept", "c")
    returned_row_count = 0 if moved_file_count and replica_command == "site-collect" else 20
    row_counts = [version["row_count"] for version in client.list_versions()]
    assert row_counts == [100 + 10 * moved_file_count, 200, returned_row_count]


def test_refusal_after_a_restore_names_the_step_for_a_replica_that_has_collected(three_site_deployment):
    deployment = three_site_deployment
    ingest_at_node(deployment, "c", 100, partition="day1", replica_of="a")
    deployment.stop_node("a")
    deployment.stop_node("c")
    client = deployment.create_client()
    client.retire_site("a")
    deployment.run_site_command("site-collect", "a")
    ingest_at_node(deployment, "b", 100, partition="moved")
    deployment.back_up_job_store()
    deployment.run_site_command("site-collect", "c")
    deployment.restore_job_store()
    with pytest.raises(CommandError, match="has collected them since the backup, `coreset site-accept` there"):
        deployment.run_site_command("site-accept", "a")
    deployment.run_site_command("site-accept", "c", replica_of="a")
    deployment.run_site_command("site-accept", "a")
    assert sum(version["row_count"] for version in client.list_versions()) == 300
