# ruff: noqa: F811 (tests take the imported fixture as a parameter)
"""The job commands against real processes."""

import json
import os
import pty
import signal
import subprocess

import numpy as np
import pyarrow.parquet as pq
import pytest
from command_cluster import (
    SITE_ROW_COUNT,
    SITES,
    cluster,  # noqa: F401 (a fixture)
    input_directory,  # noqa: F401 (a fixture)
)

from harness.product import ARRAY_FILE_NAMES, CommandError, build_command, read_output, run_command, run_job
from polling import wait_until


def test_fetch_and_rerun_give_the_result_of_run(cluster, input_directory, tmp_path):
    job = cluster.run_json("submit", k=4, seed=2**64 - 1, wait=True, idempotency_key="nightly")
    assert cluster.run_json("submit", k=4, seed=2**64 - 1, idempotency_key="nightly")["job_id"] == job["job_id"]
    np.save(tmp_path / "later.npy", np.ones((3, 6), np.float32))
    cluster.run_command("ingest", tmp_path / "later.npy", site=SITES[0])
    assert "identical result" in cluster.run_command("rerun", job["job_id"], wait=True)
    assert cluster.run_command("list").count(" done ") == 2

    rerun_id = cluster.run_json("list")["jobs"][0]["job_id"]
    cluster.run_command("fetch", rerun_id, output_directory=tmp_path / "fetched")
    run_job(input_directory, tmp_path / "run", k=4, seed=2**64 - 1)
    assert sorted(os.listdir(tmp_path / "fetched")) == sorted([*ARRAY_FILE_NAMES, "model.cbor", "report.json"])
    for name in ARRAY_FILE_NAMES:
        assert (tmp_path / "fetched" / name).read_bytes() == (tmp_path / "run" / name).read_bytes()


def test_delete_removes_a_job_and_its_labels_but_changes_no_other_job(cluster, tmp_path):
    job_id = cluster.run_json("submit", k=4, wait=True)["job_id"]
    assign_id = cluster.run_json("assign", job_id)["job_id"]
    cluster.run_command("fetch", job_id, output_directory=tmp_path / "before")
    assert cluster.run_json("delete", job_id) == {"job_id": job_id, "dependent_job_ids": [assign_id]}
    cluster.kill_coordinator()
    cluster.expect_failure(7, "was deleted", "fetch", job_id, output_directory=tmp_path / "after")
    cluster.run_command("fetch", assign_id, output_directory=tmp_path / "after")
    for name in ARRAY_FILE_NAMES:
        assert (tmp_path / "after" / name).read_bytes() == (tmp_path / "before" / name).read_bytes()

    assert len(list(cluster.directory.rglob("*.labels"))) == len(SITES)
    assert cluster.run_command("delete", assign_id) == f"deleted job {assign_id}\n"
    assert cluster.run_json("list") == {"jobs": []}
    wait_until(lambda: not [*cluster.directory.rglob("*.labels"), *cluster.directory.rglob("pin2-*")])


def test_parquet_output_holds_the_same_values(cluster, tmp_path):
    job_id = cluster.run_json("submit", k=4)["job_id"]
    cluster.run_command("fetch", job_id, wait=True, output_directory=tmp_path / "npy")
    cluster.run_command("fetch", job_id, output_directory=tmp_path / "parquet", format="parquet")
    expected = read_output(tmp_path / "npy")
    coreset, centers = (pq.read_table(tmp_path / "parquet" / name) for name in ("coreset.parquet", "centers.parquet"))
    np.testing.assert_array_equal(coreset["vector"].to_pylist(), expected.points)
    np.testing.assert_array_equal(coreset["weight"], expected.weights)
    np.testing.assert_array_equal(centers["vector"].to_pylist(), expected.centers)
    assert centers["cluster_size"].to_pylist() == expected.report["cluster_sizes"]
    metadata = pq.read_metadata(tmp_path / "parquet" / "centers.parquet").metadata
    assert json.loads(metadata[b"versions"]) == expected.report["versions"]


@pytest.mark.parametrize("file_format", ["npy", "parquet"])
def test_centers_only_fetch_leaves_no_coreset_of_another_job(cluster, tmp_path, file_format):
    earlier_job_id, job_id = (cluster.run_json("submit", k=k, wait=True)["job_id"] for k in (3, 4))
    cluster.run_command("fetch", earlier_job_id, output_directory=tmp_path / "centers", format=file_format)
    cluster.run_command("fetch", job_id, output_directory=tmp_path / "centers", format=file_format, centers_only=True)
    cluster.run_command("fetch", job_id, output_directory=tmp_path / "all", format=file_format)
    names = sorted(os.listdir(tmp_path / "centers"))
    assert names == [f"centers.{file_format}", "model.cbor", "report.json"]
    for name in names:
        assert (tmp_path / "centers" / name).read_bytes() == (tmp_path / "all" / name).read_bytes()


def test_exit_codes_tell_why_there_is_no_result(cluster, tmp_path):
    output_directory = tmp_path / "new" / "output"
    cluster.expect_failure(2, "k=1501 exceeds row_count=1500", "submit", k=1501)
    cluster.expect_failure(7, "job_id=unknown", "status", "unknown")
    cluster.set_node_state("west/c", "cut")
    cluster.expect_failure(3, "west/c", "submit", k=4, wait=True, site_timeout_seconds=1)
    job_id = cluster.run_json("submit", k=4)["job_id"]
    cluster.expect_failure(8, "state=pinning", "fetch", job_id, output_directory=output_directory)
    assert cluster.run_json("cancel", job_id)["state"] == "cancelled"
    cluster.expect_failure(6, "cancelled", "fetch", job_id, output_directory=output_directory)
    assert not output_directory.parent.exists()
    assert cluster.run_json("submit", k=4, wait=True, exclude_site="west/c")["result"]["point_count"] == 1000


def test_job_survives_coordinator_kills_before_and_after_it_is_done(cluster, tmp_path):
    expected_digest = cluster.run_json("submit", k=4, wait=True)["result"]["digest"]
    cluster.set_node_state("west/c", "cut")
    job_id = cluster.run_json("submit", k=4)["job_id"]
    cluster.kill_coordinator()
    cluster.set_node_state("west/c", "up")
    assert cluster.run_json("status", job_id, wait=True)["result"]["digest"] == expected_digest
    cluster.kill_coordinator()
    assert cluster.run_json("fetch", job_id, output_directory=tmp_path / "output")["digest"] == expected_digest


def test_replacement_whose_rows_are_all_skipped_keeps_the_stored_rows(cluster, tmp_path):
    options = {"site": SITES[0], "replace": True, "skip_invalid_rows": True}
    rows = np.ones((5, 6))
    rows[:, 2] = np.nan
    np.save(tmp_path / "rows.npy", rows)
    cluster.expect_failure(2, "all 5 rows are invalid.*column 2 is NaN", "ingest", tmp_path / "rows.npy", **options)
    assert cluster.run_json("submit", k=4, wait=True)["result"]["point_count"] == len(SITES) * SITE_ROW_COUNT

    rows[0] = 1
    np.save(tmp_path / "rows.npy", rows)
    assert "rows.npy: row 1: column 2 is NaN" in cluster.run_command("ingest", tmp_path / "rows.npy", **options)


def test_estimate_has_the_budget_of_the_job(cluster):
    estimate = cluster.run_json("estimate", k=4)
    assert estimate["budget"] == cluster.run_json("submit", k=4, wait=True)["budget"]
    assert estimate["point_count"] == len(SITES) * SITE_ROW_COUNT
    assert "would be refused" in cluster.run_command("estimate", k=100_000, row_count=10**12, dimension=4096)


def test_run_ignores_markers_but_refuses_rows_outside_a_site(input_directory, tmp_path):
    site_directory = input_directory / SITES[0]
    for name in ("_SUCCESS", ".rows.npy.crc", "_temporary/part.npy", "../README.md", "../../.cache/a/part.npy"):
        (site_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (site_directory / name).write_text("not rows")
    (site_directory / "day=2").mkdir()
    np.save(site_directory / "day=2" / "_part.npy", np.ones((7, 6), np.float32))
    (site_directory / "_SUCCESS").touch()  # A complete write ends with it.
    assert run_job(input_directory, tmp_path / "output", k=4).report["point_count"] == 1507

    for path in (input_directory / "east/stray.npy", input_directory / "east/stray.pq"):
        path.touch()
        with pytest.raises(CommandError, match=f"{path.name} belongs to no site"):
            run_job(input_directory, tmp_path / "output", k=4)
        path.unlink()


def test_run_ignores_a_table_beside_the_regions_only_if_it_has_other_columns(tmp_path):
    (tmp_path / "input/archive/2029").mkdir(parents=True)
    (tmp_path / "input/archive/2029/rows.csv").write_text("x,y\n1.5,2\n3.5,4\n")
    (tmp_path / "input/sites.csv").write_text("area,floors\n120,2\n")
    assert run_job(tmp_path / "input", tmp_path / "output", k=1).report["point_count"] == 2
    (tmp_path / "input/today.csv").write_text("x,y\n5.5,6\n")
    with pytest.raises(CommandError, match=r"today\.csv belongs to no site"):
        run_job(tmp_path / "input", tmp_path / "output", k=1)


def test_output_directory_inside_the_input_never_leaves_out_rows(input_directory):
    for name in ("east", "east/a"):
        with pytest.raises(CommandError, match="would be left out"):
            run_job(input_directory, input_directory / name, k=4)
    for name in (".", ".", "east/a/output", "east/a/output"):
        assert run_job(input_directory, input_directory / name, k=4).report["point_count"] == 1500


def test_mistaken_arguments_are_refused_by_name(cluster, input_directory, tmp_path):
    path = input_directory / SITES[0] / "rows.npy"
    cluster.expect_failure(2, "named twice", "ingest", path, path.parent / "." / "../a/rows.npy", site=SITES[0])
    cluster.expect_failure(2, "--id-column", "ingest", path, site=SITES[0], id_column="id")
    cluster.expect_failure(2, "Parquet", "export-labels", "job", site=SITES[0], output=tmp_path / "labels.csv")
    cluster.expect_failure(2, "command=sumbit .* submit", "sumbit")
    assert run_command("--version").startswith("coreset ")


def test_run_refuses_sites_whose_columns_are_in_another_order(tmp_path):
    for site, text in {"a": "x,y\n1,20\n", "b": "y,x\n20,1\n"}.items():
        (tmp_path / "input/east" / site).mkdir(parents=True)
        (tmp_path / "input/east" / site / "rows.csv").write_text(text)
    with pytest.raises(CommandError, match="--feature-columns"):
        run_job(tmp_path / "input", tmp_path / "output", k=1)
    assert run_job(tmp_path / "input", tmp_path / "output", k=1, feature_columns="x,y").centers.tolist() == [[1, 20]]


def test_run_shows_progress_on_a_terminal_and_cleans_up_after_ctrl_c(input_directory, tmp_path):
    options = {
        "k": 4,
        "link_rtt_ms": 3000,
        "output_directory": tmp_path / "output",
        "work_directory": tmp_path / "work",
    }
    reader, terminal = pty.openpty()
    command = build_command("run", input_directory, **options)
    with subprocess.Popen(command, stderr=terminal, start_new_session=True) as process:
        os.close(terminal)
        with os.fdopen(reader, "rb", buffering=0) as display:
            wait_until(lambda: b"between regions" in display.read(4096))
            os.killpg(process.pid, signal.SIGINT)
            assert process.wait() == 128 + signal.SIGINT
    assert os.listdir(tmp_path) == ["input"]
