import json
import os
import signal
import ssl
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from io import BytesIO
from pathlib import Path
from unittest.mock import ANY
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from interface_support import REPOSITORY, compute_squared_distances, list_nodes, run_job, set_node_state

import coreset
from coreset.documents import JobParameters, JobResult
from coreset.transport import PROTOCOL_VERSION
from harness.product import CommandError, read_output, run_command
from polling import wait_until


def test_output_equals_that_of_the_fetch_command(cluster, tmp_path):
    client = cluster.client
    job = run_job(client, np.int64(4), seed=2**64 - 1, idempotency_key="nightly")
    assert client.submit_job(4, seed=2**64 - 1, idempotency_key="nightly")["job_id"] == job["job_id"]
    output = client.fetch_output(job["job_id"])
    run_command("fetch", job["job_id"], config=cluster.config_path, output_directory=tmp_path)
    expected = read_output(tmp_path)
    np.testing.assert_array_equal(output.centers, expected.centers, strict=True)
    np.testing.assert_array_equal(output.coreset_points, expected.points, strict=True)
    np.testing.assert_array_equal(output.coreset_weights, expected.weights, strict=True)
    assert output.report == expected.report
    assert [version | {"partitions": ANY} for version in client.list_versions()] == output.report["versions"]
    assert client.estimate_job(4)["budget"] == job["budget"]

    rerun = client.wait_for_job(client.rerun_job(job["job_id"])["job_id"])
    assert rerun["rerun"]["is_identical"]
    assert [entry["job_id"] for entry in client.list_jobs(before_sequence=rerun["sequence"])] == [job["job_id"]]
    assert client.delete_job(job["job_id"]) == []
    assert [entry["job_id"] for entry in client.list_jobs()] == [rerun["job_id"]]


def test_coreset_is_mapped_from_a_file_or_not_downloaded(cluster, tmp_path):
    model = coreset.CoresetKMeans(4).fit(coreset.Dataset(cluster.client, fetch_coreset=False))
    output = cluster.client.fetch_output(model.job_id_, scratch_directory=tmp_path)
    assert not hasattr(model, "coreset_points_")
    np.testing.assert_array_equal(model.cluster_centers_, output.centers)
    assert isinstance(output.coreset_points, np.memmap)
    np.testing.assert_array_equal(output.coreset_points, cluster.client.fetch_output(model.job_id_).coreset_points)
    with pytest.raises(coreset.InvalidArgumentError, match="scratch_directory"):
        cluster.client.fetch_output(model.job_id_, scratch_directory=tmp_path / "missing")


def test_option_that_would_be_misread_is_refused(cluster, rows):
    options = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    with pytest.raises(coreset.InvalidArgumentError, match="replace='false'"):
        coreset.ingest_rows(rows[:1], replace="false", **options)
    with pytest.raises(coreset.InvalidArgumentError, match="feature_columns is empty"):
        coreset.ingest_rows(pa.table({"a": [1.0]}), feature_columns=[], **options)
    with pytest.raises(coreset.InvalidArgumentError, match="pass rows as an array"):
        coreset.ingest_rows(iter(rows), **options)
    assert sum(version["row_count"] for version in cluster.client.list_versions()) == len(rows)


def test_types_list_the_members_that_the_service_returns(cluster, rows):
    options = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    ingest_report = coreset.ingest_rows(rows, dataset="types", **options)
    job = run_job(cluster.client)
    assert ingest_report.keys() == coreset.IngestReport.__required_keys__
    assert job.keys() == coreset.Job.__required_keys__
    assert job["result"].keys() == JobResult.__required_keys__
    assert job["parameters"].keys() == JobParameters.__required_keys__ == {"k", *coreset.JobOptions.__optional_keys__}
    assert cluster.client.fetch_report(job["job_id"]).keys() == coreset.Report.__required_keys__


def test_recluster_assign_and_export_give_exact_labels(cluster, rows, tmp_path):
    client = cluster.client
    job = client.wait_for_job(client.recluster_job(run_job(client, 8)["job_id"], 4)["job_id"])
    assignment = client.wait_for_job(client.assign_labels(job["job_id"])["job_id"])
    path = tmp_path / "labels.parquet"
    coreset.export_labels(assignment["job_id"], path, site=cluster.site_names[1], config_path=cluster.config_path)
    distances = compute_squared_distances(rows, client.fetch_centers(job["job_id"]))
    assert distances.shape == (1200, 4)
    assert assignment["result"]["exact_cost"] == pytest.approx(distances.min(axis=1).sum(), rel=1e-6)
    assert pq.read_table(path)["label"].to_pylist() == distances[600:].argmin(axis=1).tolist()


def test_ids_are_stored_only_at_their_site(cluster, rows):
    table = pa.table({"user": [f"private-{index}" for index in range(len(rows))], "vector": list(rows)})
    options = {"site": cluster.site_names[1], "config_path": cluster.config_path}
    coreset.ingest_rows(table, dataset="users", id_column="user", **options)
    job_id = run_job(cluster.client, dataset="users", allow_empty_sites=True)["job_id"]
    cluster.client.wait_for_job(cluster.client.assign_labels(job_id)["job_id"])
    site_directory = next(node["directory"] for node in list_nodes(cluster) if node["name"] == options["site"])
    files = filter(Path.is_file, cluster.config_path.parent.rglob("*"))
    assert {path.is_relative_to(site_directory) for path in files if b"private-" in path.read_bytes()} == {True}


def test_errors_have_their_types(cluster):
    client = cluster.client
    with pytest.raises(coreset.InvalidArgumentError, match="epsilon=7"):
        client.submit_job(4, epsilon=7)
    with pytest.raises(coreset.InvalidArgumentError, match="nan"):
        client.submit_job(4, epsilon=float("nan"))
    with pytest.raises(coreset.NotFoundError, match=r"a/b\?c"):
        client.get_job("a/b?c")

    site = cluster.site_names[1]
    set_node_state(cluster, site, "cut")
    job_id = client.submit_job(4, idempotency_key="key")["job_id"]
    with pytest.raises(coreset.ConflictError):
        client.submit_job(5, idempotency_key="key")
    with pytest.raises(coreset.WaitTimeoutError, match="still pinning"):
        client.wait_for_job(job_id, timeout_seconds=0.05)
    client.cancel_job(job_id)
    with pytest.raises(coreset.CancelledError):
        client.wait_for_job(job_id)
    with pytest.raises(coreset.DeadlineExceededError, match=site) as failure:
        run_job(client, site_timeout_seconds=1)
    assert failure.value.job["state"] == "refused"
    assert run_job(client, excluded_sites=(site,))["result"]["point_count"] == 600


def test_wrong_token_and_wrong_authority_are_refused(cluster):
    credentials = cluster.config_path.parent / "credentials"
    with pytest.raises(coreset.PermissionDeniedError, match="token"):
        coreset.Client(cluster.urls, ca_file=credentials / "ca.crt", token="0" * 64).list_jobs()
    with pytest.raises(coreset.InvalidArgumentError, match="https://"):
        coreset.Client(cluster.urls[0].replace("https", "http"), ca_file=credentials / "ca.crt", token="0")
    with coreset.LocalCluster(site_count=1, thread_count=1) as other_cluster:
        client = coreset.Client(other_cluster.urls, ca_file=credentials / "ca.crt", token="0" * 64)
        with pytest.raises(coreset.PermissionDeniedError, match="cannot verify"):
            client.list_jobs()


def test_wait_outlasts_a_coordinator_crash(cluster):
    set_node_state(cluster, cluster.site_names[0], "cut")
    job_id = cluster.client.submit_job(4)["job_id"]
    os.kill(next(node["process_id"] for node in list_nodes(cluster) if node["role"] == "coordinator"), signal.SIGKILL)
    set_node_state(cluster, cluster.site_names[0], "up")
    assert cluster.client.wait_for_job(job_id)["result"]["point_count"] == 1200


def encode_npy(array):
    np.save(file := BytesIO(), array)
    return file.getvalue()


@contextmanager
def serve_responses(cluster, responses, targets=None):
    """Sends each (status, body, content_length) in turn as a coordinator. Yields its URL, a client and the requests."""
    request_bodies = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            if targets is not None:
                targets.append(self.path)
            request_bodies.append(self.rfile.read(int(self.headers.get("content-length", 0))))
            status, body, content_length = responses[min(len(request_bodies), len(responses)) - 1]
            self.send_response(status)
            self.send_header("connection", "close")
            self.send_header("content-length", content_length or len(body))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.do_POST()

    credentials = cluster.config_path.parent / "credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(next(credentials.glob("nodes/coordinator*.pem")))
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            url, token = f"https://127.0.0.1:{server.server_port}", (credentials / "api_token").read_text()
            yield url, coreset.Client(url, ca_file=credentials / "ca.crt", token=token, retry_seconds=2), request_bodies
        finally:
            server.shutdown()


def test_retry_goes_to_the_named_leader_with_the_same_key(cluster):
    refusal = {"error": {"code": "unavailable", "message": "not the leader"}, "leader": {"url": cluster.urls[0]}}
    responses = [(200, b"{", 100), (503, json.dumps(refusal).encode(), None)]
    with serve_responses(cluster, responses) as (_, client, request_bodies):
        job = run_job(client)
    assert [json.loads(body)["idempotency_key"] for body in request_bodies] == 2 * [job["idempotency_key"]]


def test_coordinator_that_compares_no_protocol_versions_is_refused(cluster):
    """Such a release refuses every query parameter that it does not know, before the request has any effect."""
    message = "the query of /v1/jobs has the unknown parameter protocol_version; see /v1/openapi.json"
    responses = [(400, json.dumps({"error": {"code": "invalid_argument", "message": message}}).encode(), None)]
    config_path, targets = cluster.config_path.with_name("earlier.toml"), []
    with serve_responses(cluster, responses, targets) as (url, client, _):
        with pytest.raises(coreset.InvalidArgumentError, match="has an earlier protocol version"):
            client.list_jobs()
        addresses = (url.removeprefix("https://") for url in (cluster.urls[0], url))
        config_path.write_text(cluster.config_path.read_text().replace(*addresses))
        with pytest.raises(CommandError, match="has an earlier protocol version"):
            run_command("cancel", "job", config=config_path)
    assert [parse_qs(urlsplit(target).query)["protocol_version"] for target in targets] == [[str(PROTOCOL_VERSION)]] * 2


def test_truncated_download_is_repeated_and_never_returned(cluster, rows):
    body = encode_npy(rows)
    truncations = [(200, body[:size], len(body)) for size in (0, 20, len(body) - 1)]
    with serve_responses(cluster, [*truncations, (200, body, None), truncations[-1]]) as (_, client, _):
        np.testing.assert_array_equal(client.fetch_centers("job"), rows, strict=True)
        with pytest.raises(coreset.UnavailableError, match="the body ended"):
            client.fetch_centers("job")


def test_parquet_fetch_resumes_a_truncated_download(cluster, tmp_path):
    points = np.random.default_rng(0).random((100_000, 7), dtype=np.float32)
    weights = np.arange(1.0, len(points) + 1)
    report = cluster.client.fetch_report(run_job(cluster.client)["job_id"])
    bodies = [json.dumps(cluster.client.get_job(report["job_id"])).encode(), json.dumps(report).encode()]
    bodies += map(encode_npy, (weights, points[:4], points))
    responses = [(200, body, None) for body in bodies]
    responses[-1:-1] = [(200, bodies[-1][:size], len(bodies[-1])) for size in (1_500_001, 600_003)]
    config_path = cluster.config_path.with_name("mock.toml")
    with serve_responses(cluster, responses) as (url, _, request_bodies):
        addresses = (url.removeprefix("https://") for url in (cluster.urls[0], url))
        config_path.write_text(cluster.config_path.read_text().replace(*addresses))
        run_command("fetch", report["job_id"], config=config_path, output_directory=tmp_path, format="parquet")
    assert len(request_bodies) == len(responses)
    table = pq.read_table(tmp_path / "coreset.parquet")
    np.testing.assert_array_equal(table["vector"].combine_chunks().flatten(), points.ravel())
    np.testing.assert_array_equal(table["weight"], weights)


def test_arrays_tables_and_files_ingest_the_same_rows(cluster, rows, tmp_path):
    options = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    table = pa.table({"user": np.arange(1200), **{f"x{index}": column for index, column in enumerate(rows.T)}})
    for index, part in enumerate(np.split(rows, 3)):
        np.save(tmp_path / f"-{index}.npy", part)
    coreset.ingest_rows(np.asfortranarray(rows, np.float64), dataset="--array", **options)
    coreset.ingest_rows(table, dataset="table", id_column="user", **options)
    coreset.ingest_rows(tmp_path.glob("*.npy"), dataset="files", register=True, **options)
    jobs = [run_job(cluster.client, dataset=name, allow_empty_sites=True) for name in ("--array", "table", "files")]
    digests = {job["result"]["digest"] for job in jobs}
    assert len(digests) == 1
    assert coreset.ingest_rows(rows, dataset="--array", **options)["added_row_count"] == 0


def test_bad_ingest_names_the_cause_and_changes_nothing(cluster, rows, monkeypatch):
    options = {"site": cluster.site_names[0], "config_path": cluster.config_path}
    versions = cluster.client.list_versions()
    with pytest.raises(coreset.InvalidArgumentError, match="register=True"):
        coreset.ingest_rows(rows, register=True, **options)
    with pytest.raises(coreset.InvalidArgumentError, match=r"shape=\(6,\)"):
        coreset.ingest_rows(rows[0], **options)
    with pytest.raises(coreset.InvalidArgumentError, match="masked_count"):
        coreset.ingest_rows(np.ma.masked_greater(rows, 30), **options)
    with pytest.raises(coreset.InvalidArgumentError, match="dataset"):
        coreset.ingest_rows(rows, dataset="", replace=True, **options)
    rows[7, 2] = np.nan
    with pytest.raises(coreset.InvalidArgumentError, match="row 7, column 2 is nan"):
        coreset.ingest_rows(rows, **options)
    monkeypatch.delenv("CORESET_PROGRAM")
    monkeypatch.setenv("PATH", "")
    with pytest.raises(coreset.ProgramNotFoundError, match="CORESET_PROGRAM"):
        coreset.ingest_rows(rows, **options)
    assert cluster.client.list_versions() == versions


def count_processes(directory):
    """Counts the processes whose command line names `directory`."""
    process_count = 0
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(FileNotFoundError, ProcessLookupError):
            process_count += os.fsencode(directory) in (path / "cmdline").read_bytes()
    return process_count


def test_local_cluster_stops_after_an_exception_and_reopens(rows, tmp_path):
    with pytest.raises(ZeroDivisionError), coreset.LocalCluster(tmp_path, site_count=2, thread_count=1) as cluster:  # noqa: PT012
        coreset.ingest_rows(rows, site=cluster.site_names[0], config_path=cluster.config_path)
        assert count_processes(tmp_path) == 6
        raise ZeroDivisionError
    assert count_processes(tmp_path) == 0
    with pytest.raises(coreset.InvalidArgumentError, match="lacks"):
        coreset.LocalCluster(tmp_path, site_count=1).__enter__()
    with coreset.LocalCluster(tmp_path, thread_count=1) as cluster:
        assert run_job(cluster.client, allow_empty_sites=True)["result"]["point_count"] == 1200


def test_local_cluster_stops_when_python_is_killed(tmp_path):
    script = "import coreset\nwith coreset.LocalCluster(input(), site_count=1):\n print(flush=True)\n input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], cwd=REPOSITORY / "python", bufsize=0, **pipes) as process:
        process.stdin.write(f"{tmp_path}\n".encode())
        process.stdout.readline()
        assert count_processes(tmp_path) == 4
        process.kill()
    wait_until(lambda: count_processes(tmp_path) == 0)
