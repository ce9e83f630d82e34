"""Labels follow the order of the input's rows, and features the names of the model."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pytest

import coreset

COLUMN_NAMES = list("abcdef")


@pytest.fixture
def frame(rows):
    return pd.DataFrame(rows, columns=COLUMN_NAMES)


def test_fit_and_predict_order_the_sites_of_a_directory_alike(rows, tmp_path):
    rows = np.random.default_rng(0).permutation(rows)
    for number, site_rows in zip((2, 10), np.split(rows, 2), strict=True):
        (tmp_path / f"east/store-{number}").mkdir(parents=True)
        np.save(tmp_path / f"east/store-{number}/rows.npy", site_rows)
    model = coreset.CoresetKMeans(4, thread_count=2).fit(tmp_path)
    for source in (rows, tmp_path):
        np.testing.assert_array_equal(model.labels_, model.predict(source))


@pytest.mark.parametrize("feature_columns", [["*"], COLUMN_NAMES[::-1]], ids=["wildcard", "names"])
def test_feature_columns_are_put_in_the_order_of_the_model(frame, tmp_path, feature_columns):
    model = coreset.CoresetKMeans(4).fit(frame, feature_columns=["*"])
    frame[COLUMN_NAMES[::-1]].to_parquet(tmp_path / "rows.parquet")
    for source in (frame[COLUMN_NAMES[::-1]], tmp_path / "rows.parquet"):
        np.testing.assert_array_equal(model.predict(source, feature_columns=feature_columns), model.labels_)


def test_renamed_columns_are_taken_by_position_unless_a_name_has_moved(frame):
    model = coreset.CoresetKMeans(4).fit(frame)
    frame = frame.rename(columns={"a": "z"})
    np.testing.assert_array_equal(model.predict(frame, feature_columns=list("zbcdef")), model.labels_)
    with pytest.raises(coreset.InvalidArgumentError, match=r'expected the model.s feature "b"'):
        model.predict(frame, feature_columns=list("bzcdef"))


def test_column_order_of_one_csv_without_a_header_does_not_apply_to_others(rows, tmp_path):
    np.savetxt(tmp_path / "plain.csv", rows, delimiter=",")
    np.savetxt(tmp_path / "reversed.csv", rows[:, ::-1], delimiter=",")
    reversed_names = [f"f{index}" for index in reversed(range(6))]
    with coreset.LocalCluster(site_count=2, region_count=1, thread_count=2) as cluster:
        options = {"site": cluster.site_names[0], "config_path": cluster.config_path}
        coreset.ingest_rows(tmp_path / "plain.csv", **options)
        coreset.ingest_rows(
            tmp_path / "reversed.csv",
            feature_columns=reversed_names,
            site=cluster.site_names[1],
            config_path=cluster.config_path,
        )
        model = coreset.CoresetKMeans(4).fit(coreset.Dataset(cluster.client))
        expected_labels = model.predict(rows)
        np.testing.assert_array_equal(model.predict(tmp_path / "plain.csv"), expected_labels)
        np.testing.assert_array_equal(
            model.predict(tmp_path / "reversed.csv", feature_columns=reversed_names), expected_labels
        )
        coreset.ingest_rows(pd.DataFrame(rows[:100] + 1, columns=COLUMN_NAMES), **options)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dataset with two column orders records neither")
def test_model_of_files_in_two_column_orders_does_not_read_them_by_position(fleet, rows, tmp_path):
    for site, shift in ((fleet.A, 1), (fleet.B, 2)):
        np.savetxt(path := tmp_path / f"{shift}.csv", np.roll(rows, shift, axis=1), delimiter=",")
        fleet.ingest_rows(site, path, feature_columns=[f"f{(index + shift) % 6}" for index in range(6)])
    fleet.ingest_rows(fleet.C, rows[:0])
    model = coreset.CoresetKMeans(4).fit(coreset.Dataset(fleet.client))
    expected_labels = model.predict(rows)
    with suppress(coreset.InvalidArgumentError):
        np.testing.assert_array_equal(model.predict(tmp_path / "1.csv"), expected_labels)


def test_model_of_reordered_columns_without_a_header_needs_the_option(frame, tmp_path):
    frame.to_csv(path := tmp_path / "rows.csv", header=False, index=False)
    names = [f"f{index}" for index in (5, 0, 1, 2, 3, 4)]
    model = coreset.CoresetKMeans(4, thread_count=2).fit(path, feature_columns=names)
    with pytest.raises(coreset.InvalidArgumentError, match="pass --feature-columns f5,f0,f1,f2,f3,f4"):
        model.predict(path)
    np.testing.assert_array_equal(model.predict(path, feature_columns=names), model.labels_)
    frame[list("fabcde")].to_csv(path, header=False, index=False)
    np.testing.assert_array_equal(model.predict(path, feature_columns=["*"]), model.labels_)


def test_model_without_names_refuses_files_whose_columns_differ(frame, rows, tmp_path):
    model = coreset.CoresetKMeans(4).fit(rows)
    frame.to_parquet(tmp_path / "1.parquet")
    frame[COLUMN_NAMES[::-1]].to_parquet(tmp_path / "2.parquet")
    with pytest.raises(coreset.InvalidArgumentError, match='column="f" where an earlier file has "a"'):
        model.predict(tmp_path)
    np.testing.assert_array_equal(model.predict(tmp_path, feature_columns=COLUMN_NAMES), np.tile(model.labels_, 2))


@pytest.mark.parametrize("is_reordered", [False, True])
def test_initial_centers_are_checked_against_rows_that_arrive_after_the_submission(fleet, frame, is_reordered):
    job = fleet.client.submit_job(4, initial_centers=frame[:4], last_partition="1", excluded_sites=[fleet.B, fleet.C])
    fleet.ingest_rows(fleet.A, frame[COLUMN_NAMES[::-1]] if is_reordered else frame, partition="1")
    if is_reordered:
        with pytest.raises(coreset.InvalidArgumentError, match='initial centers have column="a" at index=0'):
            fleet.finish_job(job)
        assert fleet.client.get_job(job["job_id"])["state"] == "refused"
    else:
        assert fleet.finish_job(job)["point_count"] == len(frame)
