"""Rows of 8 and 16 bits take that much disk, and give the results of the same values in float32."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROW_COUNT, DIMENSION = 30_000, 64


def make_rows(value_type):
    random = np.random.default_rng(0)
    rows = 20 * random.normal(size=(6, DIMENSION))[random.integers(0, 6, ROW_COUNT)]
    rows = np.clip(rows + 9 * random.normal(size=rows.shape), -128, 127).astype(np.float32)
    if value_type == "bfloat16":
        return ((rows * 1e6).view(np.uint32) & 0xFFFF0000).view(np.float32)
    return (rows + 128 * (value_type == "uint8")).astype(value_type)


def write_rows(rows, path):
    if path.suffix == ".npy":
        np.save(path, rows)
    elif path.suffix == ".parquet":
        pq.write_table(pa.table({"embedding": pa.FixedSizeListArray.from_arrays(rows.ravel(), DIMENSION)}), path)
    elif path.suffix.endswith("vecs"):
        np.c_[np.full((len(rows), 1), DIMENSION, np.int32).view(rows.dtype), rows].tofile(path)
    else:
        path.write_bytes(np.array(rows.shape, np.uint32).tobytes() + rows.tobytes())
    return path


@pytest.mark.parametrize(
    ("value_type", "size_bytes", "extensions"),
    [
        ("float16", 2, [".npy", ".f16bin", ".parquet"]),
        ("bfloat16", 2, [".fbin"]),
        ("int8", 1, [".i8bin"]),
        ("uint8", 1, [".bvecs", ".u8bin"]),
    ],
)
def test_narrow_rows_give_the_results_of_float32(fleet, tmp_path, value_type, size_bytes, extensions):
    rows = make_rows(value_type)
    float32_path = write_rows(rows.astype(np.float32), tmp_path / "float32.npy")

    def run_jobs(path, dataset, register):
        """Returns the results and the bytes per value of the site's files."""
        earlier_paths = set(fleet.get_disk(fleet.A).rglob("data-*"))
        options = {"dataset": dataset, "partition": "day"}
        fleet.ingest_rows(fleet.A, path, register=register, **options)
        disk_bytes = sum(path.stat().st_size for path in set(fleet.get_disk(fleet.A).rglob("data-*")) - earlier_paths)
        assert fleet.ingest_rows(fleet.A, float32_path, **options)["version"] == 1
        job = fleet.run_job(6, dataset=dataset, allow_empty_sites=True)
        assign_id = fleet.finish_job(fleet.client.assign_labels(job["job_id"]))["job_id"]
        labels = fleet.read_labels(assign_id, fleet.A)
        return (job["digest"], labels["label"], labels["distance"]), disk_bytes / rows.size

    expected, _ = run_jobs(float32_path, "float32", register=True)
    for extension in extensions:
        path = write_rows(rows, tmp_path / f"rows{extension}")
        for register in (False, True):
            results, bytes_per_value = run_jobs(path, f"{extension[1:]}-{register}", register)
            assert results == expected
            assert bytes_per_value == pytest.approx(size_bytes * (1.04 - register) + 0.08, abs=0.05)
