"""The fixtures of the tests that use S3. They need only PyArrow and the client, so the Iceberg tests share them."""

import os
import uuid

import pytest
from s3_server import BUCKET, S3Proxy, S3Server, make_aws_environment

import coreset

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"


@pytest.fixture(scope="session")
def s3_server():
    with S3Server() as server:
        yield server


@pytest.fixture
def s3_proxy(s3_server, monkeypatch):
    """The endpoint of every process that the test starts."""
    with S3Proxy(s3_server) as proxy:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            monkeypatch.delenv(name)
        for name, value in make_aws_environment(proxy.endpoint).items():
            monkeypatch.setenv(name, value)
        yield proxy


@pytest.fixture
def prefix_uri():
    return f"s3://{BUCKET}/{uuid.uuid4().hex[:12]}"


@pytest.fixture
def s3_cluster(s3_proxy, prefix_uri, tmp_path):
    """Two sites, which may read below data/ and write below labels/, in prefix_uri and in tmp_path."""
    roots = {
        "input_roots": [f"{prefix_uri}/data", "s3://archive", tmp_path / "data"],
        "output_roots": [f"{prefix_uri}/labels/", "s3://archive", tmp_path / "labels"],
    }
    with coreset.LocalCluster(tmp_path / "cluster", site_count=2, thread_count=2, **roots) as cluster:
        yield cluster
