"""Warm starts after a constant column, such as a snapshot's time, has changed to several values."""

import numpy as np
import pytest

import coreset

MEANS = 5 * np.random.default_rng(0).normal(size=(12, 4))
TODAY, TOMORROW = 1800000000, 1800086400


def make_rows(row_count, time, missing_count=0):
    random = np.random.default_rng(time)
    features = MEANS[random.integers(0, 12, row_count)] + 0.3 * random.normal(size=(row_count, 4))
    return np.c_[features, np.where(np.arange(row_count) < missing_count, 0, time)]


def run_warm_start(fleet, rows, k, *, first_rows=None, first_k=12, **options):
    """Returns the job's drift and the exact number of rows that kept their label."""
    fleet.ingest_rows(fleet.A, make_rows(6000, TODAY) if first_rows is None else first_rows)
    first_id = fleet.run_job(first_k, allow_empty_sites=True, **options)["job_id"]
    fleet.ingest_rows(fleet.A, rows, replace=True)
    report = fleet.run_job(k, allow_empty_sites=True, warm_start_job_id=first_id, **options)
    assign_id = fleet.finish_job(fleet.client.assign_labels(report["job_id"], comparison_job_id=first_id))["job_id"]
    return report["drift"], sum(fleet.client.fetch_profile(assign_id)["moves"]["unmoved_row_counts"])


@pytest.mark.parametrize("k", [12, 13])
def test_warm_start_keeps_its_ids_if_a_changed_constant_has_outliers(fleet, k):
    assert run_warm_start(fleet, make_rows(6000, TOMORROW, missing_count=3), k)[1] > 5000


def test_unchanged_rows_keep_their_ids_if_most_rows_have_a_new_constant(fleet):
    drift, unmoved_count = run_warm_start(fleet, np.r_[make_rows(6000, TODAY), make_rows(6200, TOMORROW)], 24)
    assert unmoved_count == 6000
    assert drift["distances"] == [0] * 12
    assert drift["relocated_ids"] == []


def test_changed_row_share_if_a_standardized_changed_constant_has_outliers(fleet):
    drift, unmoved_count = run_warm_start(fleet, make_rows(6000, TOMORROW, missing_count=3), 13, standardize=True)
    assert drift["changed_row_share"] == pytest.approx(1 - unmoved_count / 6000, abs=0.01)


def test_late_rows_with_the_previous_constant_take_no_id(fleet):
    assert run_warm_start(fleet, np.r_[make_rows(6000, TOMORROW), make_rows(3, TODAY)], 13)[1] == 6000


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize(
    ("time", "other_count", "other_time", "k"),
    [(TOMORROW, 0, 0, 12), (TOMORROW, 3, 0, 13), (TODAY, 6200, TOMORROW, 24)],
)
def test_fit_in_memory_keeps_the_ids_of_its_initial_centers(dtype, time, other_count, other_time, k):
    first = coreset.CoresetKMeans(12, thread_count=2).fit(make_rows(6000, TODAY).astype(dtype))
    rows = np.r_[make_rows(6000, TODAY), make_rows(other_count, other_time)].astype(dtype)
    rows[:6000, -1] = time
    second = coreset.CoresetKMeans(k, init=first.cluster_centers_, thread_count=2).fit(rows)
    np.testing.assert_array_equal(second.labels_[:6000], first.labels_)


def make_new_segment(row_count):
    return np.r_[MEANS[0] + 1, 20] + 0.3 * np.random.default_rng(1).normal(size=(row_count, 5))


def test_new_segment_in_a_zero_column_takes_no_id_on_fewer_rows(fleet):
    first_rows = make_rows(7000, 0)
    assert run_warm_start(fleet, np.r_[first_rows[:1000], make_new_segment(300)], 13, first_rows=first_rows)[1] == 1000


def test_new_segment_in_a_zero_column_takes_no_id_of_the_initial_centers():
    rows = make_rows(1000, 0)
    first = coreset.CoresetKMeans(12, thread_count=2).fit(rows)
    second = coreset.CoresetKMeans(13, init=first.cluster_centers_, thread_count=2)
    np.testing.assert_array_equal(second.fit(np.r_[rows, make_new_segment(300)]).labels_[:1000], first.labels_)


def test_warm_start_keeps_its_ids_if_the_previous_constant_had_outliers(fleet):
    first_rows, rows = (make_rows(6000, time, missing_count=3) for time in (TODAY, TOMORROW))
    assert run_warm_start(fleet, rows, 13, first_rows=first_rows, first_k=13)[1] > 5000


def test_no_id_is_relocated_if_a_standardized_column_becomes_constant(fleet):
    random = np.random.default_rng(0)
    features = np.repeat(5 * random.normal(size=(12, 20)), 500, axis=0) + 0.3 * random.normal(size=(6000, 20))
    first_rows, rows = (np.c_[features, scale * random.lognormal(0, 0.5, 6000)] for scale in (1000, 0))
    assert run_warm_start(fleet, rows, 12, first_rows=first_rows, standardize=True)[0]["relocated_ids"] == []


@pytest.mark.parametrize("deviation", [0, 1])
def test_no_initial_center_is_relocated_if_a_wide_standardized_column_becomes_constant_or_noise(fleet, deviation):
    random = np.random.default_rng(0)
    means = np.c_[5 * random.normal(size=(12, 20)), random.uniform(0, 1000, 12)]
    rows = np.repeat(means, 500, axis=0) + 0.3 * random.normal(size=(6000, 21))
    rows[:, -1] = deviation * random.normal(size=6000)
    fleet.ingest_rows(fleet.A, rows)
    report = fleet.run_job(12, allow_empty_sites=True, standardize=True, initial_centers=means)
    assert report["drift"]["relocated_ids"] == []
    centers = fleet.client.fetch_centers(report["job_id"]) * report["feature_scale"] + report["feature_mean"]
    np.testing.assert_allclose(centers[:, :-1], means[:, :-1], atol=0.2)


@pytest.mark.parametrize(("k", "dimension"), [(1000, 2), (300, 64)])
def test_advancing_time_changes_no_label_of_many_unseparated_segments(fleet, k, dimension):
    features = np.random.default_rng(0).normal(size=(200_000, dimension))
    first_rows, rows = (np.c_[features, np.full(len(features), time)] for time in (TODAY, TOMORROW))
    drift, _ = run_warm_start(fleet, rows, k, first_rows=first_rows, first_k=k)
    assert drift["relocated_ids"] == []
    assert drift["changed_row_share"] < 0.01


def test_late_rows_do_not_take_the_only_id(fleet):
    rows = np.r_[make_rows(6000, 1000), make_rows(3, 0)]
    assert run_warm_start(fleet, rows, 2, first_rows=make_rows(6000, 0), first_k=1)[1] == 6000


def test_standardized_late_rows_take_no_id(fleet):
    random = np.random.default_rng(0)
    features = np.tile(5 * random.normal(size=(12, 32)), (550, 1)) + 0.3 * random.normal(size=(6600, 32))
    first_rows = np.c_[features[:6000], np.full(6000, TODAY)]
    rows = np.c_[features, np.repeat([TOMORROW, TODAY], [6000, 600])]
    assert run_warm_start(fleet, rows, 24, first_rows=first_rows, standardize=True)[1] == 6000


def test_new_segment_with_most_rows_takes_no_id(fleet):
    first_rows = make_rows(7000, 0)
    assert run_warm_start(fleet, np.r_[first_rows[:1000], make_new_segment(1100)], 13, first_rows=first_rows)[1] == 1000


def test_new_segment_in_a_zero_column_takes_no_id_if_the_time_advances(fleet):
    first_rows = np.c_[make_rows(7000, 0), np.full(7000, TODAY)]
    rows = np.c_[np.r_[first_rows[:1000, :-1], make_new_segment(300)], np.full(1300, TOMORROW)]
    assert run_warm_start(fleet, rows, 13, first_rows=first_rows)[1] == 1000


def test_new_segments_take_no_id_of_the_initial_centers():
    random = np.random.default_rng(0)
    means = 5 * random.normal(size=(16, 32))
    rows = np.repeat(means, [250] * 12 + [500] * 4, axis=0) + 0.3 * random.normal(size=(5000, 32))
    first = coreset.CoresetKMeans(12, thread_count=2).fit(rows[:3000])
    second = coreset.CoresetKMeans(16, init=first.cluster_centers_, thread_count=2).fit(rows)
    np.testing.assert_array_equal(second.labels_[:3000], first.labels_)


def test_pooled_late_rows_take_no_id(fleet):
    random = np.random.default_rng(0)
    features = np.tile(5 * random.normal(size=(12, 32)), (550, 1)) + 0.3 * random.normal(size=(6600, 32))
    first_rows = np.c_[features[:6000], np.zeros(6000)]
    rows = np.c_[features, np.repeat([86400, 0], [6000, 600])]
    assert run_warm_start(fleet, rows, 13, first_rows=first_rows)[1] == 6000


@pytest.mark.parametrize(("day", "late_day"), [(2, 1), (7, 6), (2, -1)])
def test_late_rows_of_another_day_take_no_id(fleet, day, late_day):
    rows = np.r_[make_rows(6000, 86400 * (10 + day)), make_rows(3, 86400 * (10 + late_day))]
    assert run_warm_start(fleet, rows, 13, first_rows=make_rows(6000, 86400 * 10))[1] == 6000


@pytest.mark.parametrize("late_count", [90, 600])
def test_standardized_late_rows_take_no_id_of_the_initial_centers(late_count):
    random = np.random.default_rng(0)
    means = 5 * random.normal(size=(12, 32))
    labels = np.arange(3000 + late_count) % 12
    rows = np.c_[means[labels] + 0.3 * random.normal(size=(len(labels), 32)), np.repeat([86400, 0], [3000, late_count])]
    model = coreset.CoresetKMeans(24, init=np.c_[means, np.zeros(12)], standardize=True, thread_count=2).fit(rows)
    np.testing.assert_array_equal(model.labels_[:3000], labels[:3000])


def test_fit_in_memory_keeps_its_ids_if_all_values_grow():
    random = np.random.default_rng(2)
    rows = np.repeat(5 * random.normal(size=(8, 2)), 100, axis=0) + 0.1 * random.normal(size=(800, 2))
    first = coreset.CoresetKMeans(8, thread_count=2).fit(rows)
    second = coreset.CoresetKMeans(8, init=first.cluster_centers_, thread_count=2).fit(1.2 * rows)
    np.testing.assert_array_equal(second.labels_, first.labels_)


def test_standardized_new_segment_with_most_rows_takes_no_id(fleet):
    random = np.random.default_rng(0)
    means = 5 * random.normal(size=(12, 32))
    first_rows = np.c_[np.tile(means, (500, 1)) + 0.3 * random.normal(size=(6000, 32)), np.zeros(6000)]
    rows = np.r_[first_rows[:1000], np.r_[means[0] + 1, 200] + 0.3 * random.normal(size=(1100, 33))]
    assert run_warm_start(fleet, rows, 13, first_rows=first_rows, standardize=True)[1] == 1000


@pytest.mark.parametrize(("other_day", "other_count", "k"), [(-1, 3, 13), (-1, 600, 24), (1, 3, 13)])
@pytest.mark.parametrize("large_segment_row_count", [0, 8000])
def test_ids_are_kept_if_both_jobs_have_rows_of_another_day(fleet, other_day, other_count, k, large_segment_row_count):
    first_rows = make_rows(6000 + large_segment_row_count, TODAY)
    first_rows[6000:, :4] = MEANS[0] + 0.05 * np.random.default_rng(0).normal(size=(large_segment_row_count, 4))
    first_rows = np.r_[first_rows, make_rows(other_count, TODAY + 86400 * other_day)]
    fleet.ingest_rows(fleet.A, first_rows)
    first_id = fleet.run_job(k, allow_empty_sites=True)["job_id"]
    rows = first_rows + np.array([0.05, 0.05, 0.05, 0.05, 86400])
    fleet.ingest_rows(fleet.A, rows, replace=True)
    report = fleet.run_job(k, allow_empty_sites=True, warm_start_job_id=first_id)

    def find_labels(points, job_id):
        return np.square(points[:, None] - fleet.client.fetch_centers(job_id)).sum(axis=2).argmin(axis=1)

    assert report["drift"]["relocated_ids"] == []
    assert report["drift"]["changed_row_share"] is None
    assert not report["segment_warning"]
    np.testing.assert_array_equal(find_labels(rows, report["job_id"]), find_labels(first_rows, first_id))


def test_ids_are_kept_if_both_standardized_jobs_have_many_late_rows(fleet):
    random = np.random.default_rng(0)
    features = np.tile(5 * random.normal(size=(12, 32)), (550, 1)) + 0.3 * random.normal(size=(6600, 32))
    first_rows, rows = (np.c_[features, np.repeat([time, time - 86400], [6000, 600])] for time in (TODAY, TOMORROW))
    drift, kept_count = run_warm_start(fleet, rows, 24, first_rows=first_rows, first_k=24, standardize=True)
    assert drift["relocated_ids"] == []
    assert kept_count >= 6000


def advance_first_segment(offset=0, late_count=3):
    """Returns today's rows, in which all but `late_count` rows of segment 0 have tomorrow's time and `offset` added."""
    rows = make_rows(6000, TODAY)
    segment_indexes = np.flatnonzero(np.linalg.norm(rows[:, :4] - MEANS[0], axis=1) < 2)
    rows[segment_indexes[late_count:]] += [offset] * 4 + [TOMORROW - TODAY]
    return rows


@pytest.mark.parametrize("offset", [0, 0.5])
def test_late_rows_take_no_id_if_only_their_segment_has_a_new_constant(fleet, offset):
    assert run_warm_start(fleet, advance_first_segment(offset), 13)[1] >= 5990


@pytest.mark.parametrize("late_count", [0, 3])
def test_only_segment_with_a_new_constant_keeps_the_id_of_its_initial_center(late_count):
    first = coreset.CoresetKMeans(12, thread_count=2).fit(make_rows(6000, TODAY))
    second = coreset.CoresetKMeans(13 if late_count else 12, init=first.cluster_centers_, thread_count=2)
    assert np.sum(second.fit(advance_first_segment(late_count=late_count)).labels_ == first.labels_) >= 5990


@pytest.mark.parametrize("other_day", [-1, 1])
def test_ids_are_kept_if_an_initial_center_has_another_day(other_day):
    rows = np.r_[make_rows(6000, TODAY), make_rows(3, TODAY + 86400 * other_day)]
    first = coreset.CoresetKMeans(13, thread_count=2).fit(rows)
    rows[:, -1] += 86400
    second = coreset.CoresetKMeans(13, init=first.cluster_centers_, thread_count=2).fit(rows)
    np.testing.assert_array_equal(second.labels_, first.labels_)
    assert second.report_["drift"]["relocated_ids"] == []
