"""Seeded runs of the history checker's `catalog` workload, and edited histories that break each of its rules."""

import os
from dataclasses import replace

import pytest

from history.api import FINAL_STATES, ApiClient, wait_until
from history.catalog.intents import HOLDERS, SITES, Intent, build_arguments, make_marker
from history.catalog.lossy_proxy import LossyProxy
from history.catalog.record import JOB_STORE, Record
from history.catalog.run import HISTORY_NAME, CatalogOptions, open_catalog_run, record_catalog_run
from history.catalog.verdict import check_record
from history.operations import Operation, read_operations
from history.programs import run_command
from history.verdict import check_directory

DATASET, SITE = "0", SITES[0]
REPLICA = HOLDERS[SITE][1]
# Indexes of the scripted history's commands and jobs.
FIRST, COPY, SECOND, LATE_RETRY, REPETITION, ADDITION, REVISION, PURGE, AFTER_PURGE, RETIRE, RETURN, LAST = range(12)
FIRST_JOB, DELETED_RERUN, SECOND_JOB, REFUSED_RERUN = range(4)


@pytest.mark.parametrize(
    "options",
    [CatalogOptions(seed=1, seconds=20), CatalogOptions(seed=2, seconds=20, job_store="postgresql")],
    ids=["sqlite", "postgresql"],
)
def test_commands_under_faults_keep_every_promise(tmp_path, options):
    record_catalog_run(options, tmp_path / "run")
    verdict = check_directory(tmp_path / "run")
    assert verdict.violations == []
    assert verdict.summary["version_count"] > 0
    assert verdict.summary["done_job_count"] > 0
    assert verdict.summary["faults"]


@pytest.mark.parametrize(
    ("intent", "expected_row_count"),
    [(Intent("drop", DATASET, SITE, dropped_names=("a",)), 0), (Intent("ingest", DATASET, SITE, (4,)), 9)],
    ids=["drop", "ingest"],
)
def test_command_prints_its_own_version_after_a_lost_reply(tmp_path, intent, expected_row_count):
    def get_site_version():
        return ApiClient(run.cluster.config_path).call("GET", f"/v1/datasets/{DATASET}").parse_json()["versions"][0]

    class IngestingProxy(LossyProxy):
        def intercept_reply(self):
            """Loses the first reply after the commit, and commits a third version before the repetition."""
            if (version := get_site_version())["version"] != 2:
                return False
            committed_versions.append(version)
            run.hosts[REPLICA].run_intent(Intent("ingest", DATASET, SITE, (1,)))
            return True

    committed_versions = []
    with open_catalog_run(CatalogOptions(), tmp_path) as run:
        run.hosts[SITE].run_intent(Intent("ingest", DATASET, SITE, (0,)))
        with IngestingProxy(-1, bool).serve_config(run.cluster.config_path) as config_path:
            output = run_command(*build_arguments(intent, SITE, tmp_path), "--config", config_path)
        assert get_site_version()["version"] == 3
    [expected] = committed_versions
    assert (output["version"], output["row_count"]) == (2, expected_row_count)
    assert {key: output[key] for key in expected} == expected


def test_restored_disk_must_erase_purged_rows_once_its_daemon_reaches_a_coordinator(tmp_path, monkeypatch):
    def search_and_reconnect(**arguments):
        result = search_disk(**arguments)
        run.cluster.set_link_state("region", "region-1", "up")
        return result

    with open_catalog_run(CatalogOptions(), tmp_path) as run:
        for holder in (SITE, REPLICA):
            run.hosts[holder].run_intent(Intent("ingest", DATASET, SITE, (0,)))
        run.hosts[SITE].run_intent(Intent("ingest", DATASET, SITE, (1,)))
        run.storage.take_backup(REPLICA)
        run.hosts[REPLICA].run_intent(Intent("drop", DATASET, SITE, dropped_names=("a",), is_purge=True))
        commands = run.make_command_client()
        wait_until(lambda: not commands.fetch_listing(DATASET)["pending_purges"], "the purge")
        run.cluster.set_link_state("region", "region-1", "cut")
        run.storage.restore_backup(REPLICA, run.make_random())
        search_disk = run.hosts[REPLICA].search_disk
        monkeypatch.setattr(run.hosts[REPLICA], "search_disk", search_and_reconnect)
        run.audit_cluster([DATASET])
    record, marker = Record(read_operations([tmp_path / HISTORY_NAME])), make_marker(DATASET, SITE, 0)
    assert marker in get_audit_search(record, "idle", REPLICA)["markers"]
    assert check_record(record).violations == []
    get_audit_search(record, "synchronized", REPLICA)["markers"].append(marker)
    assert find_violated_rules(record.operations) == {"purge_erases"}


def test_backup_ignores_an_ended_command_whose_process_id_is_reused(tmp_path):
    with open_catalog_run(CatalogOptions(), tmp_path) as run:
        run.hosts[SITE].run_intent(Intent("ingest", DATASET, SITE, (0,)))
        [process] = run.hosts[SITE].processes
        process.pid = os.getpid()
        run.storage.take_backup(SITE)


@pytest.fixture(scope="module")
def history_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("catalog")
    with open_catalog_run(CatalogOptions(), directory) as run:
        jobs = run.make_job_client()

        def run_command(action, *contents, holder=SITE, **options):
            run.hosts[holder].run_intent(Intent(action, DATASET, SITE, contents, **options))
            run.hosts[holder].search_disk()

        run_command("ingest", 0)  # The contents 0, 4 and 8 have the name `a`, 1 and 5 `b`, and 2 `c`.
        run_command("ingest", 0, holder=REPLICA)
        first_job_id = jobs.run_job("cluster", DATASET)
        rerun_job_id = jobs.run_job("rerun", source_job_id=first_job_id)
        run_command("ingest", 4, key="second")
        run_command("ingest", 0)
        run_command("ingest", 0, key="repetition")
        run_command("ingest", 1)
        run_command("ingest", 5, if_version=4)
        jobs.run_job("cluster", DATASET)
        run_command("drop", dropped_names=("a",), is_purge=True)
        jobs.run_job("rerun", source_job_id=first_job_id)
        jobs.delete_job(rerun_job_id)
        jobs.fetch_status(rerun_job_id)
        run_command("ingest", 8, if_version=6)
        run_command("retire")
        run_command("return")
        run_command("ingest", 2)
        run.audit_cluster([DATASET])
    return directory / HISTORY_NAME


def get_command(record, index):
    return record.get_operations("command")[index]


def get_job(record, index):
    return list(record.jobs.values())[index]


def get_site_version(record, index):
    return get_job(record, index).get_version_record(SITE)


def get_markers_after(record, index):
    start = get_command(record, index).end
    return next(search for search in record.get_operations("search") if search.start > start).result["markers"]


def get_audit_search(record, phase, holder=SITE):
    return record.get_operations("search", phase=phase, holder=holder)[0].result


def edit_intent(record, index, **changes):
    get_command(record, index).arguments["intent"].update(changes)


def add_command(record, index, previous_index, **result):
    """Adds a copy of the command at `index` directly after the one at `previous_index`."""
    command, time = get_command(record, index), get_command(record, previous_index).end
    record.operations.append(replace(command, start=time + 1e-6, end=time + 2e-6, result=command.result | result))


def acknowledge_late_retry(record):
    output = get_command(record, SECOND).result["output"] | {"added_row_count": 0, "removed_row_count": 0}
    get_command(record, LATE_RETRY).result.update(exit_status=0, output=output)


def stage_revision_before_addition(record):
    edit_intent(record, REVISION, if_version=None)
    revision, start = get_command(record, REVISION), get_command(record, ADDITION).start
    revision.start, revision.result["staged_time"] = start - 2e-3, start - 1e-3


def show_old_listing(record):
    entry = {"version": 1, "row_count": 5, "partitions": [{"name": "a", "row_count": 5}]}
    record.get_operations("listing")[0].result["sites"][SITE] = entry


def refuse_second_job(record, code):
    for status in get_job(record, SECOND_JOB).statuses:
        status.result.update(state="refused", error={"code": code, "message": SITE})


def add_rollback(record, target, **arguments):
    arguments |= {"action": "roll_back", "role": "site", "target": target}
    record.operations.append(Operation("fault", arguments, 1, 2**40))


def find_violated_rules(operations):
    return {violation.rule for violation in check_record(Record(operations)).violations}


def test_unedited_history_keeps_every_promise(history_path):
    record = Record(read_operations([history_path]))
    assert check_record(record).violations == []
    assert [attempt.exit_status for attempt in record.attempts[: LAST + 1]] == [0] * 3 + [8] + [0] * 8
    states = [[status.result["state"] for status in job.statuses] for job in record.jobs.values()][:4]
    first_final_states = [next(state for state in job_states if state in FINAL_STATES) for job_states in states]
    assert first_final_states == ["done"] * 3 + ["refused"]


EDITS = [
    ("version_explained", lambda record: get_command(record, ADDITION).result.update(exit_status=8, output={})),
    ("version_row_count", lambda record: get_command(record, COPY).result["output"].update(row_count=10)),
    ("version_order", show_old_listing),
    ("version_order", lambda record: record.get_operations("listing")[0].result["sites"].pop(SITE)),
    ("version_order", lambda record: add_command(record, COPY, REPETITION)),
    ("effect_held", acknowledge_late_retry),
    ("effect_held", lambda record: add_command(record, RETIRE, FIRST, output={})),
    ("counts_printed", lambda record: get_command(record, SECOND).result["output"].update(removed_row_count=0)),
    ("retry_once", lambda record: edit_intent(record, REPETITION, key="second")),
    ("retry_once", lambda record: edit_intent(record, REPETITION, key=None)),
    ("removed_stays", lambda record: edit_intent(record, REPETITION, key=None)),
    ("if_version", lambda record: edit_intent(record, REVISION, if_version=3)),
    ("later_command_stays", stage_revision_before_addition),
    ("purged_stays", lambda record: edit_intent(record, AFTER_PURGE, if_version=None, key="new")),
    ("retired_refuses", lambda record: edit_intent(record, RETURN, action="drop", dropped_names=["a"], is_purge=True)),
    ("justified_refusal", lambda record: edit_intent(record, LATE_RETRY, key="new")),
    ("justified_refusal", lambda record: add_command(record, COPY, COPY, exit_status=8, output={})),
    ("justified_refusal", lambda record: get_command(record, LATE_RETRY).result.update(exit_status=4)),
    ("justified_refusal", lambda record: get_command(record, LATE_RETRY).result.update(exit_status=5)),
    ("justified_refusal", lambda record: get_command(record, LATE_RETRY).result.update(exit_status=9)),
    ("command_ends", lambda record: get_command(record, LATE_RETRY).result.update(has_timed_out=True)),
    ("rows_retained", lambda record: get_markers_after(record, FIRST).clear()),
    ("rows_retained", lambda record: get_markers_after(record, SECOND).remove(make_marker(DATASET, SITE, 0))),
    ("purge_erases", lambda record: get_markers_after(record, PURGE).append(make_marker(DATASET, SITE, 4))),
    (
        "purge_erases",
        lambda record: get_audit_search(record, "idle", REPLICA)["markers"].append(make_marker("0", SITE, 0)),
    ),
    ("no_garbage", lambda record: get_audit_search(record, "collected")["markers"].append(make_marker("0", SITE, 1))),
    ("no_garbage", lambda record: get_audit_search(record, "collected")["files"].append("job.labels")),
    ("holders_listed", lambda record: get_audit_search(record, "collected")["markers"].clear()),
    ("all_sites", lambda record: get_job(record, SECOND_JOB).results[0].result["versions"].clear()),
    ("pinned_version", lambda record: get_site_version(record, SECOND_JOB).update(version=4)),
    ("pinned_version", lambda record: get_site_version(record, SECOND_JOB).update(get_site_version(record, FIRST_JOB))),
    ("job_rows", lambda record: get_job(record, SECOND_JOB).results[0].result["row_counts"].pop()),
    ("result_durable", lambda record: get_job(record, FIRST_JOB).results[-1].result.update(digest="")),
    ("rerun_identical", lambda record: get_job(record, DELETED_RERUN).results[0].result.update(digest="")),
    ("purge_refuses", lambda record: get_job(record, FIRST_JOB).results[0].result.update(finish_unix_ms=2**50)),
    ("purge_lists", lambda record: get_command(record, PURGE).result["output"]["affected_job_ids"].pop()),
    ("deleted", lambda record: get_job(record, DELETED_RERUN).statuses[-1].result.update(status=200, state="done")),
    (
        "deleted",
        lambda record: record.get_operations("list")[0].result["job_ids"].append(list(record.jobs)[DELETED_RERUN]),
    ),
    ("job_durable", lambda record: get_job(record, FIRST_JOB).statuses[-1].result.update(status=404, state=None)),
    ("justified_failure", lambda record: refuse_second_job(record, "deadline_exceeded")),
    ("justified_failure", lambda record: refuse_second_job(record, "internal")),
    ("submit_refused", lambda record: get_job(record, SECOND_JOB).submit.result.update(status=400)),
    ("no_crash", lambda record: record.get_operations("node_exits")[0].result.update({SITE: 1})),
    ("audit_ends", lambda record: [operation.result.clear() for operation in record.get_operations("versions")]),
]


def test_checker_finds_each_edit(history_path):
    """One test, so that parallel workers do not each record the history."""
    missed = []
    for index, (expected_rule, edit_history) in enumerate(EDITS):
        edit_history(record := Record(read_operations([history_path])))
        if expected_rule not in (rules := find_violated_rules(record.operations)):
            missed.append((index, expected_rule, rules))
    assert missed == []


def test_checker_accepts_a_commit_without_a_reply(history_path):
    record = Record(read_operations([history_path]))
    for index in (SECOND, ADDITION, PURGE):
        get_command(record, index).result.update(exit_status=-9, output={})
    verdict = check_record(Record(record.operations))
    assert (verdict.violations, verdict.summary["unacknowledged_version_count"]) == ([], 3)


@pytest.mark.parametrize(("target", "expected_rules"), [(SITE, set()), (REPLICA, {"rows_retained"})])
def test_only_a_rollback_of_that_disk_excuses_missing_rows(history_path, target, expected_rules):
    record = Record(read_operations([history_path]))
    get_markers_after(record, FIRST).clear()
    add_rollback(record, target)
    assert find_violated_rules(record.operations) == expected_rules


@pytest.mark.parametrize(("backup_time", "expected_rules"), [(0, set()), (2**39, {"job_durable"})])
def test_only_a_backup_from_before_its_end_excuses_a_lost_job(history_path, backup_time, expected_rules):
    record = Record(read_operations([history_path]))
    get_job(record, FIRST_JOB).statuses[-1].result.update(status=404, state=None)
    add_rollback(record, JOB_STORE, backup_time=backup_time)
    assert find_violated_rules(record.operations) == expected_rules
