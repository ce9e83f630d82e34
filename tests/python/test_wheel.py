import json
import os
import subprocess
import sys

import numpy as np
from interface_support import REPOSITORY
from s3_server import make_aws_environment

from harness.product import BINARY_DIRECTORY

SCRIPT = """
import coreset, numpy, sys
sources = ("rows.npy", numpy.load("rows.npy"), sys.argv[1])
print([coreset.CoresetKMeans(4, thread_count=2).fit(source).cluster_sizes_.tolist() for source in sources])
"""


def test_wheel_runs_without_the_checkout_and_carries_licenses(tmp_path, rows, s3_server, prefix_uri):
    pip = [sys.executable, "-m", "pip"]
    options = ["--no-index", "--no-build-isolation", "--no-deps"]
    variables = {"BUILD_DIRECTORY": str(BINARY_DIRECTORY.parent)}
    subprocess.run([*pip, "wheel", *options, REPOSITORY], cwd=tmp_path, env=os.environ | variables, check=True)
    subprocess.run([*pip, "install", *options, "--target=site", *tmp_path.glob("*.whl")], cwd=tmp_path, check=True)

    np.save(tmp_path / "rows.npy", rows.astype(np.float64))
    s3_server.write_bytes(f"{prefix_uri}/rows.npy", (tmp_path / "rows.npy").read_bytes())
    isolation = {"cwd": tmp_path, "env": {"PATH": "", "PYTHONPATH": "site", **make_aws_environment(s3_server.endpoint)}}
    output = subprocess.check_output([sys.executable, "-c", SCRIPT, prefix_uri], **isolation)
    assert json.loads(output) == [[300] * 4] * 3
    for name in ("coreset", "coresetd"):
        assert subprocess.check_output([f"site/bin/{name}", "--version"], text=True, **isolation).startswith(name)
    for package in ("libarrow", "libstdcxx", "cli11", "nanobind"):
        assert sum(path.stat().st_size for path in tmp_path.glob(f"site/coreset/licenses/{package}/*")) > 1000, package
