"""Facts that release 0.1.0 did not store. It wrote `upgrade-1`, with these datasets at one site:

skipped        make_skipped_rows(), with --skip-invalid-rows
times          make_time_rows()
fill-values    make_fill_value_rows()
constant       100 float64 rows of a standard normal value and the Unix time 1800000033
replaced-disk  three ingests and a job on version 3; an empty disk and site-accept; the same rows as version 1
"""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from fixture_values import CLUSTER_OPTIONS, read_labels

import coreset
from harness.product import run_command

SITE = "region-0/site-0"


def make_skipped_rows():
    return np.array([[0, 0], [np.nan, 1], [10, 0], [20, 0], [30, 0]], dtype=np.float32)


def make_time_rows():
    """Unix times in 40 bursts that are narrower than the spacing of float32."""
    random = np.random.default_rng(0)
    rows = random.normal(size=(400, 2))
    rows[:, 0] = 1.7e9 + 86400 * random.integers(40, size=400) + 20 * rows[:, 0]
    return rows


def make_fill_value_rows():
    rows = np.random.default_rng(0).normal(size=(300, 2)).astype(np.float32)
    rows[:3, 0] = 9999999
    return rows


@pytest.fixture
def cluster(tmp_path):
    directory = shutil.copytree(Path(__file__).parent / "upgrade-1/cluster", tmp_path / "cluster")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        run_command("site-collect", config=cluster.config_path, site=SITE)
        yield cluster


def run_job(cluster, dataset, k):
    job = cluster.client.submit_job(k, dataset=dataset, allow_empty_sites=True, site_timeout_seconds=60)
    return cluster.client.wait_for_job(job["job_id"])["job_id"]


def ingest_rows(cluster, dataset, rows, site=SITE, **options):
    path = cluster.config_path.with_name("input.npy")
    np.save(path, rows)
    return coreset.ingest_rows(path, site=site, dataset=dataset, config_path=cluster.config_path, **options)


def test_labels_have_no_file_row_until_the_rows_are_ingested_again(cluster, tmp_path):
    def list_file_rows():
        job = cluster.client.assign_labels(run_job(cluster, "skipped", 2))
        return read_labels(cluster, cluster.client.wait_for_job(job["job_id"])["job_id"], SITE, tmp_path)["file_row"]

    ingest_rows(cluster, "skipped", np.ones((2, 2)), partition="day")
    assert list_file_rows() == [None, None, None, None, 0, 1]
    ingest_rows(cluster, "skipped", make_skipped_rows(), replace=True, key="positions", skip_invalid_rows=True)
    assert list_file_rows() == [0, 2, 3, 4]


def test_new_replica_copies_an_upgraded_partition_from_float64_rows(cluster):
    def get_site():
        return cluster.client.list_partitions("fill-values")[0]

    job_id, version = run_job(cluster, "fill-values", 10), get_site()["version"]
    rows = make_fill_value_rows().astype(np.float64) * (1 + 2**-40)
    for _ in range(2):
        assert ingest_rows(cluster, "fill-values", rows, cluster.site_names[1], replica_of=SITE)["version"] == version
    assert get_site()["partitions"][0]["holders"] == cluster.site_names[:2]
    run_command("cluster", "link", directory=cluster.config_path.parent, node=SITE, state="cut")
    rerun = cluster.client.wait_for_job(cluster.client.rerun_job(job_id)["job_id"])
    assert cluster.client.fetch_report(rerun["job_id"])["digest"] == cluster.client.fetch_report(job_id)["digest"]


def test_new_replica_does_not_replace_an_upgraded_partition_with_a_narrow_column(cluster):
    with pytest.raises(coreset.ConflictError, match="an earlier release stored one of its columns with fewer digits"):
        ingest_rows(cluster, "times", make_time_rows(), cluster.site_names[1], replica_of=SITE)


@pytest.mark.xfail(strict=True, raises=coreset.ConflictError, reason="format 1 rounded the column without an origin")
def test_new_replica_copies_an_upgraded_partition_with_a_narrow_column(cluster):
    ingest_rows(cluster, "times", make_time_rows(), cluster.site_names[1], replica_of=SITE)
    assert cluster.client.list_partitions("times")[0]["partitions"][0]["holders"] == cluster.site_names[:2]


def test_append_at_a_new_replica_replaces_no_upgraded_partition(cluster):
    with pytest.raises(coreset.ConflictError, match=r"lacks the current partition=\+00000001"):
        ingest_rows(cluster, "skipped", np.ones((2, 2)), site=cluster.site_names[1], replica_of=SITE)
    assert cluster.client.fetch_report(run_job(cluster, "skipped", 2))["point_count"] == 4


def test_job_is_refused_if_the_unrecorded_rounding_may_exceed_its_clusters(cluster):
    run_job(cluster, "times", 4)
    with pytest.raises(coreset.CoresetError, match="float32 rounds column_index=0"):
        run_job(cluster, "times", 40)
    ingest_rows(cluster, "times", make_time_rows().astype(np.float32), replace=True)
    run_job(cluster, "times", 40)


def test_job_is_refused_if_a_constant_column_may_have_been_rounded(cluster):
    with pytest.raises(coreset.CoresetError, match="float32 rounds column_index=1"):
        run_job(cluster, "constant", 3)


def test_repeated_append_applies_allow_precision_loss_to_upgraded_rows(cluster):
    ingest_rows(cluster, "times", make_time_rows(), allow_precision_loss=True)
    assert cluster.client.fetch_report(run_job(cluster, "times", 40))["point_count"] == 400
    ingest_rows(cluster, "fill-values", make_fill_value_rows(), allow_precision_loss=True)
    assert cluster.client.fetch_report(run_job(cluster, "fill-values", 10))["point_count"] == 300


def test_job_on_exact_fill_values_is_done(cluster):
    run_job(cluster, "fill-values", 10)


@pytest.mark.xfail(strict=True, raises=coreset.CoresetError, reason="format 1 does not store the rounding errors")
def test_job_on_a_large_constant_has_its_source_value(cluster):
    assert set(cluster.client.fetch_centers(run_job(cluster, "constant", 3))[:, 1]) == {1800000033}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="format 1 stores the same bytes for 9999999.4 and 9999999"
)
def test_job_on_a_rounded_fill_value_has_its_source_value(cluster):
    assert cluster.client.fetch_centers(run_job(cluster, "fill-values", 10)).max() == 9999999.4


def purge_partition(cluster, dataset, name):
    options = {"site": SITE, "dataset": dataset, "config_path": cluster.config_path}
    return coreset.drop_partitions(name, purge=True, **options)["affected_job_ids"]


def test_purge_of_a_named_partition_spares_the_upgraded_version(cluster):
    job_id = run_job(cluster, "skipped", 2)
    ingest_rows(cluster, "skipped", np.ones((2, 2)), partition="day")
    assert purge_partition(cluster, "skipped", "day") == []
    rerun_job_id = cluster.client.wait_for_job(cluster.client.rerun_job(job_id)["job_id"])["job_id"]
    assert set(purge_partition(cluster, "skipped", "+00000001")) == {job_id, rerun_job_id}


@pytest.mark.parametrize("is_retirement", [False, True])
def test_purge_lists_a_job_whose_version_number_was_reused(cluster, is_retirement):
    (job,) = cluster.client.list_jobs()
    if is_retirement:
        output = run_command("site-retire", site=SITE, purge=True, json=True, config=cluster.config_path)
        job_ids = json.loads(output)["affected_job_ids"]
    else:
        job_ids = purge_partition(cluster, "replaced-disk", "+00000001")
    assert job_ids == [job["job_id"]]
