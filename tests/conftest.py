import os

import pytest

import harness  # noqa: F401 (selects the BLAS kernels before NumPy loads)

pytest.register_assert_rewrite(
    "command_cluster", "numpy_reference", "paused_command", "replicated_site", "restorable_deployment"
)
pytest_plugins = ["failure_reporting", "cluster_fixtures", "object_store_fixtures"]

# Workers of pytest-xdist share the cores.
if worker_count := int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 0)):
    os.environ.setdefault("OMP_NUM_THREADS", str(max(1, len(os.sched_getaffinity(0)) // worker_count)))


@pytest.fixture
def run_dataset(tmp_path):
    """Returns a function that writes a Dataset, runs one job on it with `coreset run` and returns its JobOutput."""
    from harness.arrays import get_thread_count
    from harness.product import run_job

    def run(dataset, **options):
        directory = tmp_path / f"job{len(list(tmp_path.iterdir()))}"
        dataset.write_sites(directory / "input")
        defaults = {"k": dataset.k, "threads": max(2, get_thread_count())}
        return run_job(directory / "input", directory / "output", **(defaults | options))

    return run
