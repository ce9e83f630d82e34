"""The repair of a catalog entry that was damaged after a restore of the job store."""

import pytest
from test_accepted_holders import accept_holders, each_sequence
from test_holder_ingests import ENTRY_TABLES, A, B, damage_catalog, site
from test_overlapping_copies import list_row_counts, write_days

__all__ = ["site"]


@each_sequence
@pytest.mark.parametrize("is_damaged", [False, True])
def test_repair_keeps_a_partition_that_was_ingested_again_after_a_lost_replacement(site, is_damaged, holders):
    site.ingest_rows([A, B], write_days(site, {"1": 100}))
    site.back_up_job_store()
    site.fleet.set_node_state(B, "cut")
    site.ingest_rows([A], 20, partition="2", replace=True, purge=True)
    site.restore_job_store()
    site.fleet.client.confirm_restore()
    site.ingest_rows([B], write_days(site, {"1": 100, "3": 30}))
    if is_damaged:
        damage_catalog(site.fleet, ENTRY_TABLES)
    accept_holders(site, holders)
    assert list_row_counts(site) == {"1": 100, "2": 20, "3": 30}
