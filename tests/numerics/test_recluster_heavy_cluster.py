"""`recluster` with a warm start, on rows of which most are duplicates of one row."""

import numpy as np


def compute_cost(rows, centers):
    rows, centers = rows.astype(np.float64), centers.astype(np.float64)
    return (rows**2).sum() + ((centers**2).sum(axis=1) - 2 * rows @ centers.T).min(axis=1).sum()


def test_recluster_drops_an_overfit_start_despite_duplicate_rows(fleet):
    random = np.random.default_rng(0)
    means = 0.25 * random.normal(size=(60, 128))
    topics = means[random.integers(60, size=60_000)] + random.normal(size=(60_000, 128))
    rows = random.permutation(np.concatenate([topics, np.full((70_000, 128), 2)]).astype(np.float32))
    for site, site_rows in zip(fleet.SITES, np.array_split(rows, 3), strict=True):
        fleet.ingest_rows(site, site_rows)
    source_id = fleet.run_job(60, epsilon=0.2)["job_id"]
    initial_path = fleet.directory.parent / "initial.npy"
    np.save(initial_path, np.concatenate([np.full((1, 128), 2), topics[:29]]).astype(np.float32))

    def measure_cost(**options):
        job_id = fleet.run_json("recluster", source_id, k=30, **options)["job_id"]
        output_directory = fleet.directory.parent / job_id
        fleet.run_command("fetch", job_id, output_directory=output_directory)
        return compute_cost(rows, np.load(output_directory / "centers.npy"))

    assert measure_cost(initial_centers=initial_path) / measure_cost() <= 1.01
