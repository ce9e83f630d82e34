"""The fixtures of the tests that use the Python package or a cluster."""

from contextlib import ExitStack

import numpy as np
import pytest
from fleet import Fleet, make_rows
from replicated_site import ReplicatedSite
from restorable_deployment import RestorableDeployment

import coreset
from harness.product import BINARY_DIRECTORY
from history.postgresql import PostgresqlServer


@pytest.fixture(autouse=True)
def select_program(monkeypatch):
    monkeypatch.setenv("CORESET_PROGRAM", str(BINARY_DIRECTORY / "coreset"))
    monkeypatch.delenv("CORESET_CONFIG", raising=False)


@pytest.fixture
def rows():
    """1,200 rows in 4 separated clusters; row i is in cluster i % 4."""
    random = np.random.default_rng(0)
    return (np.tile(30 * np.eye(4, 6), (300, 1)) + random.normal(size=(1200, 6))).astype(np.float32)


@pytest.fixture
def cluster(rows):
    """Two sites in two regions, each with half of `rows`."""
    with coreset.LocalCluster(site_count=2, thread_count=2) as cluster:
        for site, site_rows in zip(cluster.site_names, np.split(rows, 2), strict=True):
            coreset.ingest_rows(site_rows, site=site, config_path=cluster.config_path)
        yield cluster


@pytest.fixture
def fleet(tmp_path):
    with Fleet(tmp_path) as fleet:
        yield fleet


@pytest.fixture
def site(fleet, tmp_path):
    return ReplicatedSite(fleet, tmp_path)


@pytest.fixture(params=["sqlite", "postgresql"])
def deployment(request, tmp_path):
    """One relay, site a with the first 100 of make_rows(300), and site b with the others."""
    with ExitStack() as stack:
        server = stack.enter_context(PostgresqlServer()) if request.param == "postgresql" else None
        deployment = stack.enter_context(RestorableDeployment(tmp_path, server))
        deployment.start_nodes(make_rows(300))
        yield deployment
