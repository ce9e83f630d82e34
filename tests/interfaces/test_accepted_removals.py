"""A job without bounds waits for no partition whose removal `site-accept` has recorded."""

import pytest
from fleet import Fleet, make_rows

import coreset

A, B, C = Fleet.SITES


def test_job_runs_after_the_accepted_loss_of_a_row_file(fleet):
    fleet.ingest_everywhere(100, partition="1")
    kept_paths = set(fleet.get_disk(A).rglob("*.rows"))
    fleet.ingest_everywhere(20, partition="2")
    (lost_path,) = set(fleet.get_disk(A).rglob("*.rows")) - kept_paths
    lost_path.unlink()
    fleet.run_json("site-accept", site=A)
    assert fleet.run_job()["point_count"] == 340


@pytest.mark.parametrize("is_replaced", [False, True])
def test_job_runs_after_an_acceptance_has_replayed_an_ingest_and_its_drop(fleet, tmp_path, is_replaced):
    fleet.ingest_everywhere(100, partition="1")
    fleet.back_up_job_store(tmp_path / "backup.sqlite")
    fleet.ingest_everywhere(20, partition="2")
    if is_replaced:
        fleet.ingest_rows(A, make_rows(100), partition="1", replace=True)
    else:
        coreset.drop_partitions("2", site=A, config_path=fleet.config_path)
    fleet.restore_job_store(tmp_path / "backup.sqlite")
    for site in Fleet.SITES:
        fleet.run_json("site-accept", site=site)
    fleet.client.confirm_restore()
    assert fleet.run_job()["point_count"] == 340
