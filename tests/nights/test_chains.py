"""The accuracy floor holds on every night of a chain of warm jobs, while a change passes through the window."""

import pytest

from harness.chains import list_violations, make_chain, run_chain

# A night replaces a sixth of the rows, which is little enough for an inherited plan.
WINDOW_DAY_COUNT = 6
CHAIN_NAMES = (
    *("stationary", "revisions", "standardized", "cosine", "image_patches", "transient_outliers", "sales_peak"),
    *("weak_topics", "varying_columns_slow", "overtaking_field_slow", "hidden_field", "changing_unit"),
)


@pytest.mark.parametrize("name", CHAIN_NAMES)
def test_floor_holds_on_every_night(tmp_path, name):
    chain = make_chain(name, k=16, dimension=36, night_count=WINDOW_DAY_COUNT + 2, window_day_count=WINDOW_DAY_COUNT)

    nights = list(run_chain(chain, tmp_path, attack_step_count=20, threads=2))

    assert list_violations(chain, nights) == []
    reports = [night.report for night in nights[1:]]
    assert all(report["reservoir_row_count"] < report["point_count"] / 3 for report in reports)
    # The scales follow every row, so a standardized job always makes a new plan.
    assert any(report["plan"]["is_inherited"] for report in reports) == (name != "standardized")
    if name == "stationary":
        assert all(report["plan"]["is_inherited"] and report["solver"]["is_warm_start_kept"] for report in reports)


def test_large_job_finds_weak_topics_as_they_arise(tmp_path):
    sizes = {"window_day_count": 12, "day_row_count": 45_000}
    chain = make_chain("weak_topics_slow", k=256, dimension=64, night_count=8, cold_job_interval=4, **sizes)

    nights = list(run_chain(chain, tmp_path, threads=2))

    assert list_violations(chain, nights) == []
    assert all(night.report["solver"]["is_cold_solved"] for night in nights)
