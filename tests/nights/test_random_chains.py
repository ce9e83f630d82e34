"""A warm night holds epsilon on all rows, or replaces its inherited plan, whatever has entered or left the window."""

from dataclasses import dataclass, field

import numpy as np
import pytest

from harness.evaluation import MAX_COST_RATIO
from harness.product import DEFAULT_EPSILON
from harness.random_chains import draw_chain, run_random_chain
from harness.random_days import RandomDays

WINDOW_DAY_COUNT = 8
DAY_ROW_COUNT = 50_000


def run_checked_chain(days, night_count, directory):
    nights = list(run_random_chain(days, night_count, directory, threads=2))
    assert [violation for night in nights for violation in night.violations] == []
    assert all(night.report["reservoir_row_count"] < night.report["point_count"] / 2 for night in nights)
    return nights


@pytest.mark.parametrize("seed", [2, 5])
def test_floor_holds_through_random_incidents(tmp_path, seed):
    nights = run_checked_chain(draw_chain(seed), 8, tmp_path)

    assert 3 <= sum(night.is_inherited for night in nights) < len(nights)


@pytest.mark.parametrize("seed", [0, 7], ids=["weighted", "unweighted"])
def test_chain_without_incidents_keeps_its_plan(tmp_path, seed):
    nights = run_checked_chain(draw_chain(seed, k=20, reservoir_count=5, incidents_per_window=0), 4, tmp_path)

    assert all(night.is_inherited for night in nights)


@dataclass(frozen=True)
class ScriptedDays(RandomDays):
    """`changes` maps a day to a function that modifies its rows."""

    changes: dict = field(default_factory=dict)

    def draw_day(self, day):
        day_rows = super().draw_day(day)
        if day in self.changes:
            self.changes[day](day_rows.rows, np.random.default_rng(day))
        return day_rows


def shift_rows(row_count):
    def change_rows(rows, random):
        rows[:row_count, 0] += 10_000

    return change_rows


def scatter_rows(rows, random):
    rows[:200] = 10_000 * random.normal(size=rows[:200].shape)


def fill_one_value(rows, random):
    rows[0, 0] = 9_999_999


def fill_most_rows(rows, random):
    rows[:-1000] = 999


def fill_few_rows(rows, random):
    rows[:2] = 999
    rows[2:12] = np.where(random.random(rows[2:12].shape) < 0.75, 999, rows[2:12])


@pytest.mark.parametrize(
    ("change_expired_day", "change_new_day", "dimension", "noise", "reason"),
    [
        (shift_rows(3000), shift_rows(1), 24, 1, "has shrunk"),
        (fill_most_rows, fill_few_rows, 48, 1, "has shrunk"),
        (scatter_rows, fill_one_value, 8, 0.03, "times the cost"),
    ],
    ids=["distant group", "duplicates", "outliers"],
)
def test_plan_is_replaced_when_the_rows_that_shaped_it_expire(
    tmp_path, change_expired_day, change_new_day, dimension, noise, reason
):
    changes = {0: change_expired_day, WINDOW_DAY_COUNT: change_new_day}
    days = ScriptedDays(1, 32, dimension, WINDOW_DAY_COUNT, DAY_ROW_COUNT, noise, None, 0, changes)

    renewed, inherited = run_checked_chain(days, 2, tmp_path)

    assert reason in renewed.report["plan"]["renewal_reason"]
    assert inherited.is_inherited


def scatter_few_rows(rows, random):
    rows[:6] = 10_000 * random.normal(size=rows[:6].shape)


def test_distant_rows_keep_their_weights_beside_heavy_rows(tmp_path):
    days = ScriptedDays(1, 32, 16, WINDOW_DAY_COUNT, 25_000, 0.3, 2.5, 0, {WINDOW_DAY_COUNT: scatter_few_rows})

    [night] = run_checked_chain(days, 1, tmp_path)

    assert night.max_error <= DEFAULT_EPSILON / 4


def replace_noise_with_a_field(rows, random):
    field_vectors = np.random.default_rng(0).normal(size=(32, rows.shape[1]))
    rows += field_vectors[random.integers(32, size=len(rows))]


def add_noise(rows, random):
    rows += random.normal(size=rows.shape)


def test_explained_share_follows_the_rows_under_an_inherited_plan(tmp_path):
    changes = dict.fromkeys(range(5), add_noise) | dict.fromkeys(range(5, 8), replace_noise_with_a_field)
    days = ScriptedDays(1, 32, 64, 5, 25_000, 0.03, None, 0, changes)

    nights = run_checked_chain(days, 3, tmp_path)

    shares = [night.report["accuracy"]["explained_share"] for night in nights]
    assert shares[0] + 0.05 < shares[1] < shares[2] - 0.05
    assert not all(night.is_inherited for night in nights)


def test_one_day_of_a_long_window_can_make_very_different_centers_better(tmp_path):
    k, day_count = 100, 28
    levels = np.random.default_rng(1).normal(size=(k, 32))
    levels -= levels.mean(axis=0)
    levels /= np.linalg.norm(levels, axis=1, keepdims=True)

    def join_two_fields(first_scale):
        def change_rows(rows, random):
            rows[:] = np.hstack(levels[random.integers(k, size=(2, len(rows)))]) + random.normal(0, 0.02, rows.shape)
            rows[:, :32] *= first_scale

        return change_rows

    # The first field gives the better segments, until one day lacks it.
    changes = dict.fromkeys(range(day_count), join_two_fields(1.005)) | {day_count: join_two_fields(0)}
    days = ScriptedDays(1, k, 64, day_count, 4000, 1, None, 0, changes)

    [night] = run_random_chain(days, 1, tmp_path, threads=2)

    assert night.is_inherited
    assert night.violations == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="solutions from scratch differ by up to 1.2% here")
def test_warm_job_costs_as_little_as_a_cold_job_that_finds_a_rare_local_optimum(tmp_path):
    [night] = run_random_chain(draw_chain(2039), 1, tmp_path, threads=2)

    assert night.cost_ratio <= MAX_COST_RATIO
