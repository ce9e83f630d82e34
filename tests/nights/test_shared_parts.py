"""A job that inherits its plan sends and stores only the parts of its new slices."""

import json
import sqlite3
from contextlib import closing

import numpy as np
import pytest

from harness.commands import CommandError, run_command, start_cluster
from harness.datasets import Shape
from harness.evaluation import compute_coreset_error
from harness.night_kinds import write_days
from harness.night_runner import NightRunner
from harness.nights import select_window
from harness.product import read_output

DAY_SHAPE = Shape(12_000, 64, 16)
WINDOW_DAY_COUNT = 12
DATA_LOSS_EXIT_STATUS = 9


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

    def rerun_job(self, output):
        job = json.loads(self.run_command("rerun", output.report["job_id"], wait=True, json=True))
        return self.fetch_output(job["job_id"])

    def execute(self, statement, *parameters):
        with closing(sqlite3.connect(self.directory / "cluster" / "jobs.sqlite", timeout=60)) as database, database:
            return database.execute(statement, parameters).fetchall()

    def damage_parts(self, output, operator, later_output):
        """Damages one part of each slice of `output` that is IN, or NOT IN, `later_output`."""
        self.execute(
            "UPDATE chunks SET checksum = 0 WHERE job_id = ? AND key LIKE 'coreset/%/1'"
            f" AND key {operator} (SELECT key FROM blobs WHERE job_id = ?)",
            output.report["job_id"],
            later_output.report["job_id"],
        )

    def expect_rerun_data_loss(self, output, damaged_output):
        with pytest.raises(CommandError, match=f"job_id={damaged_output.report['job_id']}, which is damaged") as error:
            self.rerun_job(output)
        assert error.value.exit_status == DATA_LOSS_EXIT_STATUS

    def has_inherited_clusters(self, output):
        statement = "SELECT holder_id <> job_id FROM blobs WHERE job_id = ? AND key = 'partition_centers'"
        return self.execute(statement, output.report["job_id"])[0][0] == 1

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


def compute_cost(output, centers):
    return output.weights @ np.min([((output.points - center) ** 2).sum(axis=1) for center in centers], axis=0)


def assert_equal_outputs(output, expected):
    for name in ("points", "weights", "centers"):
        assert np.array_equal(getattr(output, name), getattr(expected, name)), name


def test_ordinary_night_stores_only_its_new_parts_and_outlives_the_job_that_stored_the_others(nights):
    first = nights.run_night(0, None)
    second = nights.run_night(1, first)

    assert second.report["plan"]["is_inherited"]
    assert get_reused_share(second) == pytest.approx(1 - 1 / WINDOW_DAY_COUNT, abs=0.02)
    assert nights.count_stored_bytes(second) < nights.count_stored_bytes(first) / 6

    rerun = nights.rerun_job(second)
    assert rerun.report["reuse"]["row_count"] == 0
    assert_equal_outputs(rerun, second)

    nights.run_command("delete", first.report["job_id"])
    assert_equal_outputs(nights.fetch_output(second.report["job_id"]), second)
    assert get_reused_share(nights.run_night(2, second)) == pytest.approx(1 - 1 / WINDOW_DAY_COUNT, abs=0.02)


def test_damaged_linked_parts_are_sent_again(nights):
    first = nights.run_night(0, None)
    expected = nights.run_night(1, first)
    nights.damage_parts(first, "IN", expected)

    output = nights.run_night(1, first)

    assert output.report["plan"]["is_inherited"]
    assert get_reused_share(output) < get_reused_share(expected) - 0.2
    assert_equal_outputs(output, expected)


def test_inherited_moments_calibrate_like_those_of_all_rows_which_replace_them_after_damage(nights):
    first = nights.run_night(0, None)
    inherited = nights.run_night(1, first)
    nights.damage_parts(first, "NOT IN", inherited)

    exact = nights.run_night(1, first)

    assert nights.has_inherited_clusters(inherited)
    assert not nights.has_inherited_clusters(exact)
    assert np.array_equal(inherited.centers, exact.centers)
    assert inherited.weights.sum() == pytest.approx(exact.weights.sum(), rel=1e-9)
    random = np.random.default_rng(0)
    deviation = np.sqrt(exact.report["estimated_cost"] / exact.weights.sum() / DAY_SHAPE.dimension)
    for centers in (
        exact.centers,
        exact.centers[::4],
        exact.centers + random.normal(0, deviation, exact.centers.shape),
    ):
        assert compute_cost(inherited, centers) == pytest.approx(compute_cost(exact, centers), rel=1e-3)

    # The damage has changed the weights, so a rerun must not report them as the original's.
    nights.expect_rerun_data_loss(inherited, first)
    nights.damage_parts(first, "IN", inherited)
    assert_equal_outputs(nights.run_night(1, first), exact)


@pytest.mark.parametrize("key_pattern", ["plan", "moments", "coreset/%/index/%"])
def test_rerun_reports_data_loss_only_if_its_original_has_used_the_damaged_blob(nights, key_pattern):
    first = nights.run_night(0, None)
    inherited = nights.run_night(1, first)
    nights.execute(
        "UPDATE chunks SET checksum = 0 WHERE job_id = ? AND key LIKE ?", first.report["job_id"], key_pattern
    )
    after_damage = nights.run_night(1, first)

    nights.expect_rerun_data_loss(inherited, first)
    assert_equal_outputs(nights.rerun_job(after_damage), after_damage)


@pytest.mark.xfail(strict=True, raises=CommandError, reason="the result does not record which sums were damaged")
def test_rerun_repeats_a_job_that_met_damage_after_that_is_repaired(nights):
    first = nights.run_night(0, None)
    job_id = first.report["job_id"]
    checksums = nights.execute("SELECT checksum, rowid FROM chunks WHERE job_id = ?", job_id)
    nights.damage_parts(first, "NOT IN", nights.run_night(1, first))
    after_damage = nights.run_night(1, first)
    for checksum, row_id in checksums:
        nights.execute("UPDATE chunks SET checksum = ? WHERE rowid = ?", checksum, row_id)

    assert_equal_outputs(nights.rerun_job(after_damage), after_damage)


def test_inherited_night_is_calibrated_if_a_small_distant_group_holds_most_of_a_clusters_cost(tmp_path):
    random = np.random.default_rng(0)
    means = random.normal(0, 1000, (DAY_SHAPE.k, 8))
    for day in range(WINDOW_DAY_COUNT + 1):
        (directory := tmp_path / "input" / "region" / "site" / f"day={day:03}").mkdir(parents=True)
        rows = random.normal(random.choice(means, DAY_SHAPE.row_count))
        rows[:30] = random.normal(means[0] + 100, 1, (30, 8))
        np.save(directory / "rows.npy", rows.astype(np.float32))

    with start_cluster(tmp_path / "cluster", layout=tmp_path / "input", threads=2):
        nights = Nights(tmp_path)
        output = nights.run_night(1, nights.run_night(0, None))

    assert output.report["plan"]["is_inherited"]
    assert compute_cost(output, output.centers) == pytest.approx(output.report["estimated_cost"], rel=1e-3)


def test_coreset_holds_epsilon_if_a_new_group_lies_between_the_earlier_and_the_current_boundary(tmp_path):
    """The center at 1 moves to 0.96 on the first night. The group of the second is then nearer to it than to -1."""
    random = np.random.default_rng(0)
    days = []
    for day in range(WINDOW_DAY_COUNT + 2):
        means = np.array([[-1, 0], [0.5 if day == WINDOW_DAY_COUNT else 1, 0], [0, 10], [0, -10], [-0.01, 0]])
        labels = np.repeat(range(5), [1500, 1500, 1500, 1500, 1200 * (day > WINDOW_DAY_COUNT)])
        rows = random.normal(0, 0.044, (len(labels), 128)).astype(np.float32)
        rows[:, 0] = 0
        rows[:, :2] += means[labels]
        days.append(rows)
        (directory := tmp_path / "input" / "region" / "site" / f"day={day:03}").mkdir(parents=True)
        np.save(directory / "rows.npy", rows)

    with start_cluster(tmp_path / "cluster", layout=tmp_path / "input", threads=2):
        nights, output = Nights(tmp_path), None
        for first_day in range(3):
            output = nights.runner.run_night(nights.select_partitions(first_day), output, k=4)

    assert output.report["plan"]["is_inherited"]
    for positions in ((-2.4, 0.6), (-0.6, 2.4)):
        centers = np.zeros((4, 128))
        centers[:2, 0], centers[2:, 1] = positions, (10, -10)
        assert abs(compute_coreset_error(np.concatenate(days[2:]), output, centers)) <= 0.01


def test_coreset_holds_epsilon_if_the_center_of_a_few_outliers_is_relocated_to_many_rows(tmp_path):
    """Most outliers leave with the first day, so their center then splits a pair of tight clusters."""
    random = np.random.default_rng(0)
    means = random.normal(0, 10, (18, 32))
    # Splitting the pair gains 0.3% of the cost, and the last 11 outliers then cost 0.1%.
    pair_offset, outlier_distance = np.sqrt(0.003 * 32), np.sqrt(0.001 * 32 * 6000 * WINDOW_DAY_COUNT / 11)
    days = []
    for day in range(WINDOW_DAY_COUNT + 1):
        broad_rows = random.normal(random.choice(means, 6000))
        pair_rows = random.normal(0, 0.002, (6000, 32))
        pair_rows[:, 0] += pair_offset * random.choice([-1, 1], 6000)
        outlier_count = 200 if day == 0 else int(day < WINDOW_DAY_COUNT)
        outliers = random.normal(0, 0.3 * outlier_distance / np.sqrt(32), (outlier_count, 32))
        outliers[:, 1] += outlier_distance
        days.append(np.concatenate([broad_rows, pair_rows, outliers]).astype(np.float32))
        (directory := tmp_path / "input" / "region" / "site" / f"day={day:03}").mkdir(parents=True)
        np.save(directory / "rows.npy", days[-1])

    with start_cluster(tmp_path / "cluster", layout=tmp_path / "input", threads=2):
        nights, output = Nights(tmp_path), None
        for first_day in range(2):
            output = nights.runner.run_night(nights.select_partitions(first_day), output, k=20)

    assert output.report["plan"]["is_inherited"]
    heaviest_points = output.points[np.argsort(output.weights)[-2:]]
    centers = np.concatenate([means, heaviest_points])
    assert abs(compute_coreset_error(np.concatenate(days[1:]), output, centers)) <= 0.01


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


def test_plan_is_replaced_after_the_solve_for_a_cluster_that_its_anchors_lack(nights):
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
    rerun = nights.rerun_job(second)
    third = nights.runner.run_night(
        partitions | {min(partitions): partitions[min(partitions)][1:]}, second, k=2 * DAY_SHAPE.k
    )

    assert "under the final centers" in second.report["plan"]["renewal_reason"]
    assert second.report["accuracy"]["attempt_count"] == 1
    assert second.report["accuracy"]["estimated_error"] <= 0.05
    assert_equal_outputs(rerun, second)
    assert third.report["plan"]["job_id"] == second.report["job_id"]
