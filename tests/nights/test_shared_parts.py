"""A job that inherits its plan sends and stores only the parts of its new slices."""

import json
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from harness.commands import run_command, start_cluster
from harness.datasets import Shape
from harness.night_kinds import write_days
from harness.night_runner import NightRunner
from harness.nights import select_window
from harness.product import read_output

DAY_SHAPE = Shape(12_000, 64, 16)
WINDOW_DAY_COUNT = 12


class Nights:
    def __init__(self, directory):
        self.directory = directory
        self.runner = NightRunner(directory / "cluster", {"k": DAY_SHAPE.k})

    def select_partitions(self, first_day):
        return select_window(self.directory / "input", first_day, WINDOW_DAY_COUNT)

    def run_night(self, first_day, previous):
        return self.runner.run_night(self.select_partitions(first_day), previous)

    def run_command(self, *arguments, **options):
        return run_command(*arguments, config=self.directory / "cluster" / "cluster.toml", **options)

    def fetch_output(self, job_id):
        self.run_command("fetch", job_id, output_directory=self.directory / job_id)
        return read_output(self.directory / job_id)

    def execute(self, statement, *parameters):
        with closing(sqlite3.connect(self.directory / "cluster" / "jobs.sqlite", timeout=60)) as database, database:
            return database.execute(statement, parameters).fetchall()

    def count_stored_bytes(self, output):
        """Of the values that the job's result lists and that it wrote itself."""
        return self.execute(
            "SELECT SUM(LENGTH(value)) FROM chunks JOIN blobs USING (job_id, key) WHERE job_id = ? AND is_deleted = 0",
            output.report["job_id"],
        )[0][0]


@pytest.fixture
def nights(tmp_path):
    write_days(tmp_path / "input", "none", DAY_SHAPE, WINDOW_DAY_COUNT, WINDOW_DAY_COUNT + 2, seed=0)
    with start_cluster(tmp_path / "cluster", layout=tmp_path / "input", threads=2):
        yield Nights(tmp_path)


def get_reused_share(output):
    return output.report["reuse"]["row_count"] / output.report["coreset_row_count"]


def assert_equal_outputs(output, expected):
    for name in ("points", "weights", "centers"):
        assert np.array_equal(getattr(output, name), getattr(expected, name)), name


def test_ordinary_night_stores_only_its_new_parts_and_outlives_the_job_that_stored_the_others(nights):
    first = nights.run_night(0, None)
    second = nights.run_night(1, first)

    assert second.report["plan"]["is_inherited"]
    assert get_reused_share(second) == pytest.approx(1 - 1 / WINDOW_DAY_COUNT, abs=0.02)
    assert nights.count_stored_bytes(second) < nights.count_stored_bytes(first) / 6

    rerun = nights.fetch_output(
        json.loads(nights.run_command("rerun", second.report["job_id"], wait=True, json=True))["job_id"]
    )
    assert rerun.report["reuse"]["row_count"] == 0
    assert_equal_outputs(rerun, second)

    nights.run_command("delete", first.report["job_id"])
    assert_equal_outputs(nights.fetch_output(second.report["job_id"]), second)
    assert get_reused_share(nights.run_night(2, second)) == pytest.approx(1 - 1 / WINDOW_DAY_COUNT, abs=0.02)


def test_damaged_linked_parts_are_sent_again(nights):
    first = nights.run_night(0, None)
    expected = nights.run_night(1, first)
    nights.execute("UPDATE chunks SET checksum = 0 WHERE job_id = ? AND key LIKE 'coreset/%/1'", first.report["job_id"])

    output = nights.run_night(1, first)

    assert output.report["plan"]["is_inherited"]
    assert get_reused_share(output) < get_reused_share(expected) - 0.2
    assert_equal_outputs(output, expected)


def test_slices_that_lose_a_partition_and_new_plans_reuse_their_rows(nights):
    first = nights.run_night(0, None)
    partitions = nights.select_partitions(0)
    site = min(partitions)
    partitions[site] = partitions[site][3:]

    second = nights.runner.run_night(partitions, first)
    cold = nights.runner.run_night({site: paths[1:] for site, paths in partitions.items()}, None)

    assert second.report["plan"]["is_inherited"]
    assert get_reused_share(second) > 0.999
    assert get_reused_share(cold) > 0.6


def test_inherited_coreset_is_enlarged_for_a_cluster_that_its_anchors_lack_and_the_next_night_plans_anew(nights):
    partitions = nights.select_partitions(1)
    random = np.random.default_rng(0)
    rows = np.load(partitions[min(partitions)][0] / "rows.npy")
    first = nights.runner.run_night(nights.select_partitions(0), None, k=2 * DAY_SHAPE.k)
    row_cost = first.report["estimated_cost"] / first.weights.sum()
    center = first.centers[0] + np.sqrt(3 * row_cost / DAY_SHAPE.dimension) * random.choice(
        [-1, 1], DAY_SHAPE.dimension
    )
    for paths in partitions.values():
        np.save(paths[-1] / "rows.npy", (center + 0.01 * random.normal(size=rows.shape)).astype(np.float32))

    second = nights.runner.run_night(partitions, first, k=2 * DAY_SHAPE.k)
    third = nights.runner.run_night(nights.select_partitions(2), second, k=2 * DAY_SHAPE.k)

    assert second.report["plan"]["is_inherited"], second.report["plan"]
    assert second.report["accuracy"]["attempt_count"] == 2, second.report["accuracy"]
    assert second.report["accuracy"]["estimated_error"] <= 0.05
    assert "enlarge" in third.report["plan"]["renewal_reason"]
