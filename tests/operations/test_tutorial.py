"""The shell commands of docs/tutorial.md."""

import os
import re
import shutil
import subprocess

import pyarrow.parquet as pq
import pytest
from interface_support import REPOSITORY

from harness.product import BINARY_DIRECTORY

STOP_CLUSTER_ON_EXIT = "trap 'jobs -p | xargs -r kill; wait' EXIT"


@pytest.mark.skipif(shutil.which("jq") is None, reason="needs jq")
def test_tutorial_labels_every_row_and_reruns_a_job_without_a_node(tmp_path):
    blocks = re.findall(r"(?s)```sh(.*?)```", (REPOSITORY / "docs/tutorial.md").read_text())
    script = "\n".join([STOP_CLUSTER_ON_EXIT, *blocks, "wait"]).replace("--rows 560000", "--rows 56000")
    environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"}
    result = subprocess.run(
        ["bash", "-eo", "pipefail", "-c", script], env=environment, cwd=tmp_path, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stderr
    assert "identical result" in result.stdout
    assert pq.read_table(tmp_path / "labels").num_rows == 56000
    assert pq.read_table(tmp_path / "segments.parquet").num_rows == 20
