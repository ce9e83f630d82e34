"""A scripted history of the history checker's `fleet` workload, and edits of it that break each rule."""

import numpy as np

from history.api import wait_until
from history.catalog.record import Record
from history.fleet.batches import SITES, Batch, list_batches, make_partition_key
from history.fleet.change_client import NOT_FOUND_STATUS
from history.fleet.measurements import make_rows, measure_coreset
from history.fleet.rules import MAX_ROW_DISTANCE, check_fleet_record, is_exit_status_justified
from history.fleet.run import HISTORY_NAME, FleetOptions, open_fleet_run
from history.operations import read_operations

DATASET, SITE, ERASED_SITE = "0", SITES[0], SITES[4]
FIRST_KEY = make_partition_key(SITE, 1)
# Indexes of the scripted history's cluster jobs.
FIRST_JOB, INHERITING_JOB, JOB_AFTER_PURGE, JOB_AFTER_DELETION = range(4)


def record_scripted_history(directory):
    with open_fleet_run(FleetOptions(dataset_count=1, kill_probability=0), directory) as run:
        clients = run.datasets[DATASET]
        changes, jobs = clients.changes, clients.jobs
        for _ in range(5):
            clients.ingest_next_day()
        first_job_id = clients.run_window_job()["job_id"]
        wait_until(lambda: run.is_disk_redundant(ERASED_SITE), f"copies of the disk of site={ERASED_SITE}")
        run.storage.restore_backup(ERASED_SITE, np.random.default_rng(0), should_erase=True)
        changes.ingest_day("append", 1, should_register=False)
        jobs.export_labels(clients.run_window_job()["job_id"])
        jobs.rerun_job(first_job_id)
        changes.purge_day(SITE, 2)
        changes.retry_past_command(1)
        jobs.rerun_job(first_job_id)
        clients.run_window_job()
        changes.drop_days(2)
        run.cancellations.cancel_ingest()
        changes.fetch_listing()
        changes.delete_dataset(should_delete_jobs=False)
        run.audit_cluster()


def get_job(record, index, action="cluster"):
    return record.get_operations("job", action=action)[index].result


def get_search(record, phase):
    return record.get_operations("search", phase=phase, holder=SITE)[0].result


def get_first_listing(record):
    return record.get_operations("listing")[0].result


def inherit_after_purge(record):
    get_job(record, JOB_AFTER_PURGE)["plan"]["is_inherited"] = True


def continue_deleted_series(record):
    get_job(record, JOB_AFTER_DELETION)["start_job_id"] = get_job(record, JOB_AFTER_PURGE)["job_id"]


def register_every_copy(record):
    for search in record.get_operations("search", phase="copied"):
        search.result["registered_markers"] += search.result["object_markers"]
        search.result["object_markers"] = []


def refuse_job(record, index, action, code):
    get_job(record, index, action).update(state="refused", error={"code": code, "message": SITE})


def set_exit_status(record, kind, exit_status, **arguments):
    record.get_operations(kind, **arguments)[0].result["exit_status"] = exit_status


def commit_after_cancellation(record):
    record.get_operations("cancellation")[0].result["sites"] = []
    record.get_operations("cancellation_listing")[0].result["sites"]["1"] = [SITE]


EDITS = [
    ("cancellation_final", commit_after_cancellation),
    ("pinned_version", lambda record: get_job(record, INHERITING_JOB)["contents"][FIRST_KEY].pop()),
    ("pinned_version", lambda record: get_job(record, INHERITING_JOB)["contents"][FIRST_KEY].append(5)),
    ("pinned_version", lambda record: get_job(record, FIRST_JOB)["contents"][FIRST_KEY].append(5)),
    ("complete_range", lambda record: get_job(record, FIRST_JOB)["contents"].pop(FIRST_KEY)),
    ("effect_held", lambda record: get_first_listing(record)["contents"].update({FIRST_KEY: [0, 5]})),
    ("effect_held", lambda record: get_first_listing(record)["contents"].update({make_partition_key(SITE, 2): [1]})),
    ("effect_held", lambda record: get_first_listing(record)["contents"].popitem()),
    ("byte_budget", lambda record: get_job(record, FIRST_JOB)["budget"].update(cross_region=0)),
    ("purge_refuses", lambda record: get_job(record, 0, "rerun").update(finish_unix_ms=2**50)),
    ("source_inherited", lambda record: get_job(record, 0, "assign")["contents"].popitem()),
    ("rerun_identical", lambda record: get_job(record, 0, "rerun").update(digest="")),
    ("weight_sum", lambda record: get_job(record, FIRST_JOB).update(row_count=1)),
    ("cost_error", lambda record: get_job(record, FIRST_JOB).update(cost_error=0.06)),
    ("job_rows", lambda record: get_job(record, FIRST_JOB).update(max_row_distance=5)),
    ("job_rows", lambda record: get_job(record, FIRST_JOB).update(unsampled_batch_count=1)),
    ("labels_exact", lambda record: record.get_operations("export")[0].result.update(missing_label_count=1)),
    ("labels_exact", lambda record: record.get_operations("export")[0].result.update(surplus_label_count=1)),
    ("plan_purged", inherit_after_purge),
    ("series_continues", lambda record: get_job(record, INHERITING_JOB).update(start_job_id=None)),
    ("series_continues", continue_deleted_series),
    ("justified_failure", lambda record: refuse_job(record, JOB_AFTER_PURGE, "cluster", "deadline_exceeded")),
    ("justified_failure", lambda record: refuse_job(record, 0, "rerun", "not_found")),
    ("justified_failure", lambda record: set_exit_status(record, "export", 9)),
    ("justified_refusal", lambda record: set_exit_status(record, "command", 8, action="append")),
    ("justified_refusal", lambda record: set_exit_status(record, "command", 4, action="append")),
    ("justified_refusal", lambda record: set_exit_status(record, "command", 5, action="set_copies")),
    ("justified_refusal", lambda record: set_exit_status(record, "command", 7, action="late_retry")),
    (
        "rows_stay_in_region",
        lambda record: get_search(record, "copied")["markers"].append(Batch("0", SITES[3], 0).marker),
    ),
    ("purge_erases", lambda record: get_search(record, "copied")["markers"].append(Batch("0", SITE, 1).marker)),
    ("purge_erases", lambda record: get_search(record, "deleted").update(get_search(record, "copied"))),
    ("copies_complete", lambda record: get_search(record, "copied").update(object_markers=[], registered_markers=[])),
    ("copies_complete", register_every_copy),
    ("no_garbage", lambda record: record.get_operations("inventory")[0].result["paths"].append("slices/0")),
    ("no_crash", lambda record: record.get_operations("node_exits")[0].result.update({SITE: 1})),
    ("audit_ends", lambda record: record.get_operations("audit")[0].result.clear()),
]


def test_history_keeps_every_promise_and_checker_finds_each_edit(tmp_path):
    """One test, so that parallel workers do not each record the history."""
    record_scripted_history(tmp_path)
    record = Record(read_operations([tmp_path / HISTORY_NAME]))
    assert check_fleet_record(record).violations == []
    assert [get_job(record, index)["plan"]["is_inherited"] for index in range(4)] == [False, True, False, False]
    missed = []
    for index, (expected_rule, edit_history) in enumerate(EDITS):
        edit_history(record := Record(read_operations([tmp_path / HISTORY_NAME])))
        if expected_rule not in (rules := {violation.rule for violation in check_fleet_record(record).violations}):
            missed.append((index, expected_rule, rules))
    assert missed == []


def test_audit_accepts_a_missing_dataset_only_if_no_cancelled_ingest_has_committed(tmp_path):
    with open_fleet_run(FleetOptions(dataset_count=0), tmp_path) as run:
        for site in SITES:
            run.cluster.stop_node(site)
        run.cancellations.cancel_ingest()
        run.cancellations.list_and_delete_dataset()
        for site in SITES:
            run.cluster.resume_node(site)
    record = Record(read_operations([tmp_path / HISTORY_NAME]))
    deletion = record.get_operations("command", action="delete")[-1]
    assert deletion.result["exit_status"] == NOT_FOUND_STATUS
    assert is_exit_status_justified(record, deletion)
    record.get_operations("cancellation_listing")[0].result["sites"]["1"] = [SITE]
    assert not is_exit_status_justified(record, deletion)


def test_measurements_detect_rows_of_another_batch():
    pinned, replaced = (list_batches(DATASET, {FIRST_KEY: numbers}) for numbers in ([0, 2], [0, 1]))
    rows = make_rows(replaced)
    arrays = rows, np.ones(len(rows)), rows[:4]
    assert measure_coreset(replaced, *arrays)["max_row_distance"] == 0
    assert measure_coreset(pinned, *arrays)["max_row_distance"] > MAX_ROW_DISTANCE
    assert measure_coreset([*replaced, pinned[1]], *arrays)["unsampled_batch_count"] == 1
