"""Rows with a column that float32 does not hold exactly."""

import numpy as np
import pandas as pd

DATE, SECONDS, NANOSECONDS = 20300131, 1800000033, 1800000003333333333


def make_frame(snapshot, row_count=3000):
    """Three clusters in the columns x and y, and the column `snapshot`."""
    generator = np.random.default_rng(0)
    rows = generator.normal(size=(row_count, 2)) + np.array([[0, 0], [8, 0], [0, 8]])[np.arange(row_count) % 3]
    return pd.DataFrame(rows, columns=["x", "y"]).assign(snapshot=snapshot)


def finish_job(cluster, job):
    return cluster.client.fetch_output(cluster.client.wait_for_job(job["job_id"])["job_id"])


def compute_cost(rows, centers, weights=1):
    return np.sum(weights * ((np.asarray(rows, np.float64)[:, None] - centers) ** 2).sum(axis=2).min(axis=1))
