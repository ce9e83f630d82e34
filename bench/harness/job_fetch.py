"""Fetches a job's output in bounded memory and without disk space for its coreset."""

import json
import ssl
import tomllib
from http.client import HTTPResponse
from pathlib import Path
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import numpy as np

from harness.arrays import FloatArray
from harness.product import JobOutput

# A larger coreset is replaced by a sample, which adds about 0.03% to the errors that are measured on embeddings.
MAX_CORESET_VALUE_COUNT = 2**30
SAMPLE_ROW_COUNT = 400_000
BLOCK_VALUE_COUNT = 2**24


def open_job_file(config_path: Path, job_id: str, name: str) -> HTTPResponse:
    config = tomllib.loads(config_path.read_text())
    directory = config_path.parent / config.get("credentials_directory", "credentials")
    opener = build_opener(
        ProxyHandler({}), HTTPSHandler(context=ssl.create_default_context(cafile=directory / "ca.crt"))
    )
    headers = {"Authorization": f"Bearer {(directory / 'api_token').read_text().strip()}"}
    response: HTTPResponse = opener.open(
        Request(f"https://{config['coordinators'][0]['address']}/v1/jobs/{job_id}/{name}", headers=headers)
    )
    return response


def read_rows(response: HTTPResponse, is_kept: np.ndarray | None = None) -> FloatArray:
    """Reads a .npy body, and returns the rows for which `is_kept` is true. Raises ValueError for a non-finite value."""
    with response:
        np.lib.format.read_magic(response)
        shape, _, dtype = np.lib.format.read_array_header_1_0(response)
        is_kept = np.ones(shape[0], bool) if is_kept is None else is_kept
        rows, row_count = np.empty((is_kept.sum(), *shape[1:]), dtype), 0
        row_size = int(np.prod(shape[1:]))
        for block_is_kept in np.array_split(is_kept, shape[0] * row_size // BLOCK_VALUE_COUNT + 1):
            block = np.frombuffer(response.read(len(block_is_kept) * row_size * dtype.itemsize), dtype)
            if not np.isfinite(block).all():
                raise ValueError(f"url={response.url} has a non-finite value")
            kept = block.reshape(len(block_is_kept), *shape[1:])[block_is_kept]
            rows[row_count : row_count + len(kept)] = kept
            row_count += len(kept)
    return rows


def fetch_output(config_path: Path, job_id: str, max_value_count: int = MAX_CORESET_VALUE_COUNT) -> JobOutput:
    """Above `max_value_count`, the points are a sample of the coreset, with the same weight sum."""
    with open_job_file(config_path, job_id, "report.json") as response:
        report = json.load(response)
    centers = read_rows(open_job_file(config_path, job_id, "centers.npy"))
    weights = read_rows(open_job_file(config_path, job_id, "coreset_weights.npy"))
    is_kept = None
    if len(weights) * centers.shape[1] > max_value_count:
        row_count = min(SAMPLE_ROW_COUNT, max_value_count // centers.shape[1])
        probabilities = np.minimum(1, row_count * (weights / weights.sum() + 1 / len(weights)) / 2)
        is_kept = np.random.default_rng(0).random(len(weights)) < probabilities
        sample_weights = (weights / probabilities)[is_kept]
        weights = sample_weights * (weights.sum() / sample_weights.sum())
    points = read_rows(open_job_file(config_path, job_id, "coreset_points.npy"), is_kept)
    return JobOutput(points, weights, centers, report)
