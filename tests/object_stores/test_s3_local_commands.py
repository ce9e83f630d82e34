"""Commands that need no cluster, with s3:// inputs and outputs."""

import io
import itertools
import os
import subprocess

import numpy as np
import pyarrow.parquet as pq
import pytest
from shopper_rows import make_embeddings, make_shoppers

import coreset
from polling import wait_until


@pytest.fixture
def run_command(s3_proxy, tmp_path):
    def run(*arguments):
        program = os.environ["CORESET_PROGRAM"]
        return subprocess.run([program, *map(str, arguments)], cwd=tmp_path, capture_output=True, text=True)

    return run


@pytest.fixture
def estimator():
    return coreset.CoresetKMeans(4, thread_count=2).fit(make_embeddings(range(40)))


def test_outputs_that_must_be_local_refuse_a_uri(run_command, estimator, prefix_uri, tmp_path, monkeypatch):
    np.save(tmp_path / "rows.npy", make_embeddings(range(40)))
    for arguments in [
        ["run", "rows.npy", "--k", 2, "--output-directory"],
        ["solve", "--points", "rows.npy", "--k", 2, "--output"],
        ["generate", "--rows", 1000, "--output-directory"],
    ]:
        result = run_command(*arguments, f"{prefix_uri}/output")
        assert (result.returncode, "pass a local path" in result.stderr) == (2, True), result.stderr
    assert not (tmp_path / "s3:").exists()
    monkeypatch.chdir(tmp_path)
    (tmp_path / prefix_uri).mkdir(parents=True)
    with pytest.raises(coreset.InvalidArgumentError, match="pass a local path"):
        estimator.save(f"{prefix_uri}/model.cbor")


@pytest.mark.parametrize("command", ["predict", "solve"])
def test_an_object_that_is_replaced_during_its_read_is_refused(
    run_command, estimator, s3_server, s3_proxy, prefix_uri, tmp_path, command
):
    uri = f"{prefix_uri}/rows.npy"

    def write_rows(value):
        stream = io.BytesIO()
        np.save(stream, np.full((300_000, 4), value, np.float32))  # Two blocks.
        s3_server.write_bytes(uri, stream.getvalue())

    def replace_before_second_read(request):
        if request.is_read() and next(read_counter) == 1:
            write_rows(1)

    estimator.save(tmp_path / "model.cbor")
    write_rows(0)
    read_counter = itertools.count()
    s3_proxy.choose_fault = replace_before_second_read
    options = ["--model", "model.cbor"] if command == "predict" else ["--k", 1, "--points"]
    result = run_command(command, *options, uri, "--output", "output")
    assert "changed while it was read" in result.stderr
    assert result.returncode == 2
    assert not (tmp_path / "output").exists()


def test_run_finds_regions_and_sites_below_a_prefix(run_command, s3_server, prefix_uri, tmp_path):
    sites = ["east/a", "east/b", "west/c"]
    for index, site in enumerate(sites):
        s3_server.write_table(f"{prefix_uri}/{site}/0.parquet", make_shoppers(range(40 * index, 40 * index + 40)))
    result = run_command("run", prefix_uri, "--k", 4, "--id-column", "shopper", "--assign", "--output-directory", "out")
    assert result.returncode == 0, result.stderr
    labels = pq.read_table(tmp_path / "out" / "labels.parquet").sort_by("id")
    assert labels["site"].to_pylist() == [site for site in sites for _ in range(40)]


def test_a_marker_of_the_same_second_does_not_finish_a_write(run_command, s3_server, prefix_uri):
    def write_marker_then_rows():
        """Returns whether both have the same time."""
        s3_server.write_bytes(f"{prefix_uri}/_SUCCESS", b"")
        s3_server.write_table(f"{prefix_uri}/0.parquet", make_shoppers(range(40)))
        paths = [f"{prefix_uri.removeprefix('s3://')}/{name}" for name in ("_SUCCESS", "0.parquet")]
        return len({information.mtime for information in s3_server.file_system.get_file_info(paths)}) == 1

    s3_server.write_table(f"{prefix_uri}/_temporary/0/1.parquet", make_shoppers(range(40, 80)))
    wait_until(write_marker_then_rows)
    result = run_command("run", prefix_uri, "--k", 4, "--id-column", "shopper", "--output-directory", "output")
    assert (result.returncode, "unfinished write" in result.stderr) == (5, True), result.stderr
