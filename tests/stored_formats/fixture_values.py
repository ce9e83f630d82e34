"""Reads the values of a fixture through the public interfaces."""

import hashlib
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import coreset

CLUSTER_OPTIONS = {"site_count": 3, "region_count": 2, "thread_count": 2}
REPORT_KEYS = ("kind", "parameters", "versions", "point_count", "dimension", "center_count", "cluster_sizes", "bytes")


def summarize_array(array):
    return {"dtype": array.dtype.str, "shape": list(array.shape), "sha256": hashlib.sha256(array).hexdigest()}


def summarize_centers(centers):
    """Centers that float32 holds exactly are recorded in that type."""
    rounded_centers = centers.astype(np.float32)
    return summarize_array(rounded_centers if np.array_equal(rounded_centers, centers) else centers)


def read_job(client, job_id):
    report = client.fetch_report(job_id)
    values = {"report": {key: report[key] for key in REPORT_KEYS}}
    values["centers"] = summarize_centers(client.fetch_centers(job_id))
    if report["kind"] != "assign":
        output = client.fetch_output(job_id)
        values["report"]["accuracy"] = report["accuracy"]
        values["points"] = summarize_array(output.coreset_points)
        values["weights"] = summarize_array(output.coreset_weights)
    return values


def read_labels(cluster, job_id, site, scratch_directory, replica_of=None):
    path = Path(scratch_directory, "labels.parquet")
    coreset.export_labels(job_id, path, site=site, replica_of=replica_of, config_path=cluster.config_path)
    return pq.read_table(path).to_pydict()
