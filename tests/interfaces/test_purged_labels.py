"""A purge erases labels whose partition the site's manifest no longer lists."""

from fleet import make_rows

import coreset


def test_purge_removes_the_labels_of_a_partition_that_was_lost_with_its_manifest(fleet):
    def list_label_files():
        return list(fleet.get_disk(fleet.A).rglob("*.labels"))

    def assign_labels():
        fleet.finish_job(fleet.client.assign_labels(fleet.run_job(allow_empty_sites=True)["job_id"]))

    fleet.ingest_rows(fleet.A, make_rows(100), partition="1")
    assign_labels()
    expected_files = list_label_files()
    fleet.ingest_rows(fleet.A, make_rows(20), partition="2")
    assign_labels()
    max(fleet.get_disk(fleet.A).rglob("manifest-*")).unlink()
    fleet.run_command("site-accept", site=fleet.A)
    assert len(list_label_files()) == 2
    coreset.drop_partitions("2", site=fleet.A, config_path=fleet.config_path, purge=True)
    assert list_label_files() == expected_files
