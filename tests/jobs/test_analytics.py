# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""assign, warm start, recluster, standardization and cosine distance against NumPy, on real processes."""

import json
import os
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from command_cluster import (
    SITES,
    cluster,  # noqa: F401 (a fixture)
    export_labels,
    fetch_job,
    replace_rows,
    submit_job,
    write_sites,
)
from mixture_rows import DIMENSION, K, make_means, make_rows
from numpy_reference import check_coreset, check_labels, compute_cost, compute_squared_distances, normalize, standardize

from harness.product import CommandError, run_command, run_job
from polling import wait_until


def kill_node(cluster, is_target):
    nodes = json.loads(run_command("cluster", "status", directory=cluster.directory, json=True))["nodes"]
    for node in filter(is_target, nodes):
        os.kill(node["process_id"], signal.SIGKILL)


def count_bytes(report, step, is_site_link):
    links = [link for link in report["links"] if link["step"] == step and link["is_site_link"] == is_site_link]
    return sum(link["downstream_bytes"] + link["upstream_bytes"] for link in links)


@pytest.fixture
def rows():
    return make_rows(make_means(0), 60_000, 0)


@pytest.fixture
def input_directory(tmp_path, rows):
    return write_sites(tmp_path / "input", rows)


@pytest.mark.parametrize("scale", [1, 2.0**80, 2.0**-90])
def test_run_writes_exact_labels_at_any_scale(tmp_path, rows, scale):
    rows = rows * np.float32(scale)
    (write_sites(tmp_path / "input", rows) / "west" / "empty").mkdir()
    output = run_job(tmp_path / "input", tmp_path / "output", k=K, assign=True)
    table = pq.read_table(tmp_path / "output" / "labels.parquet")
    check_labels(table, output.report["assignment"], rows, output.centers)
    row_counts = (6_000, 24_000, 30_000)
    assert table["site"].to_pylist() == np.repeat(SITES, row_counts).tolist()
    np.testing.assert_array_equal(table["id"], np.concatenate([np.arange(count) for count in row_counts]))


@pytest.mark.parametrize("ids", [list(range(2**62, 2**62 + 900)), [f"=é,{index:03}" for index in range(900)]])
def test_labels_carry_the_id_column(tmp_path, rows, ids):
    for index, site in enumerate(SITES):
        (tmp_path / "input" / site).mkdir(parents=True)
        part = slice(300 * index, 300 * (index + 1))
        pq.write_table(pa.table({"key": ids[part], "x": list(rows[part])}), tmp_path / "input" / site / "rows.parquet")
    output = run_job(tmp_path / "input", tmp_path / "output", k=K, assign=True, id_column="key")
    table = pq.read_table(tmp_path / "output" / "labels.parquet")
    assert table["id"].to_pylist() == ids
    check_labels(table, output.report["assignment"], rows[:900], output.centers)


def test_sites_with_other_feature_columns_are_refused(cluster, tmp_path):
    for site, header in zip(SITES, ("age,income", "age,income", "income,age"), strict=True):
        (tmp_path / "csv" / site).mkdir(parents=True)
        (tmp_path / "csv" / site / "rows.csv").write_text(f"{header}\n1,2\n3,4\n")
    with pytest.raises(CommandError, match="west/c"):
        run_job(tmp_path / "csv", tmp_path / "output", k=2)
    cluster.run_command("ingest", tmp_path / "csv" / SITES[0] / "rows.csv", site=SITES[0], dataset="named")
    cluster.expect_failure(
        8,
        'west/c.*"income", "age".*east/a',
        "ingest",
        tmp_path / "csv" / SITES[2] / "rows.csv",
        site=SITES[2],
        dataset="named",
    )


def test_assign_labels_the_pinned_version_and_sends_centers_once(cluster, tmp_path):
    k, dimension = 300, 512
    rows = make_rows(make_means(0, k, dimension), 1_200, 0)
    write_sites(tmp_path / "wide", rows)
    for site in SITES:
        cluster.run_command("ingest", tmp_path / "wide" / site / "rows.npy", site=site, dataset="wide")
    job_id = submit_job(cluster, k=k, dataset="wide")
    expected_budget = cluster.run_json("estimate", k=k, dataset="wide")["assign_budget"]
    np.save(tmp_path / "later.npy", rows[:5])
    cluster.run_command("ingest", tmp_path / "later.npy", site=SITES[0], dataset="wide", replace=True)

    report = cluster.run_json("assign", job_id)
    centers = fetch_job(cluster, job_id).centers
    check_labels(export_labels(cluster, report["job_id"]), report, rows, centers)
    center_bytes = centers.astype(np.float32).nbytes
    assert center_bytes < report["bytes"]["cross_region"] < 1.05 * center_bytes
    assert count_bytes(report, "assign", is_site_link=True) < 1.05 * len(SITES) * center_bytes
    assert report["budget"] == expected_budget
    np.testing.assert_array_equal(fetch_job(cluster, report["job_id"]).centers, centers)
    assert "identical result" in cluster.run_command("rerun", report["job_id"], wait=True)
    cluster.expect_failure(2, "expected assign", "export-labels", job_id, site=SITES[0], output=tmp_path / "a.parquet")


def test_cancelled_assign_leaves_no_labels(cluster, tmp_path):
    job_id = submit_job(cluster)
    # The relay repeats the step until the site's label directory can be created.
    site_directory = next(path.parent for path in cluster.directory.rglob("epoch1-*") if "west" in str(path))
    (site_directory / "labels").write_text("")
    assign_id = cluster.run_json("assign", job_id, no_wait=True)["job_id"]
    wait_until(lambda: len(list(cluster.directory.rglob("*.labels"))) == 2)
    cluster.expect_failure(8, "running", "export-labels", assign_id, site=SITES[0], output=tmp_path / "a.parquet")
    cluster.run_command("cancel", assign_id)
    wait_until(lambda: not list(cluster.directory.rglob("*.labels")))


@pytest.mark.parametrize("cluster", [{"link_rtt_ms": 150}], indirect=True)
@pytest.mark.parametrize("role", ["site", "relay", "coordinator"])
def test_restarts_change_no_result(cluster, rows, tmp_path, role):
    rows[::7] = 0
    replace_rows(cluster, tmp_path / "zeros", rows)
    options = {"metric": "cosine", "skip_zero_vectors": True} if role == "relay" else {"standardize": True}
    job_id = submit_job(cluster, warm_start=submit_job(cluster, **options), **options)
    expected = cluster.run_json("assign", job_id)
    expected_labels = export_labels(cluster, expected["job_id"])

    # A rerun fails unless its digest is the original's.
    for original_id, step in ((job_id, "sample"), (expected["job_id"], "assign")):
        rerun_id = cluster.run_json("rerun", original_id)["job_id"]
        wait_until(lambda: step in [entry["step"] for entry in cluster.run_json("status", rerun_id)["steps"]])  # noqa: B023
        kill_node(cluster, lambda node: node["role"] == role)
        rerun = cluster.run_json("status", rerun_id, wait=True)
        assert rerun["rerun"]["is_identical"]
        assert rerun["bytes"]["total"] <= rerun["budget"]["total"]
    assert export_labels(cluster, rerun_id)["label"] == expected_labels["label"]


def test_standardized_job_clusters_scaled_features(tmp_path):
    rows = make_rows(make_means(0), 200_000, 0) * np.logspace(-20, 20, DIMENSION, dtype=np.float32)
    rows[:, 0] = 0.1
    rows[:, 1] = 1.7e9 + 128 * np.arange(len(rows)) // 1000
    output = run_job(write_sites(tmp_path / "input", rows), tmp_path / "output", k=K, standardize=True, assign=True)
    exact_rows = rows.astype(np.float64)
    np.testing.assert_allclose(output.report["feature_mean"], exact_rows.mean(axis=0), rtol=1e-10)
    np.testing.assert_allclose(output.report["feature_scale"], [1, *exact_rows.std(axis=0)[1:]], rtol=1e-9)
    assert output.report["feature_mean"][0] == rows[0, 0]
    expected_rows = standardize(rows)
    check_coreset(output, expected_rows)
    table = pq.read_table(tmp_path / "output" / "labels.parquet")
    check_labels(table, output.report["assignment"], expected_rows, output.centers)
    plain = run_job(write_sites(tmp_path / "scaled", expected_rows.astype(np.float32)), tmp_path / "plain", k=K)
    assert compute_cost(expected_rows, output.centers) < 1.005 * compute_cost(expected_rows, plain.centers)


@pytest.mark.parametrize("is_standardized", [None, True])
def test_cosine_job_ignores_lengths(tmp_path, is_standardized):
    rows = make_rows(make_means(0), 200_000, 0)
    exponent_limit = 1 if is_standardized else 30
    rows *= 10 ** np.random.default_rng(1).uniform(-exponent_limit, exponent_limit, (len(rows), 1)).astype(np.float32)
    options = {"k": K, "metric": "cosine", "standardize": is_standardized, "assign": True}
    output = run_job(write_sites(tmp_path / "input", rows), tmp_path / "output", **options)
    unit_rows = normalize(standardize(rows) if is_standardized else rows)
    np.testing.assert_allclose(np.linalg.norm(output.centers, axis=1), 1, rtol=1e-6)
    check_coreset(output, unit_rows)
    table = pq.read_table(tmp_path / "output" / "labels.parquet")
    check_labels(table, output.report["assignment"], unit_rows, output.centers)
    exact_cost = output.report["assignment"]["exact_cost"]
    assert output.report["estimated_cost"] == pytest.approx(exact_cost, rel=0.02)
    labels = table["label"].to_numpy()
    next_centers = normalize(np.stack([unit_rows[labels == label].sum(axis=0) for label in range(K)]))
    assert exact_cost < 1.005 * compute_cost(unit_rows, next_centers) / 2


def test_zero_vectors_are_refused_or_counted(tmp_path, rows):
    rows[30_000 + 17] = -0.0
    with pytest.raises(CommandError, match="site=west/c: row_index=17 is a zero vector"):
        run_job(write_sites(tmp_path / "input", rows), tmp_path / "output", k=K, metric="cosine")
    # This empties the first region.
    rows[:30_000] = rows[::5] = 0
    options = {"k": K, "metric": "cosine", "skip_zero_vectors": True, "assign": True}
    output = run_job(write_sites(tmp_path / "input", rows), tmp_path / "output", **options)
    is_kept = rows.any(axis=1)
    assert (output.report["point_count"], output.report["zero_vector_count"]) == (is_kept.sum(), (~is_kept).sum())
    check_coreset(output, normalize(rows[is_kept]))
    table = pq.read_table(tmp_path / "output" / "labels.parquet")
    np.testing.assert_array_equal(table["label"].to_numpy() == -1, ~is_kept)
    check_labels(table.filter(is_kept), output.report["assignment"], normalize(rows[is_kept]), output.centers)
    with pytest.raises(CommandError, match="zero_vector_count=60000"):
        run_job(write_sites(tmp_path / "input", 0 * rows), tmp_path / "output", **options)


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}])
def test_warm_start_keeps_ids_and_reports_drift(cluster, tmp_path, options):
    def convert_centers(output):
        if "standardize" in options:
            return output.centers * output.report["feature_scale"] + output.report["feature_mean"]
        return output.centers

    def find_ids(output, means):
        rows = normalize(means) if "metric" in options else means
        return compute_squared_distances(rows, convert_centers(output)).argmin(axis=1)

    first_id = submit_job(cluster, **options)
    first = fetch_job(cluster, first_id)
    means = make_means(0)
    first_ids = find_ids(first, means)
    means[0] += 0.5
    means[1] = -2 * means[2]
    replace_rows(cluster, tmp_path / "next", make_rows(means, 60_000, 1))
    job_id = submit_job(cluster, warm_start=first_id, seed=1, **options)
    output = fetch_job(cluster, job_id)

    np.testing.assert_array_equal(find_ids(output, means), first_ids)
    drift = output.report["drift"]
    assert drift["relocated_ids"] == [first_ids[1]]
    assert drift["previous_cluster_sizes"] == first.report["cluster_sizes"]
    moves = (convert_centers(output) - convert_centers(first)) / (output.report["feature_scale"] or 1)
    lengths = np.linalg.norm(moves, axis=1)
    np.testing.assert_allclose(drift["distances"], lengths**2 / 2 if "metric" in options else lengths, atol=1e-5)
    assert np.argsort(drift["distances"])[-2:].tolist() == first_ids[:2].tolist()
    assert output.report["cluster_sizes"] == pytest.approx(cluster.run_json("assign", job_id)["cluster_sizes"], 0.05)
    assert output.report["budget"] == cluster.run_json("estimate", k=K, warm_start=first_id, **options)["budget"]
    assert "identical result" in cluster.run_command("rerun", job_id, wait=True)


def test_warm_start_is_as_good_as_a_cold_job_on_unrelated_data(cluster, tmp_path):
    first_id = submit_job(cluster)
    for scale in (1, 1e-30):
        rows = (make_rows(make_means(5, 3 * K), 60_000, 2) + 1000) * np.float32(scale)
        replace_rows(cluster, tmp_path / "next", rows)
        warm, cold = (fetch_job(cluster, submit_job(cluster, k=2 * K, warm_start=id)) for id in (first_id, None))
        assert compute_cost(rows, warm.centers) < 1.005 * compute_cost(rows, cold.centers)
        assert (len(warm.centers), len(warm.report["drift"]["distances"])) == (2 * K, K)


def test_source_job_must_fit(cluster, tmp_path):
    job_id = submit_job(cluster)
    cluster.expect_failure(2, "at least its center_count=12", "submit", k=K - 1, warm_start=job_id)
    cluster.expect_failure(2, "standardize=true", "submit", k=K, warm_start=job_id, standardize=True)
    cluster.expect_failure(7, "job_id=unknown", "submit", k=K, warm_start="unknown")
    cluster.expect_failure(2, "warm_start_job_id", "submit", "--warm-start", "", k=K)
    cluster.expect_failure(2, "expected metric=cosine", "submit", k=K, skip_zero_vectors=True)
    cluster.expect_failure(2, "k=13, expected 1 to 12", "recluster", job_id, k=K + 1)
    np.save(tmp_path / "narrow.npy", np.eye(K, dtype=np.float32))
    cluster.run_command("ingest", tmp_path / "narrow.npy", site=SITES[0], dataset="narrow")
    cluster.expect_failure(2, "dimension=12, expected 24", "submit", k=K, warm_start=job_id, dataset="narrow")
    cluster.set_node_state("west/c", "cut")
    cluster.expect_failure(8, "state=pinning", "assign", cluster.run_json("submit", k=K)["job_id"])


@pytest.mark.parametrize("metric", ["euclidean", "cosine"])
def test_recluster_needs_no_site(cluster, rows, metric):
    rows = normalize(rows) if metric == "cosine" else rows
    job_id = submit_job(cluster, k=2 * K, metric=metric)
    direct = fetch_job(cluster, submit_job(cluster, k=5, metric=metric))
    for site in SITES:
        cluster.set_node_state(site, "cut")
    intermediate_id = cluster.run_json("recluster", job_id, k=2)["job_id"]
    output = fetch_job(cluster, cluster.run_json("recluster", intermediate_id, k=5)["job_id"])
    assert output.report["bytes"]["total"] == 0
    np.testing.assert_array_equal(output.points, fetch_job(cluster, job_id).points)
    assert compute_cost(rows, output.centers) < 1.01 * compute_cost(rows, direct.centers)
    assert "identical result" in cluster.run_command("rerun", output.report["job_id"], wait=True)

    for site in SITES:
        cluster.set_node_state(site, "up")
    report = cluster.run_json("assign", output.report["job_id"])
    check_labels(export_labels(cluster, report["job_id"]), report, rows, output.centers)
    assert output.report["estimated_cost"] == pytest.approx(report["exact_cost"], rel=0.02)


def test_transformed_job_spans_segments_and_ignores_threads_and_instruction_set(tmp_path):
    rows = make_rows(make_means(0, dimension=3), 1_200_000, 0)
    rows[::11] = 0
    input_directory = write_sites(tmp_path / "input", rows)
    variants = ({"threads": 1, "environment": {"CORESET_INSTRUCTION_SET": "avx2"}}, {"threads": 4})
    for options in ({"standardize": True}, {"metric": "cosine", "skip_zero_vectors": True}):
        first, second = (
            run_job(input_directory, tmp_path / "output", k=K, assign=True, **options, **variant)
            for variant in variants
        )
        assert first.report["digest"] == second.report["digest"]
        for name in ("digest", "exact_cost", "feature_mean", "feature_scale"):
            assert first.report["assignment"][name] == second.report["assignment"][name]
        assert first.report["estimated_cost"] == pytest.approx(first.report["assignment"]["exact_cost"], rel=0.03)
