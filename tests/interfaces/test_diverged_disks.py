"""Acceptances of a disk that has a higher version than the recorded one, but does not descend from it."""

from test_holder_ingests import A, B, site  # noqa: F401 (a fixture)

# ruff: noqa: F811


def test_restore_from_before_an_accepted_loss_keeps_the_partition_of_the_replica(site):
    site.ingest_rows([A, B], 100, partition="1")
    older_disk = site.copy_disk(A, "older")
    site.ingest_rows([A, B], 20, partition="2")
    site.back_up_job_store()
    site.fleet.replace_disk(A, older_disk)
    site.accept_disk(A)
    for row_count in (3, 4):
        site.ingest_rows([A, B], row_count, partition=str(row_count))
    site.restore_job_store()
    for holder in (B, A):
        site.accept_disk(holder)
    site.fleet.client.confirm_restore()
    assert site.count_job_rows() == 127


def test_acceptance_of_a_later_disk_backup_keeps_the_partition_of_the_replica(site):
    site.ingest_rows([A, B], 100, partition="1")
    older_disk = site.copy_disk(A, "older")
    for row_count in (2, 3):
        site.ingest_rows([A, B], row_count, partition=str(row_count))
    later_disk = site.copy_disk(A, "later")
    site.fleet.replace_disk(A, older_disk)
    site.accept_disk(A)
    site.ingest_rows([A, B], 40, partition="4")
    site.fleet.replace_disk(A, later_disk)
    site.accept_disk(A)
    assert site.count_job_rows() == 145
