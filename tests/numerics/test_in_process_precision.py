"""Arrays and tables whose values are at the limits of float32 or float64."""

import numpy as np
import pandas as pd
import pytest
from sklearn.preprocessing import StandardScaler

import coreset

CONVERTERS = [np.asarray, lambda rows: pd.DataFrame(rows).add_prefix("feature_")]


def test_column_with_only_float64_noise_is_not_scaled():
    amounts = np.random.default_rng(0).random((3000, 3)) + 0.1
    share_sums = (amounts / amounts.sum(axis=1, keepdims=True)).sum(axis=1)
    rows = np.c_[amounts, share_sums, 1.8e9 + amounts[:, 0]]
    model = coreset.CoresetKMeans(3, standardize=True).fit(rows)
    np.testing.assert_allclose(model.feature_scale_, StandardScaler().fit(rows).scale_, rtol=1e-4)


@pytest.mark.parametrize("options", [{}, {"standardize": True}, {"metric": "cosine"}], ids=str)
@pytest.mark.parametrize("k", [3, 5])
def test_at_most_k_distinct_float64_rows_are_solved_exactly(k, options):
    for seed in range(20):
        rows = np.repeat(np.random.default_rng(seed).random((3, 4)), 5, axis=0)
        model = coreset.CoresetKMeans(k, **options).fit(rows, sample_weight=np.linspace(0.1, 2, 15))
        assert (len(model.cluster_centers_), model.inertia_) == (3, 0)


@pytest.mark.parametrize("convert_rows", CONVERTERS, ids=["array", "table"])
@pytest.mark.parametrize("offset", [np.int64(2**62), np.int64(-(2**62)), np.uint64(2**64 - 300)])
def test_integers_that_float64_merges_are_refused(convert_rows, offset):
    rows = convert_rows(offset + np.tile([[0], [100], [200]], (100, 1)).astype(offset.dtype))
    with pytest.raises(coreset.InvalidArgumentError, match="float64 cannot resolve the spread of column"):
        coreset.CoresetKMeans(3).fit(rows)
    assert len(coreset.CoresetKMeans(3).fit(rows, allow_precision_loss=True).cluster_centers_) == 1


@pytest.mark.parametrize("convert_rows", CONVERTERS, ids=["array", "table"])
@pytest.mark.parametrize("spread", [1, 10**12])
def test_nanosecond_times_in_distant_groups_are_accepted(convert_rows, spread):
    times = (
        1800000003333333333 + np.arange(300) % 3 * (10**14 + 1) + np.random.default_rng(0).integers(spread, size=300)
    )
    rows = convert_rows(np.repeat(times, 2)[:, None])
    assert coreset.CoresetKMeans(3).fit(rows).cluster_sizes_.tolist() == [200] * 3


@pytest.mark.parametrize("dtype", ["datetime64[D]", "timedelta64[s]"])
def test_nat_is_refused_with_its_row(dtype):
    rows = np.array([[1], [20], [300]]).astype(dtype)
    model = coreset.CoresetKMeans(2).fit(rows)
    rows[1] = "NaT"
    for method in (model.predict, model.fit):
        with pytest.raises(coreset.InvalidArgumentError, match="NaT at row_index=1, column_index=0"):
            method(rows)


def make_mixed_rows(step):
    return [[2**62 + index % 3 * step, 0.5] for index in range(300)]


@pytest.mark.parametrize("convert_rows", [list, lambda rows: np.array(rows, dtype=object)], ids=["list", "object"])
def test_merged_integers_beside_floats_are_refused(convert_rows):
    with pytest.raises(coreset.InvalidArgumentError, match="float64 cannot resolve the spread of column 0"):
        coreset.CoresetKMeans(3).fit(convert_rows(make_mixed_rows(100)))
    assert coreset.CoresetKMeans(3).fit(convert_rows(make_mixed_rows(10**14 + 1))).cluster_sizes_.tolist() == [100] * 3


def test_ingest_refuses_merged_integers_beside_floats():
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=1) as cluster:
        site = {"site": cluster.site_names[0], "config_path": cluster.config_path}
        with pytest.raises(coreset.InvalidArgumentError, match="float64 merges distinct integers in column_index=0"):
            coreset.ingest_rows(make_mixed_rows(100), **site)
        assert coreset.ingest_rows(make_mixed_rows(10**14 + 1), **site)["row_count"] == 300


def test_check_for_merged_integers_follows_the_reader_options():
    with coreset.LocalCluster(site_count=1, region_count=1, thread_count=1) as cluster:
        site = {"site": cluster.site_names[0], "config_path": cluster.config_path}
        with pytest.raises(coreset.InvalidArgumentError, match="float64 merges distinct integers"):
            coreset.ingest_rows([*make_mixed_rows(100), [np.nan, 0.5]], skip_invalid_rows=True, **site)
        assert coreset.ingest_rows(make_mixed_rows(100), allow_precision_loss=True, **site)["row_count"] == 300
