"""Seeded runs of the history checker, and planted defects that it must find."""

import io
import json
import shutil
import time
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest

from history.accuracy import check_accuracy, measure_accuracy
from history.analytics import RowTransform, check_assignment, check_drift
from history.api import ApiClient, Response, wait_until
from history.byte_rules import check_encodings
from history.faults import DiskFaultDriver
from history.ingest_client import IngestClient, try_ingest
from history.job_client import JobClient
from history.labels import Labels
from history.local_cluster import LocalCluster
from history.local_run import RunOptions, record_local_run
from history.model import Job, Model
from history.notifications import read_notifications
from history.operations import HistoryWriter, Operation
from history.rules import check_history
from history.site_audit import audit_site
from history.verdict import check_directory, read_model
from history.workload import Batch, Workload, write_workload

SITES = ["east/a", "east/b", "west/c"]
WORKLOAD = Workload(seed=0, sites=SITES, datasets=["tiny"])
PARAMETERS = {"dataset": "tiny", "k": 4, "epsilon": 0.05, "seed": 0, "excluded_sites": [], "site_timeout_seconds": 60}


@pytest.mark.parametrize(
    "options",
    [
        RunOptions(seed=1, job_count=15, site_count=5),
        RunOptions(seed=2, job_count=15, site_count=5, job_store="postgresql"),
        RunOptions(seed=3, job_count=3, site_count=5, client_count=1),
        RunOptions(seed=4, workload="nights", job_count=15, site_count=5),
        RunOptions(seed=5, workload="nights", job_count=3, site_count=5, client_count=1),
    ],
    ids=["sqlite", "postgresql", "metered", "nights", "metered_nights"],
)
def test_history_under_faults_keeps_every_promise(tmp_path, options):
    record_local_run(options, tmp_path / "run")
    verdict = check_directory(tmp_path / "run")
    assert verdict.violations == []
    assert verdict.summary["reference_job_count"] > 0
    assert verdict.summary["faults"]


def test_overlapping_notifications_of_one_node_keep_their_own_durations(tmp_path):
    def format_line(second, event, call_id):
        counts = f"total_bytes={second} cross_region_bytes=0 is_upper_bound=false site_count=1 call_id={call_id}"
        return json.dumps(
            {"time": f"2027-01-01T00:00:0{second}Z", "message": f"notification of node=a {event}: {counts}"}
        )

    events = [(0, "started", 1), (4, "started", 2), (5, "ended", 1), (6, "ended", 2)]
    (log_path := tmp_path / "log").write_text("\n".join(format_line(*event) for event in events))
    calls = read_notifications(log_path)
    assert [(round(call["end"] - call["start"]), call["bytes"]["total"]) for call in calls] == [(5, 5), (2, 6)]


class Scenario:
    """A loaded cluster without random faults."""

    def __init__(self, directory, cluster, workload):
        self.directory = directory
        self.cluster = cluster
        self.workload = workload
        write_workload(workload, directory / "workload.json")
        self.history = HistoryWriter(directory / "jobs.history")
        self.ingest_clients = [
            IngestClient(workload, cluster.config_path, site, HistoryWriter(directory / f"site-{index}.history"))
            for index, site in enumerate(SITES)
        ]
        for client in self.ingest_clients:
            client.load_datasets()

    def make_job_client(self, api_type=ApiClient, name="client"):
        return JobClient(self.workload, api_type(self.cluster.config_path), name, self.history)

    def find_violated_rules(self, api_type=ApiClient):
        self.make_job_client(api_type).audit_jobs()
        for site in SITES:
            audit_site(self.workload, self.cluster.config_path, site, self.history)
        return {violation.rule for violation in check_directory(self.directory).violations}


@contextmanager
def open_scenario(directory, workload=WORKLOAD, options=()):
    with LocalCluster(directory / "cluster", SITES, ["--threads", 1, *options]) as cluster:
        yield Scenario(directory, cluster, workload)


@pytest.fixture
def scenario(tmp_path):
    with open_scenario(tmp_path) as scenario:
        yield scenario


@pytest.mark.parametrize("action", ["damage_indexes", "damage_rows", "old_disk", "empty_disk"])
def test_job_after_disk_fault_matches_fault_free_run(scenario, action):
    DiskFaultDriver(scenario.cluster, scenario.ingest_clients[0], probability=0).inject_fault(action)
    client = scenario.make_job_client()
    client.finish_job(client.submit_job(PARAMETERS))
    assert scenario.find_violated_rules() == set()
    assert all(job.get_results() for job in read_model(scenario.directory).jobs.values())


@pytest.mark.parametrize(
    ("dataset", "node", "step"),
    [
        ("irregular", "west/c", "sample"),
        ("irregular", "west-relay-0", "coreset"),
        ("irregular", "coordinator-0", "coreset"),
        ("times", "west-relay-0", "refine"),
        ("times", "coordinator-0", "refine"),
    ],
)
def test_encoded_job_with_a_crash_during_a_transfer_matches_fault_free_run(tmp_path, dataset, node, step):
    workload = replace(WORKLOAD, datasets=[dataset])
    # The delay makes each step last many polls.
    with open_scenario(tmp_path, workload, ["--link-mbit", 2, "--link-rtt-ms", 300]) as scenario:
        client, api = scenario.make_job_client(), ApiClient(scenario.cluster.config_path)
        job_id = client.submit_job(PARAMETERS | {"dataset": dataset, "k": 20})

        def has_started_step():
            return step in [item["step"] for item in api.call("GET", f"/v1/jobs/{job_id}").parse_json()["steps"]]

        wait_until(has_started_step, f"step={step}")
        scenario.cluster.restart_node(node)
        client.finish_job(job_id)
        client.audit_jobs()
    verdict = check_directory(tmp_path)
    assert verdict.violations == []
    assert verdict.summary["done_encoded_count"] == 1


@pytest.mark.parametrize(
    ("weight_factor", "center_offset", "estimate_factor", "expected_rules"),
    [(1, 0, 1, set()), (1.06, 0, 1, {"cost_error"}), (1, 0, 1.06, {"cost_error"}), (1, 0.15, 1, {"center_quality"})],
)
def test_checker_finds_inaccurate_result(weight_factor, center_offset, estimate_factor, expected_rules):
    rows, centers = np.array([[-1.0], [1.0], [99.0], [101.0]]), np.array([[0.0], [100.0]])
    job = Job("job", None, PARAMETERS | {"k": 2})
    arrays = (rows, np.full(4, weight_factor), centers + center_offset)
    accuracy = measure_accuracy(job, {"estimated_cost": 4 * estimate_factor}, rows, centers, arrays)
    assert {violation.rule for violation in check_accuracy(job, accuracy)} == expected_rules


@pytest.mark.parametrize(
    ("step", "is_site_link"), [("sample", True), ("seed", True), ("coreset", False), ("seed", False), ("reuse", False)]
)
def test_checker_finds_one_byte_above_the_encodings_limit_in_any_step(step: str, is_site_link: bool) -> None:
    links = [
        {"step": "sample", "is_site_link": True, "upstream_bytes": 2000},
        {"step": "coreset", "is_site_link": False, "upstream_bytes": 1000},
    ]
    report = {"dimension": 10, "reservoir_row_count": 100, "coreset_row_count": 50, "links": links}
    assert list(check_encodings(report | {"reuse": {"size_bytes": 0}})) == []
    links.append({"step": step, "is_site_link": is_site_link, "upstream_bytes": int(step != "reuse")})
    violations = check_encodings(report | {"reuse": {"size_bytes": int(step == "reuse")}})
    assert [violation.rule for violation in violations] == ["encodings"]


@pytest.mark.parametrize(
    ("renewal_reason", "max_bytes"),
    [("60% of the weight is new", 2000), ("the reservoir has 0.70 times the planned rows", 4500)],
)
def test_encodings_limit_allows_a_second_reservoir_only_if_the_job_fetched_it(
    renewal_reason: str, max_bytes: int
) -> None:
    report = {"dimension": 10, "reservoir_row_count": 100, "coreset_row_count": 50, "reuse": {"size_bytes": 0}}
    report["plan"] = {"renewal_reason": renewal_reason}
    for excess_bytes, expected_count in ((0, 0), (2, 1)):
        report["links"] = [{"step": "sample", "is_site_link": True, "upstream_bytes": max_bytes + excess_bytes}]
        assert len(list(check_encodings(report))) == expected_count


def test_site_timeout_continues_across_restarts_of_the_coordinator(scenario):
    scenario.cluster.set_link_state("node", "west/c", "cut")
    job_id = scenario.make_job_client().submit_job(PARAMETERS | {"site_timeout_seconds": 6})
    api = ApiClient(scenario.cluster.config_path)

    def restart_coordinator_of_blocked_job():
        job = api.call("GET", f"/v1/jobs/{job_id}").parse_json()
        if not job["error"] and job["blocking_nodes"]:
            time.sleep(2)
            scenario.cluster.restart_node("coordinator-0")
        return job["error"]

    assert wait_until(restart_coordinator_of_blocked_job, "the refusal")["code"] == "deadline_exceeded"


class FaultyApi(ApiClient):
    """Stands between the client and the coordinator, and rewrites JSON responses and the weights."""

    def edit_document(self, document):
        pass

    def edit_weights(self, weights):
        return weights

    def call(self, method, path, body=None):
        response = super().call(method, path, body)
        if response.status == 200 and path.endswith("coreset_weights.npy"):
            file = io.BytesIO()
            np.save(file, self.edit_weights(np.load(io.BytesIO(response.body))))
            return Response(200, file.getvalue())
        if response.status == 200 and not path.endswith(".npy"):
            document = response.parse_json()
            self.edit_document(document)
            return Response(200, json.dumps(document).encode())
        return response


def make_concealing_api(scenario, should_rescale_weights):
    """Returns an API type whose reports claim the current version list, whatever the job reads."""
    versions = ApiClient(scenario.cluster.config_path).call("GET", "/v1/datasets/tiny").parse_json()["versions"]
    row_count = sum(version["row_count"] for version in versions)

    class ConcealingApi(FaultyApi):
        def edit_document(self, document):
            if "parameters" in document:
                document["parameters"]["excluded_sites"] = []
            if "versions" in document:
                sizes = [size * row_count / document["point_count"] for size in document["cluster_sizes"]]
                document.update(versions=versions, point_count=row_count, cluster_sizes=sizes)

        def edit_weights(self, weights):
            return weights * (row_count / weights.sum()) if should_rescale_weights else weights

    return ConcealingApi


@pytest.mark.parametrize(
    ("should_rescale_weights", "expected_rules"),
    [(False, {"weight_sum", "fault_free_identical"}), (True, {"fault_free_identical"})],
)
def test_checker_finds_double_count(scenario, should_rescale_weights, expected_rules):
    api_type = make_concealing_api(scenario, should_rescale_weights)
    batch = Batch(**read_model(scenario.directory).get_operations("ingest")[0].arguments["batch"])
    retry = try_ingest(WORKLOAD, scenario.cluster.config_path, batch, "--dataset", "tiny", "--key", "another-key")
    assert retry["output"]["row_count"] == 2 * batch.row_count
    client = scenario.make_job_client(api_type)
    client.finish_job(client.submit_job(PARAMETERS))
    assert scenario.find_violated_rules(api_type) == expected_rules


@pytest.mark.parametrize(
    ("should_forge_report", "expected_rule"), [(False, "all_sites"), (True, "fault_free_identical")]
)
def test_checker_finds_dropped_site(scenario, should_forge_report, expected_rule):
    class DroppingApi(make_concealing_api(scenario, should_rescale_weights=True) if should_forge_report else ApiClient):
        def call(self, method, path, body=None):
            return super().call(method, path, body and body | {"excluded_sites": [SITES[1]]})

    client = scenario.make_job_client(DroppingApi)
    client.finish_job(client.submit_job(PARAMETERS))
    assert expected_rule in scenario.find_violated_rules(DroppingApi)


def test_checker_finds_done_before_the_result_exists(scenario):
    class EarlyDoneApi(FaultyApi):
        def edit_document(self, document):
            if document.get("state") == "pinning":
                document["state"] = "done"

    scenario.cluster.set_link_state("region", "west", "stalled")
    client = scenario.make_job_client(EarlyDoneApi)
    client.finish_job(client.submit_job(PARAMETERS))
    scenario.cluster.set_link_state("region", "west", "up")
    assert "done_has_result" in scenario.find_violated_rules()


def test_checker_finds_done_that_was_not_durable(scenario):
    cluster = scenario.cluster
    cluster.stop()
    shutil.copytree(cluster.directory, scenario.directory / "snapshot")
    cluster.start()
    client = scenario.make_job_client()
    client.finish_job(client.submit_job(PARAMETERS))
    cluster.stop()
    shutil.rmtree(cluster.directory)
    (scenario.directory / "snapshot").rename(cluster.directory)
    cluster.start()
    assert scenario.find_violated_rules() == {"job_durable", "done_retained"}


@pytest.fixture(scope="module")
def valid_history_directory(tmp_path_factory):
    with open_scenario(tmp_path_factory.mktemp("history")) as scenario:
        client = scenario.make_job_client()
        client.run_metered_job(scenario.cluster.get_status)
        job_id = client.submit_job(PARAMETERS, should_repeat=True)
        client.finish_job(job_id)
        client.finish_job(client.submit_job(PARAMETERS | {"warm_start_job_id": job_id}))
        scenario.ingest_clients[0].ingest_new_batch("tiny", is_replace=False)
        warm_job_id = client.submit_job(PARAMETERS | {"warm_start_job_id": job_id})
        client.finish_job(warm_job_id)
        dependent_job_id = client.submit_derived_job("assign", warm_job_id, {"site_timeout_seconds": 60})
        client.delete_job(warm_job_id)
        client.finish_job(dependent_job_id)
        client.finish_job(client.submit_derived_job("recluster", job_id, {"k": 2, "seed": 1}))
        client.finish_job(client.submit_derived_job("assign", job_id, {"site_timeout_seconds": 60}))
        client.finish_job(client.submit_job({}, original_job_id=job_id))
        assert scenario.find_violated_rules() == set()
    return scenario.directory


def move_last_ingest_before_jobs(model):
    last_ingest = model.get_operations("ingest")[-1]
    last_ingest.start = last_ingest.end = model.get_operations("submit")[0].start - 1e-3


def move_ingests_after_jobs(model):
    for ingest in model.get_operations("ingest"):
        ingest.start = ingest.end = model.operations[-1].end


def repeat_last_ingest(model):
    ingest = model.get_operations("ingest")[-1]
    model.operations.append(
        replace(ingest, result=ingest.result | {"output": ingest.result["output"] | {"version": 3}})
    )


def get_last_result(model, kind):
    return model.get_operations(kind)[-1].result


def miscount_metered_bytes(model, key, excess_bytes, is_read_late=False):
    """Makes the report exceed the emulator's count by `excess_bytes`."""
    meter = model.get_operations("meter")[-1]
    report = model.jobs[meter.result["job_id"]].get_results()[0]["report"]
    meter.end = report["finish_unix_ms"] / 1000 + (10 if is_read_late else 0)
    meter.result["log_bytes"] = dict.fromkeys(report["bytes"], 0)
    meter.result["bytes"] = report["bytes"] | {key: report["bytes"][key] - excess_bytes}


def miscount_beside_notification(model, excess_bytes, size_bytes=500, site_count=1):
    """Adds a notification of `size_bytes` during the metered job."""
    miscount_metered_bytes(model, "total", excess_bytes - size_bytes)
    end = model.get_operations("meter")[-1].end - 0.001
    sizes = {"total": size_bytes, "cross_region": 0}
    call = {"start": end - 0.001, "end": end, "bytes": sizes, "is_upper_bound": False, "site_count": site_count}
    model.operations.append(Operation("notifications", {}, end, end, {"calls": [call]}))


def change_warm_centers(model):
    job = next(job for job in model.jobs.values() if job.parameters.get("warm_start_job_id"))
    for result in job.get_results():
        result["digests"]["centers.npy"] = ""


def swap_last_sequences(model):
    first, second = (job.submit.result["body"] for job in list(model.jobs.values())[-2:])
    first["sequence"], second["sequence"] = second["sequence"], first["sequence"]


def reuse_key_of_done_job(model: Model) -> None:
    first, second = (job.submit.arguments["body"] for job in list(model.jobs.values())[-2:])
    second["idempotency_key"] = first["idempotency_key"]


def overlap_all_jobs(model):
    for status in model.get_operations("status"):
        status.result["body"].update(start_unix_ms=1, finish_unix_ms=2)


def refuse_last_job(model):
    job = list(model.jobs.values())[-1]
    model.operations = [operation for operation in model.operations if operation not in job.fetches]
    for status in job.observations:
        status.result["body"].update(state="refused", error={"code": "deadline_exceeded", "message": SITES[0]})


@pytest.mark.parametrize(
    ("edit_history", "expected_rule"),
    [
        (move_last_ingest_before_jobs, "pinned_version"),
        (move_ingests_after_jobs, "pinned_version"),
        (repeat_last_ingest, "ingest_once"),
        (refuse_last_job, "justified_failure"),
        (lambda model: get_last_result(model, "conflicting_submit").update(status=200), "submit_once"),
        (lambda model: get_last_result(model, "status")["body"].update(state="running"), "state_order"),
        (lambda model: get_last_result(model, "status")["body"]["bytes"].update(total=2**40), "byte_budget"),
        (lambda model: get_last_result(model, "meter")["bytes"].update(total=2**40), "byte_count"),
        (lambda model: miscount_metered_bytes(model, "total", -1), "byte_count"),
        (lambda model: miscount_metered_bytes(model, "total", 1), "byte_count"),
        (lambda model: miscount_metered_bytes(model, "cross_region", -2049, is_read_late=True), "byte_count"),
        (lambda model: miscount_beside_notification(model, -1), "byte_count"),
        (lambda model: miscount_beside_notification(model, 1), "byte_count"),
        (lambda model: miscount_beside_notification(model, 0, size_bytes=4097), "byte_count"),
        (lambda model: miscount_beside_notification(model, 0, size_bytes=8193, site_count=3), "byte_count"),
        (change_warm_centers, "unchanged_centers"),
        (reuse_key_of_done_job, "submit_once"),
        (swap_last_sequences, "job_order"),
        (overlap_all_jobs, "job_limit"),
        (lambda model: get_last_result(model, "request_after_delete").update(status=200), "deleted"),
        (lambda model: get_last_result(model, "inventory").update(pin_count=100), "released"),
        (lambda model: get_last_result(model, "inventory").update(label_file_count=1), "done_retained"),
        (
            lambda model: list(model.jobs.values())[-1].get_results()[0]["report"].update(zero_vector_count=1),
            "zero_vectors",
        ),
        (lambda model: get_last_result(model, "fetch").update(digests={}), "result_durable"),
        (lambda model: list(model.jobs.values())[-1].get_results()[0].update(digests={}), "rerun_identical"),
        (lambda model: get_last_result(model, "export").pop("digest"), "labels_durable"),
        (
            lambda model: list(model.jobs.values())[-2].get_results()[0]["report"].update(versions=[]),
            "source_inherited",
        ),
    ],
)
def test_checker_finds_edited_history(valid_history_directory, edit_history, expected_rule):
    model = read_model(valid_history_directory)
    edit_history(model)
    assert expected_rule in {violation.rule for violation in check_history(Model(WORKLOAD, model.operations))}


@pytest.mark.parametrize(
    ("labels", "distances", "report", "expected_rules"),
    [
        ([0, 0, 1], [0, 1, 2], {}, set()),
        ([0, 1, 0], [0, 1, 2], {}, {"labels_exact"}),
        ([0, 0, 1], [0, 1, 4], {}, {"labels_exact"}),
        ([0, 0, 1], [0, 1, 2], {"cluster_sizes": [1, 2]}, {"assign_totals"}),
        ([0, 0, 1], [0, 1, 2], {"exact_cost": 5.001}, {"assign_totals"}),
    ],
)
def test_checker_finds_wrong_assignment(labels, distances, report, expected_rules):
    report = {"cluster_sizes": [2, 1], "exact_cost": 5} | report
    rows, centers = np.array([[0.0], [1.0], [8.0]]), np.array([[0.0], [10.0]])
    exported = Labels(np.arange(3), np.array(labels), np.array(distances))
    violations = check_assignment(RowTransform.fit(rows, {}), report, rows, np.arange(3), centers, exported)
    assert {violation.rule for violation in violations} == expected_rules


@pytest.mark.parametrize(
    ("centers", "distances", "relocated_ids", "expected_rules"),
    [([1, 10], [1, 0], [], set()), ([1, 10], [2, 0], [], {"drift"}), ([10, 1], [10, 9], [0, 1], {"stable_ids"})],
)
def test_checker_finds_wrong_warm_start(centers, distances, relocated_ids, expected_rules):
    drift = {"distances": distances, "relocated_ids": relocated_ids, "previous_cluster_sizes": [2, 1]}
    centers, earlier_centers = np.array(centers, dtype=float)[:, None], np.array([[0.0], [10.0]])
    violations = check_drift(
        RowTransform.fit(centers, {}), {"drift": drift}, centers, centers, {"cluster_sizes": [2, 1]}, earlier_centers
    )
    assert {violation.rule for violation in violations} == expected_rules
