# Repeated restarts of one relay refuse a job (open)

**Found by** the fault runs of [0202](../../decisions/faults/0202-thirty-billion-rows.md) and [0270](../../decisions/faults/0270-ranged-transfers.md). A restarted relay fetches its whole
reservoir again, because selection and refinement need every row. If one region has most rows, about the second restart reaches the byte
budget, and the job is refused. It gives no wrong result, and a new submission reuses the parts that had arrived.

| Attempt | Outcome |
|---|---|
| A budget that covers three more samples | 3.8 GB more at full size, for a budget of 4.4 GB, and the next restart is refused again |
| A file of the sites' replies at a relay that has taken a job over | Built and measured: with 84% of the rows in one region, three restarts cost 341 of 476 MB. Not released |

That file needs a new setting, so the default stays as it is. It does not help when a machine is lost or two relays fail in turn. It also puts
users' rows on the relays' disks, which a purge would have to reach; relays now keep rows only in memory.

**Test,** expected to fail: `test_job_with_all_rows_in_one_region_survives_five_restarts_of_its_relay`.
