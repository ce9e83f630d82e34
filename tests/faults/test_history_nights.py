"""Planted defects that the history checker's rules for partitions, purges and replicas must find."""

from dataclasses import replace

import pytest

from history.api import ApiClient
from history.local_cluster import LocalCluster
from history.model import Model
from history.night_client import NightClient
from history.operations import HistoryWriter, Operation
from history.partition_client import PartitionClient
from history.partitions import make_partition
from history.reference import Measurements, check_against_reference
from history.rules import check_history
from history.site_audit import audit_site, erase_affected_jobs
from history.verdict import check_directory, read_model
from history.workload import DAILY_DATASET, Workload, write_workload

SITES = SITE, HOLDER, REMOTE_SITE = ["east/a", "east/b", "west/c"]
WORKLOAD = Workload(seed=0, sites=SITES, datasets=[DAILY_DATASET], replicas={SITE: HOLDER})
TIMEOUT = {"site_timeout_seconds": 60}
PARAMETERS = {"dataset": DAILY_DATASET, "k": 24, "epsilon": 0.05, "seed": 0, "excluded_sites": [], **TIMEOUT}
PURGED_BATCH = make_partition(WORKLOAD, SITE, day=0)
# Indexes of the history's jobs.
FIRST_NIGHT, LABELS, SECOND_NIGHT, REFUSED_RERUN, REPLICA_NIGHT = range(5)


@pytest.fixture(scope="module")
def history_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("nights")
    write_workload(WORKLOAD, directory / "workload.json")
    history = HistoryWriter(directory / "jobs.history")
    with LocalCluster(directory / "cluster", SITES, ["--threads", 2]) as cluster:
        nodes = {
            site: PartitionClient(WORKLOAD, cluster.config_path, site, HistoryWriter(directory / f"{index}.history"))
            for index, site in enumerate(SITES)
        }
        client = NightClient(WORKLOAD, ApiClient(cluster.config_path), "client", history)

        def run_night(**parameters):
            client.finish_job(job_id := client.submit_job(PARAMETERS | client.select_window() | parameters))
            return job_id

        for node in nodes.values():
            node.load_datasets()
        nodes[HOLDER].copy_partitions()
        first_job_id = run_night()
        client.finish_job(client.submit_derived_job("assign", first_job_id, TIMEOUT))
        for site, node in nodes.items():
            node.change_partition(make_partition(WORKLOAD, site, day=4))
        nodes[HOLDER].copy_partitions()
        run_night()
        nodes[SITE].change_partition(PURGED_BATCH, is_drop=True, is_purge=True)
        client.finish_job(client.submit_job({}, original_job_id=first_job_id))
        cluster.set_link_state("node", SITE, "cut")
        run_night(warm_start_job_id=first_job_id)
        cluster.set_link_state("node", SITE, "up")
        client.audit_jobs()
        for site in SITES:
            audit_site(WORKLOAD, cluster.config_path, site, history)
        erase_affected_jobs(cluster.config_path, directory, history)
    return directory


def test_unedited_history_keeps_every_promise(history_directory):
    verdict = check_directory(history_directory)
    assert verdict.violations == []
    assert verdict.summary["outcomes"] == {"done": 4, "refused (not_found)": 1}
    assert verdict.summary["done_with_cached_rows_count"] == 2
    assert verdict.summary["done_with_purged_samples_count"] == 2
    assert verdict.summary["done_with_replica_count"] >= 1


def test_checker_decodes_purged_rows_in_a_job_that_remains(history_directory, tmp_path):
    model = read_model(history_directory)
    model.get_operations("erase")[0].result["job_ids"].remove(get_job(model, LABELS).job_id)
    violations = check_against_reference(model, tmp_path / "cluster", Measurements())
    assert [violation.rule for violation in violations] == ["purge_complete"]


def get_job(model, index):
    return list(model.jobs.values())[index]


def get_report(model, index):
    return get_job(model, index).get_results()[0]["report"]


def get_audit_search(model, holder):
    return [search for search in model.get_operations("search") if search.arguments["holder"] == holder][-1].result


def keep_purged_marker(search):
    search["markers"].append(WORKLOAD.make_marker(PURGED_BATCH))


def export_purged_labels(model):
    export = next(export for export in model.get_operations("export") if export.arguments["site"] == SITE)
    export.result["digest"] = ""


def remove_operations(model, should_remove):
    model.operations = [operation for operation in model.operations if not should_remove(operation)]


def replace_partition_before_last_job(model):
    change, time = model.get_operations("change")[-1], get_job(model, REPLICA_NIGHT).submit.start - 1e-3
    batch = vars(make_partition(WORKLOAD, SITE, day=2, revision=1))
    arguments = {"batch": batch, "holder": SITE, "is_drop": False, "is_purge": False}
    model.operations.append(replace(change, arguments=arguments, start=time, end=time))


def refuse_last_job(model, code, message, damaged_holders=()):
    job = get_job(model, REPLICA_NIGHT)
    remove_operations(model, lambda operation: operation in job.fetches)
    for status in job.observations:
        status.end += TIMEOUT["site_timeout_seconds"]
        error = {"code": code, "message": message}
        status.result["body"].update(state="refused", error=error, finish_unix_ms=1000 * status.end)
    for holder in damaged_holders:
        arguments = {"action": "damage_rows", "role": "site", "target": holder}
        model.operations.append(Operation("fault", arguments, job.submit.start, job.submit.end))


@pytest.mark.parametrize(
    ("edit_history", "expected_rule"),
    [
        (lambda model: model.purges[0].affected_job_ids.pop(), "purge_lists"),
        (lambda model: model.purges[0].affected_job_ids.append(get_job(model, SECOND_NIGHT).job_id), "purge_lists"),
        (lambda model: get_report(model, FIRST_NIGHT).update(finish_unix_ms=2**50), "purge_refuses"),
        (lambda model: keep_purged_marker(model.get_operations("search")[0].result), "purge_erases"),
        (lambda model: keep_purged_marker(get_audit_search(model, HOLDER)), "purge_erases"),
        (export_purged_labels, "purge_erases"),
        (lambda model: model.get_operations("export")[-1].result.pop("digest"), "labels_follow"),
        (lambda model: model.get_operations("export")[-1].result["output"].update(is_recomputed=1), "labels_durable"),
        (lambda model: get_audit_search(model, SITE)["catalog"][SITE].pop(), "catalog_durable"),
        (lambda model: get_audit_search(model, HOLDER)["markers"].clear(), "catalog_holders"),
        (lambda model: get_audit_search(model, HOLDER)["registered_markers"].clear(), "catalog_holders"),
        (lambda model: remove_operations(model, lambda operation: operation.kind == "copy"), "serving_holders"),
        (lambda model: model.get_operations("copy")[0].result.update(exit_status=8), "ingest_refused"),
        (lambda model: get_report(model, SECOND_NIGHT)["versions"][0]["partitions"].pop(), "complete_range"),
        (lambda model: get_report(model, SECOND_NIGHT)["versions"][0].update(row_count=1), "known_version"),
        (replace_partition_before_last_job, "pinned_version"),
        (lambda model: get_report(model, REPLICA_NIGHT).update(start_job_id="other"), "start_job"),
        (lambda model: remove_operations(model, lambda change: change.arguments.get("is_purge")), "justified_failure"),
    ],
)
def test_checker_finds_edited_history(history_directory, edit_history, expected_rule):
    edit_history(model := read_model(history_directory))
    assert expected_rule in {violation.rule for violation in check_history(Model(WORKLOAD, model.operations))}


@pytest.mark.parametrize(
    ("code", "message", "damaged_holders", "is_justified"),
    [
        ("not_found", f"partition=day-0000 in version=4 of site={SITE} was purged", [], False),
        ("deadline_exceeded", f"blocked the job: {SITE} lacks partition=day-0004", [], False),
        ("deadline_exceeded", f"blocked by: {SITE} (unreachable)", [], False),
        ("data_loss", f"site={SITE}: damaged rows", [SITE], False),
        ("data_loss", f"site={SITE}: damaged rows", [SITE, HOLDER], True),
    ],
)
def test_checker_accepts_a_refusal_only_with_its_cause(history_directory, code, message, damaged_holders, is_justified):
    refuse_last_job(model := read_model(history_directory), code, message, damaged_holders)
    rules = {violation.rule for violation in check_history(Model(WORKLOAD, model.operations))}
    assert ("justified_failure" not in rules) == is_justified
