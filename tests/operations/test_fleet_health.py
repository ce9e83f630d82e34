"""Node health in every interface, and the shipped alert rules under Prometheus's own evaluator."""

import json
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from deployment import Deployment
from interface_support import REPOSITORY, run_job
from log_cluster import SqliteStore

import coreset
from harness.product import run_command
from polling import wait_until

DAY_SECONDS = 86400


@pytest.fixture
def deployment(tmp_path: Path, rows: np.ndarray) -> Iterator[Deployment]:
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        yield deployment


def run_promtool(*arguments: object, text: str = "") -> None:
    if shutil.which("promtool") is None:
        pytest.skip("Prometheus's promtool is not on PATH")
    subprocess.run(["promtool", *map(str, arguments)], input=text, text=True, check=True)


def scrape_metrics(deployment: Deployment) -> dict[str, float]:
    status, text = deployment.send_request("/metrics", "read_token")
    assert status == 200
    run_promtool("check", "metrics", text=text)
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return {series: float(value) for series, value in samples}


def check_alerts(
    path: Path, before: dict[str, float], after: dict[str, float], expected_alerts: list[str], age_days: int = 0
) -> None:
    """Evaluates the rules once the samples `after` have followed those `before` for 65 minutes.

    Each alert that fired in that time must be expected, and fire once. promtool's clock starts at 0, so timestamps are
    shifted as if the scrapes were `age_days` old.
    """

    now = time.time()

    def format_value(samples: dict[str, float], series: str, count: int) -> str:
        offset = now + age_days * DAY_SECONDS if "timestamp_seconds" in series else 0
        return f"{samples[series] - offset}+0x{count}" if series in samples else "stale"

    test = {
        "interval": "1m",
        "input_series": [
            {"series": series, "values": f"{format_value(before, series, 4)} {format_value(after, series, 70)}"}
            for series in before | after
        ],
        "promql_expr_test": [
            {
                "expr": 'count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[2h]))',
                "eval_time": "70m",
                "exp_samples": [{"labels": f'{{alertname="Coreset{name}"}}', "value": 1} for name in expected_alerts],
            }
        ],
    }
    path.write_text(json.dumps({"rule_files": [str(REPOSITORY / "packaging/prometheus/alerts.yml")], "tests": [test]}))
    run_promtool("test", "rules", path)


def test_alert_fires_until_the_jobs_that_a_restore_has_lost_are_deleted(deployment: Deployment, tmp_path: Path) -> None:
    store = SqliteStore(deployment.directory / "jobs.sqlite")
    client = deployment.create_client()
    store.back_up(tmp_path / "backup")
    job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
    deployment.stop_node("main")
    store.restore(tmp_path / "backup")
    deployment.restart_nodes("main")
    assert client.get_job(job_id)["state"] == "failed"
    samples = {series: scrape_metrics(deployment)[series] for series in ("coreset_is_leader", "coreset_lost_jobs")}
    assert samples["coreset_lost_jobs"] == 1
    # A new coordinator has no earlier sample from which a counter could increase.
    check_alerts(tmp_path / "test.json", samples, samples, ["JobsLost"])
    client.delete_job(job_id)
    assert scrape_metrics(deployment)["coreset_lost_jobs"] == 0


def test_dead_paused_and_misconfigured_nodes_are_named_without_a_job(deployment: Deployment) -> None:
    client = deployment.create_client()
    before = {node["name"]: node for node in client.list_nodes()}
    assert [(name, node["is_up"]) for name, node in before.items()] == [
        (name, True) for name in ("main", "relay", "a", "b")
    ]
    assert before["a"]["certificate_expiry_unix_ms"] / 1000 - time.time() > 700 * DAY_SECONDS

    deployment.stop_node("a")
    deployment.processes["b"].send_signal(signal.SIGSTOP)
    deployment.write_config("abc")
    deployment.restart_nodes("relay")
    wait_until(lambda: not client.list_nodes()[-1]["is_up"])
    nodes = {node["name"]: node for node in client.list_nodes()}
    assert [name for name, node in nodes.items() if node["has_other_configuration"]] == ["relay"]
    assert nodes["a"]["last_success_unix_ms"] == before["a"]["last_success_unix_ms"]
    lines = run_command("nodes", config=deployment.config_path).splitlines()
    assert "other nodes" in lines[2]
    assert "down: cannot reach site a" in lines[3]
    assert "down: no answer" in lines[4]


def test_a_holder_without_the_api_token_stands_in_for_a_dead_site_and_its_missing_copies_raise_an_alert(
    deployment: Deployment, rows: np.ndarray, tmp_path: Path
) -> None:
    deployment.node_keys["b"] = f', input_roots = ["{tmp_path}/{{site}}"], output_roots = ["{tmp_path}/{{site}}"]'
    deployment.write_config("ab")
    deployment.copy_files("b")
    client = deployment.create_client()
    labels = client.wait_for_job(client.assign_labels(run_job(client)["job_id"])["job_id"])
    run_command("dataset", "set", config=deployment.config_path, copy_count=2, wait_seconds=100)
    healthy = scrape_metrics(deployment)
    assert healthy['coreset_dataset_missing_copies{dataset="default"}'] == 0
    with pytest.raises(coreset.PermissionDeniedError):
        deployment.ingest_rows("b", rows[:1] + 1, replica_of="a")

    deployment.stop_node("a")
    (tmp_path / "a").mkdir()
    np.save(tmp_path / "a/rows.npy", rows[:7] + 1)
    options = {"sites": ["a"], "site_timeout_seconds": 1}
    export = client.export_labels(labels["job_id"], f"{tmp_path}/{{site}}/labels.parquet", **options)
    assert client.wait_for_operation(export["operation_id"])["label_count"] == 100
    ingest = client.ingest_files(f"{tmp_path}/{{site}}/rows.npy", **options)
    assert client.wait_for_operation(ingest["operation_id"])["added_row_count"] == 7
    client.set_copies(dead_node_seconds=20)
    wait_until(lambda: client.get_copies()["missing_copy_count"] == 3)
    check_alerts(tmp_path / "rule_test.yml", healthy, scrape_metrics(deployment), ["NodeDown", "CopiesMissing"])


def test_alerts_fire_on_the_metrics_of_real_faults(deployment: Deployment, rows: np.ndarray, tmp_path: Path) -> None:
    path = tmp_path / "rule_test.yml"
    client = deployment.create_client()
    job = run_job(client)
    deployment.ingest_rows("a", rows, dataset='quote" and \\', partition="1")
    healthy = scrape_metrics(deployment)
    assert healthy['coreset_site_partitions{dataset="quote\\" and \\\\",site="a"}'] == 1
    assert healthy['coreset_site_partitions{dataset="quote\\" and \\\\",site="b"}'] == 0
    assert healthy['coreset_dataset_last_success_timestamp_seconds{dataset="default"}'] == job["finish_unix_ms"] // 1000
    check_alerts(path, healthy, healthy, [], age_days=690)
    check_alerts(path, healthy, healthy, ["CertificateExpiresSoon"], age_days=710)
    check_alerts(path, healthy, {'up{job="coreset"}': 0}, ["NoLeader", "CoordinatorDown"])
    check_alerts(path, healthy, healthy | {"coreset_job_store_up": 0}, ["JobStoreDown"])

    deployment.stop_node("a")
    with pytest.raises(coreset.CoresetError):
        run_job(client, site_timeout_seconds=2)
    deployment.ingest_rows("b", rows[:1])
    job_id = client.submit_job(4)["job_id"]
    wait_until(lambda: client.get_job(job_id)["blocking_nodes"])
    expected_alerts = ["NodeDown", "JobFailed", "JobBlocked"]
    check_alerts(path, healthy, scrape_metrics(deployment), expected_alerts)

    # A region without a relay raises one alert, not one per site.
    deployment.stop_node("relay")
    wait_until(lambda: not client.list_nodes()[1]["is_up"] and client.get_job(job_id)["blocking_nodes"])
    expected_alerts += ["DatasetNotClustered", "CatalogCannotCommit", "CatalogReplicaBehind"]
    check_alerts(path, healthy, scrape_metrics(deployment), expected_alerts, age_days=2)
