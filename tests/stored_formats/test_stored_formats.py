"""Every release must read every fixture. No passing test compares a recomputed result with a stored one."""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from fixture_values import CLUSTER_OPTIONS, read_job, read_labels, summarize_centers

import coreset
from harness.product import run_command
from polling import wait_until


def list_fixtures(file_name):
    return sorted(path.parent.name for path in Path(__file__).parent.glob(f"*/{file_name}"))


# Fixtures with a saved model also have named partitions, weights, a replica, a profile and initial centers.
with_partitions = pytest.mark.parametrize("fixture_directory", list_fixtures("model.cbor"), indirect=True)


@pytest.fixture(params=list_fixtures("expected.json"))
def fixture_directory(request):
    return Path(__file__).parent / request.param


@pytest.fixture
def expected(fixture_directory):
    return json.loads((fixture_directory / "expected.json").read_text())


def copy_cluster(fixture_directory, tmp_path):
    return shutil.copytree(fixture_directory / "cluster", tmp_path / "cluster")


@pytest.fixture
def cluster(fixture_directory, tmp_path):
    directory = copy_cluster(fixture_directory, tmp_path)
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        yield cluster


def select_members(actual, expected):
    """Drops the members of `actual` that `expected` lacks, at any depth, so that a report may gain members."""
    if isinstance(expected, dict):
        return {key: select_members(actual[key], value) for key, value in expected.items()}
    if isinstance(expected, list):
        return [select_members(*pair) for pair in zip(actual, expected, strict=True)]
    return actual


def test_stored_jobs_decode_to_the_recorded_values(cluster, expected):
    states = {job["job_id"]: job["state"] for job in cluster.client.list_jobs()}
    assert states == {job["job_id"]: "done" for job in expected["jobs"].values()}
    assert expected["jobs"]["lossy"]["values"]["report"]["accuracy"]["is_calibrated"]
    for name, job in expected["jobs"].items():
        assert select_members(read_job(cluster.client, job["job_id"]), job["values"]) == job["values"], name


@pytest.mark.parametrize("fixture_directory", ["fixture-1"], indirect=True)
def test_rerun_under_another_algorithm_version_is_refused(cluster, expected):
    with pytest.raises(coreset.ConflictError, match="it ran under algorithm_version="):
        cluster.client.rerun_job(expected["jobs"]["standardized"]["job_id"])
    assert len(cluster.client.list_jobs()) == len(expected["jobs"])


def test_stored_labels_equal_the_recorded_values(cluster, expected, tmp_path):
    assert expected["labels"]
    for job_id, labels in expected["labels"].items():
        exported = read_labels(cluster, job_id, expected["site"], tmp_path)
        assert select_members(exported, labels) == labels
        [version] = [v for v in cluster.client.fetch_report(job_id)["versions"] if v["site"] == expected["site"]]
        assert exported["partition"] == [p["name"] for p in version["partitions"] for _ in range(p["row_count"])]


@pytest.mark.parametrize("dataset", ["strings", "integers"])
def test_stored_versions_hold_the_ingested_rows_and_ids(cluster, expected, dataset, tmp_path):
    client, versions = cluster.client, expected["versions"][dataset]
    assert select_members(client.list_versions(dataset), versions) == versions
    ids, rows = zip(*expected["rows"][dataset], strict=True)
    # With k equal to the row count, each row is its own center.
    job_id = client.wait_for_job(client.submit_job(len(rows), dataset=dataset, allow_empty_sites=True)["job_id"])[
        "job_id"
    ]
    assign_job_id = client.wait_for_job(client.assign_labels(job_id)["job_id"])["job_id"]
    labels = read_labels(cluster, assign_job_id, expected["site"], tmp_path)
    assert labels["id"] == list(ids)
    np.testing.assert_array_equal(client.fetch_centers(job_id)[labels["label"]], rows)


def test_copies_of_stored_objects_give_the_same_job_and_labels(cluster, expected, tmp_path):
    client, site = cluster.client, expected["site"]
    wait_until(lambda: not list(cluster.config_path.parent.rglob("manifest-0*")))
    job = client.wait_for_job(client.submit_job(2, dataset="strings", allow_empty_sites=True)["job_id"])
    assign_job_id = client.wait_for_job(client.assign_labels(job["job_id"])["job_id"])["job_id"]
    labels = read_labels(cluster, assign_job_id, site, tmp_path)
    client.set_copies(2, dataset="strings")
    wait_until(lambda: site not in [entry["site"] for entry in client.get_copies("strings")["incomplete_sites"]])
    run_command("cluster", "link", directory=cluster.config_path.parent, node=site, state="cut")
    rerun = client.wait_for_job(client.rerun_job(job["job_id"])["job_id"])
    assert client.fetch_report(rerun["job_id"])["digest"] == client.fetch_report(job["job_id"])["digest"]
    assert read_labels(cluster, assign_job_id, "region-0/site-2", tmp_path, replica_of=site) == labels


def test_catalog_lists_the_stored_partitions_without_a_command(cluster, expected):
    def list_row_counts():
        site = next(site for site in cluster.client.list_partitions("strings") if site["site"] == expected["site"])
        return [partition["row_count"] for partition in site["partitions"] if partition["holders"]]

    assert wait_until(list_row_counts) == [7, 5]
    versions = expected["versions"]["strings"]
    assert select_members(cluster.client.list_versions("strings"), versions) == versions


def test_purge_of_a_site_that_is_retired_while_down_erases_its_stored_rows(fixture_directory, expected, tmp_path):
    directory = copy_cluster(fixture_directory, tmp_path)
    store = next(directory.glob("nodes/region-0_site-0*/store"))
    detached_store = store.rename(tmp_path / "store")
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        cluster.client.retire_site(expected["site"], purge=True)
    shutil.rmtree(store, ignore_errors=True)  # It exists only if the site has received a request.
    detached_store.rename(store)

    def is_erased():
        return not any(name.endswith((".rows", ".ids", ".labels")) for *_, names in os.walk(store) for name in names)

    assert not is_erased()
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS):
        wait_until(is_erased)


@pytest.mark.parametrize("fixture_directory", ["fixture-1"], indirect=True)
@pytest.mark.parametrize("first_partition", [None, "+00000002"])
def test_job_waits_for_the_lost_disk_of_an_unlisted_version(fixture_directory, tmp_path, first_partition):
    directory = copy_cluster(fixture_directory, tmp_path)
    shutil.rmtree(next(directory.glob("nodes/region-0_site-0*/store")))
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"first_partition": first_partition, "allow_empty_sites": True, "site_timeout_seconds": 2}
        job = cluster.client.submit_job(2, dataset="strings", **options)
        with pytest.raises(coreset.CoresetError, match="has not listed its partitions"):
            cluster.client.wait_for_job(job["job_id"])


@with_partitions
def test_stored_replica_holds_the_rows_weights_and_positions(cluster, expected, tmp_path):
    client, (site, holder, _) = cluster.client, cluster.site_names
    wait_until(lambda: not list(cluster.config_path.parent.rglob("manifest-0*")))
    assert select_members(client.list_partitions("weighted"), expected["partitions"]) == expected["partitions"]
    run_command("cluster", "link", directory=cluster.config_path.parent, node=site, state="cut")
    rows = np.array(expected["weighted_rows"])
    job = client.wait_for_job(client.submit_job(len(rows), dataset="weighted", allow_empty_sites=True)["job_id"])
    assign_job_id = client.wait_for_job(client.assign_labels(job["job_id"])["job_id"])["job_id"]
    labels = read_labels(cluster, assign_job_id, holder, tmp_path, replica_of=site)
    assert labels["file_row"] == [0, 1, 3, 4, 5] * 2
    profile = client.fetch_profile(assign_job_id)
    np.testing.assert_array_equal(np.column_stack([profile["centers"], profile["weights"]])[labels["label"]], rows)


@with_partitions
def test_stored_profile_and_model_are_readable(cluster, expected, fixture_directory):
    client, profile = cluster.client, expected["profile"]
    assert select_members(client.fetch_profile(profile["job_id"]), profile) == profile
    model = coreset.CoresetKMeans.load(fixture_directory / "model.cbor")
    assert model.feature_names_in_.tolist() == ["x", "y"]
    assert summarize_centers(model.cluster_centers_) == expected["jobs"]["initial-centers"]["values"]["centers"]
    labels = model.predict(np.array(expected["weighted_rows"])[:, :2])
    assert labels.tolist() == expected["labels"][profile["job_id"]]["label"]
    assert client.get_job(model.job_id_)["initial_centers_digest"]


def write_time_files(directory, file_count):
    directory.mkdir()
    for index in range(file_count):
        np.save(directory / f"{index}.npy", np.float32(1.7e9 + 128 * np.arange(12 + index))[:, None])
    return directory


@pytest.mark.parametrize("fixture_directory", ["fixture-3"], indirect=True)
@pytest.mark.parametrize("file_count", [1, 2])
def test_purge_covers_a_stored_append_without_ids(cluster, expected, tmp_path, file_count):
    directory = write_time_files(tmp_path / "input", file_count)
    options = {"site": expected["site"], "dataset": "times", "config_path": cluster.config_path}
    coreset.ingest_rows(directory, partition="day", replace=True, **options)
    report = coreset.drop_partitions("day", purge=True, **options)
    assert report["affected_job_ids"] == [expected["jobs"]["float64-centers"]["job_id"]]


@pytest.mark.parametrize("fixture_directory", ["fixture-3"], indirect=True)
def test_purge_covers_a_stored_append_that_only_another_holder_had(cluster, expected, tmp_path):
    options = {"site": expected["site"], "dataset": "times", "config_path": cluster.config_path}
    replica_options = options | {"site": "region-0/site-2", "replica_of": expected["site"]}
    coreset.ingest_rows(write_time_files(tmp_path / "input", 2), partition="day", replace=True, **replica_options)
    report = coreset.drop_partitions("day", purge=True, **replica_options)
    assert report["affected_job_ids"] == [expected["jobs"]["float64-centers"]["job_id"]]


@pytest.mark.parametrize("fixture_directory", ["fixture-3"], indirect=True)
def test_centers_without_an_origin_have_the_cost_of_the_source_rows(cluster, expected):
    client, job_id = cluster.client, expected["jobs"]["float64-centers"]["job_id"]
    rows = np.full((10, 1), 1700000033)
    coreset.ingest_rows(rows, site=expected["site"], dataset="later", config_path=cluster.config_path)
    job = client.assign_labels(job_id, dataset="later", allow_empty_sites=True)
    report = client.fetch_report(client.wait_for_job(job["job_id"])["job_id"])
    assert report["exact_cost"] == pytest.approx(10 * np.square(client.fetch_centers(job_id) - 1700000033).min())
