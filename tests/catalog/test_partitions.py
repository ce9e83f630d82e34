"""A site's store against real processes: partitions, files in place, purges and replicas."""

import json
import os
import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset
from harness.product import run_command
from polling import wait_until


def make_rows(seed, row_count=40, dimension=8):
    return np.random.default_rng(seed).normal(size=(row_count, dimension)).astype(np.float32)


def write_table(path, rows, id_prefix, row_group_size=None, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    ids = [f"{id_prefix}-{index}" for index in range(len(rows))]
    vectors = pa.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1])
    pq.write_table(pa.table({"id": ids, "vector": vectors, **columns}), path, row_group_size=row_group_size)
    return path


class Service:
    """Two nodes in one region. Jobs read only the first one's site."""

    def __init__(self, cluster, directory):
        self.client = cluster.client
        self.directory = directory
        self.site, self.other_site = cluster.site_names
        self.site_options = {"site": self.site, "config_path": cluster.config_path}

    def ingest_rows(self, source, **options):
        return coreset.ingest_rows(source, **(self.site_options | {"id_column": "id"} | options))

    def drop_partitions(self, names, **options):
        return coreset.drop_partitions(names, **(self.site_options | options))

    def wait_for_job(self, job):
        return self.client.wait_for_job(job["job_id"])["job_id"]

    def run_job(self, k=3, **options):
        return self.wait_for_job(self.client.submit_job(k, allow_empty_sites=True, **options))

    def read_labels(self, job_id, **options):
        path = self.directory / "labels.parquet"
        assign_job_id = self.wait_for_job(self.client.assign_labels(job_id))
        coreset.export_labels(assign_job_id, path, **(self.site_options | options))
        return pq.read_table(path).to_pydict()

    def get_store(self, site=None):
        (store,) = self.directory.glob(f"nodes/{(site or self.site).replace('/', '_')}.*/store")
        return store

    def list_stored_files(self, site=None):
        return [path for path in self.get_store(site).rglob("*") if path.is_file()]

    def has_stored_bytes(self, pattern, site=None):
        try:
            return any(pattern in path.read_bytes() for path in self.list_stored_files(site))
        except FileNotFoundError:  # The site is collecting.
            return self.has_stored_bytes(pattern, site)

    def get_node(self, name):
        nodes = json.loads(run_command("cluster", "status", directory=self.directory, json=True))["nodes"]
        return next(node for node in nodes if node["name"] == name)

    def has_loaded_arrow(self):
        process_id = self.get_node(self.site)["process_id"]
        return "libarrow" in Path(f"/proc/{process_id}/maps").read_text()

    def set_node_state(self, node, state):
        run_command("cluster", "link", directory=self.directory, node=node, state=state)


@pytest.fixture
def service(tmp_path):
    with coreset.LocalCluster(tmp_path / "cluster", site_count=2, region_count=1, thread_count=2) as cluster:
        yield Service(cluster, tmp_path / "cluster")


def find_nearest_centers(rows, centers):
    return ((rows[:, None] - centers) ** 2).sum(axis=2).argmin(axis=1).tolist()


def test_other_directory_with_the_same_name_replaces_no_rows_unless_requested(service, tmp_path):
    write_table(tmp_path / "monday/country=DE/part-0.parquet", make_rows(1), "monday")
    write_table(tmp_path / "tuesday/country=DE/part-0.parquet", make_rows(2, 30), "tuesday")
    service.ingest_rows(tmp_path / "monday")
    with pytest.raises(coreset.ConflictError, match="row_count=40 of partition=DE, which came from another directory"):
        service.ingest_rows(tmp_path / "tuesday")

    moved_directory = (tmp_path / "monday").rename(tmp_path / "moved")
    assert service.ingest_rows(moved_directory)["added_partitions"] == []
    (moved_directory / "country=DE/part-0.parquet").unlink()
    write_table(moved_directory / "country=DE/part-1.parquet", make_rows(3, 20), "rewritten")
    assert service.ingest_rows(moved_directory)["row_count"] == 20
    assert service.ingest_rows(tmp_path / "tuesday", partition="DE")["row_count"] == 30


def test_directory_of_days_ingests_only_new_and_changed_partitions(service, tmp_path):
    table = tmp_path / "table"
    for day in (1, 2, 3):
        write_table(table / f"dt=0{day}" / "part-0.parquet", make_rows(day), f"day{day}")
    (table / "_SUCCESS").touch()
    assert service.ingest_rows(table)["added_partitions"] == ["01", "02", "03"]
    assert service.ingest_rows(table)["duplicate_version"] == 1
    assert service.ingest_rows(table / "dt=02")["duplicate_version"] == 1
    assert service.ingest_rows(table / "dt=02", partition="02")["duplicate_version"] == 1

    shutil.rmtree(table / "dt=01")
    write_table(table / "dt=03" / "part-1.parquet", make_rows(9, 5), "late")
    (table / "dt=04").mkdir()
    report = service.ingest_rows(table)
    assert (report["added_partitions"], report["added_row_count"], report["row_count"]) == (["03", "04"], 45, 125)
    assert service.ingest_rows(table, replace=True)["dropped_partitions"] == ["01"]
    labels = service.read_labels(service.run_job(first_partition="03", last_partition="04"))
    assert labels["id"] == [f"day3-{index}" for index in range(40)] + [f"late-{index}" for index in range(5)]

    write_table(table / "stray.parquet", make_rows(8), "stray")
    with pytest.raises(coreset.InvalidArgumentError, match=r"stray\.parquet, which is in no partition"):
        service.ingest_rows(table)
    with pytest.raises(coreset.InvalidArgumentError, match=r"allow.empty"):
        service.ingest_rows(table / "dt=04", replace=True)
    assert service.ingest_rows(table / "dt=04", replace=True, allow_empty=True)["row_count"] == 0


def test_parquet_in_place_gives_the_result_of_a_copy_with_a_twentieth_of_the_disk(service, tmp_path):
    rows = make_rows(1, 30_000, 128)
    path = write_table(tmp_path / "rows.parquet", rows, "shopper", row_group_size=7000)
    service.ingest_rows(path, dataset="copied")
    expected_digest = service.client.fetch_report(service.run_job(dataset="copied"))["digest"]
    assert not service.has_loaded_arrow()

    copied_files = set(service.list_stored_files())
    assert service.ingest_rows(path, register=True)["registered_row_count"] == len(rows)
    assert sum(file.stat().st_size for file in set(service.list_stored_files()) - copied_files) <= 0.05 * rows.nbytes
    job_id = service.run_job()
    assert service.client.fetch_report(job_id)["digest"] == expected_digest
    os.chmod(path, 0o400)
    labels = service.read_labels(job_id)
    assert labels["id"] == [f"shopper-{index}" for index in range(len(rows))]
    assert labels["label"] == find_nearest_centers(rows, service.client.fetch_centers(job_id))
    assert service.has_loaded_arrow()


@pytest.mark.parametrize("change", ["values", "ids", "truncation", "removal"])
def test_changed_parquet_file_refuses_jobs_and_labels(service, tmp_path, change):
    rows = make_rows(1)
    path = write_table(tmp_path / "rows.parquet", rows, "a")
    service.ingest_rows(path, register=True)
    job_id = service.run_job()
    {
        "values": lambda: write_table(path, rows[::-1], "a"),
        "ids": lambda: write_table(path, rows, "b"),
        "truncation": lambda: os.truncate(path, 100),
        "removal": path.unlink,
    }[change]()
    with pytest.raises(coreset.DataLossError, match=r"rows\.parquet"):
        service.run_job(seed=1)
    with pytest.raises(coreset.DataLossError, match=r"rows\.parquet"):
        service.read_labels(job_id)


@pytest.mark.parametrize("register", [False, True])
def test_purge_erases_rows_ids_and_labels_and_lists_the_jobs(service, tmp_path, register):
    rows = make_rows(1, 400)
    rows[7] += 1000  # An outlier, which the index holds.
    path = write_table(tmp_path / "1.parquet", rows, "erased")
    service.ingest_rows(path, partition="1", register=register)
    service.ingest_rows(write_table(tmp_path / "2.parquet", make_rows(2), "kept"), partition="2")
    job_id, unaffected_job_id = service.run_job(), service.run_job(first_partition="2")
    service.read_labels(job_id)
    assert service.has_stored_bytes(b"erased-7")
    assert service.has_stored_bytes(rows[7].tobytes())

    write_table(path, np.delete(rows, 7, axis=0), "renamed")
    affected_job_ids = service.ingest_rows(path, partition="1", register=register, purge=True)["affected_job_ids"]
    assert job_id in affected_job_ids
    assert unaffected_job_id not in affected_job_ids
    assert not service.has_stored_bytes(b"erased-")
    assert not service.has_stored_bytes(rows[7].tobytes())
    with pytest.raises(coreset.NotFoundError, match="purged"):
        service.wait_for_job(service.client.rerun_job(job_id))
    service.wait_for_job(service.client.rerun_job(unaffected_job_id))

    assert service.drop_partitions("2", purge=True)["row_count"] == 399
    assert not service.has_stored_bytes(b"kept-")
    with pytest.raises(coreset.NotFoundError, match="never had"):
        service.drop_partitions(["1", "3"])


def test_drop_and_purge_reach_a_replica_that_was_down(service, tmp_path):
    replica = service.other_site
    for day in (1, 2, 3):
        write_table(tmp_path / "table" / f"dt={day}" / "rows.parquet", make_rows(day), f"day{day}")
    version = service.ingest_rows(tmp_path / "table")
    assert service.ingest_rows(tmp_path / "table", site=replica, replica_of=service.site)["digest"] == version["digest"]
    service.drop_partitions("1")
    wait_until(lambda: not service.has_stored_bytes(b"day1-", replica))

    service.run_job()
    service.set_node_state(replica, "cut")
    service.drop_partitions("2", purge=True)
    assert service.has_stored_bytes(b"day2-", replica)
    service.set_node_state(replica, "up")
    wait_until(lambda: not service.has_stored_bytes(b"day2-", replica))
    assert service.has_stored_bytes(b"day3-", replica)


def test_replica_gives_the_same_result_and_labels_while_the_site_is_down(service, tmp_path):
    path = write_table(tmp_path / "rows.parquet", make_rows(1, 500), "shopper")
    replica_options = {"site": service.other_site, "replica_of": service.site}
    service.ingest_rows(path, partition="1")
    job_id = service.run_job()
    expected_labels = service.read_labels(job_id)
    service.ingest_rows(path, partition="1", register=True, **replica_options)
    service.set_node_state(service.site, "cut")
    other_job_id = service.run_job()
    assert service.client.fetch_report(other_job_id)["digest"] == service.client.fetch_report(job_id)["digest"]
    assert service.read_labels(other_job_id, **replica_options) == expected_labels


def test_site_reads_parquet_after_the_connection_that_loaded_arrow_has_closed(service, tmp_path):
    service.ingest_rows(write_table(tmp_path / "rows.parquet", make_rows(1), "shopper"), register=True)
    for _ in range(8):
        service.read_labels(service.run_job())
        for state in ("cut", "up"):
            service.set_node_state(service.site, state)
    assert service.get_node(service.site)["restart_count"] == 0


def test_rerun_of_assign_is_identical_at_a_holder_with_other_files(service, tmp_path):
    rows = make_rows(1, 3000)
    service.ingest_rows(write_table(tmp_path / "copied.parquet", rows, "shopper"), partition="1")
    path = write_table(tmp_path / "registered.parquet", rows, "shopper", row_group_size=700)
    service.ingest_rows(path, partition="1", register=True, site=service.other_site, replica_of=service.site)
    job_id = service.wait_for_job(service.client.assign_labels(service.run_job()))
    service.set_node_state(service.site, "cut")
    report = service.client.fetch_report(service.wait_for_job(service.client.rerun_job(job_id)))
    assert report["exact_cost"] == service.client.fetch_report(job_id)["exact_cost"]


def test_recluster_of_labels_on_newer_rows_counts_the_rows_of_its_coreset(service, tmp_path):
    service.ingest_rows(write_table(tmp_path / "1.parquet", make_rows(1, 100), "first"), partition="1")
    job_id = service.run_job()
    service.ingest_rows(write_table(tmp_path / "2.parquet", make_rows(2, 50), "second"), partition="2")
    assign_job_id = service.wait_for_job(service.client.assign_labels(job_id, newest=True))
    report = service.client.fetch_report(service.wait_for_job(service.client.recluster_job(assign_job_id, 2)))
    assert (report["point_count"], report["total_weight"]) == (100, 100)


def test_rows_of_a_job_outlive_their_replacement(service, tmp_path):
    service.ingest_rows(write_table(tmp_path / "old.parquet", make_rows(1), "old"))
    job_id = service.run_job()
    service.ingest_rows(write_table(tmp_path / "new.parquet", make_rows(2), "new"), replace=True)
    assert service.read_labels(job_id)["id"][0] == "old-0"


def test_directory_of_another_site_is_rejected(service, tmp_path):
    for seed, site in enumerate((service.site, service.other_site)):
        service.ingest_rows(write_table(tmp_path / "rows.parquet", make_rows(seed), site), site=site)
    assign_job_id = service.wait_for_job(service.client.assign_labels(service.run_job()))
    store = service.get_store()
    shutil.rmtree(store)
    shutil.copytree(service.get_store(service.other_site), store)
    message = f"belongs to site={service.other_site}"
    with pytest.raises(coreset.DataLossError, match=message):
        coreset.export_labels(assign_job_id, tmp_path / "labels.parquet", **service.site_options)
    with pytest.raises(coreset.DataLossError, match=message):
        service.ingest_rows(write_table(tmp_path / "rows.parquet", make_rows(2), "new"))
    with pytest.raises(coreset.DeadlineExceededError, match=message):
        service.run_job(site_timeout_seconds=1)


def test_ids_belong_to_the_dataset_at_all_sites(service, tmp_path):
    for seed, site in enumerate((service.site, service.other_site)):
        path = write_table(tmp_path / "rows.parquet", make_rows(seed), site, number=np.arange(40))
        service.ingest_rows(path, site=site)
    for id_column in (None, "number"):
        with pytest.raises(coreset.ConflictError, match="expected string"):
            service.ingest_rows(path, replace=True, id_column=id_column)


def test_assign_rewrites_labels_that_a_restore_removed_while_it_waited(service, tmp_path):
    paths = [tmp_path / "0.parquet", tmp_path / "1.parquet"]
    for seed, site in enumerate((service.site, service.other_site)):
        service.ingest_rows(write_table(paths[seed], make_rows(seed), site), site=site)
    job_id = service.run_job()
    # The other site cannot create its directory of labels, so the job waits for it.
    blocking_file = service.get_store(service.other_site) / "labels"
    blocking_file.touch()
    job = service.client.assign_labels(job_id)
    wait_until(lambda: list(service.get_store().glob("labels/*.labels")))
    wait_until(lambda: service.client.get_job(job["job_id"])["blocking_nodes"])
    shutil.rmtree(service.get_store() / "labels")
    blocking_file.unlink()
    coreset.export_labels(service.wait_for_job(job), tmp_path / "labels.parquet", **service.site_options)
    assert pq.read_table(tmp_path / "labels.parquet")["id"] == pq.read_table(paths[0])["id"]


@pytest.mark.parametrize(
    ("value_type", "null_row_index", "writer_options"),
    [
        (pa.float32(), None, {}),
        (pa.float32(), 100, {}),
        (pa.float64(), None, {"data_page_version": "2.0", "compression": "zstd"}),
        (pa.float32(), 19_999, {"use_dictionary": False, "use_byte_stream_split": True, "row_group_size": 3333}),
        (pa.int16(), None, {}),
    ],
)
def test_rows_of_any_parquet_layout_equal_the_copy(service, tmp_path, value_type, null_row_index, writer_options):
    vectors = np.rint(1000 * make_rows(1, 20_000, 67)).astype(int).tolist()
    if null_row_index is not None:
        vectors[null_row_index] = None
    path = tmp_path / "rows.parquet"
    table = pa.table({"vector": pa.array(vectors, pa.list_(value_type))})
    pq.write_table(table, path, data_page_size=1000, write_batch_size=100, **writer_options)
    digests = set()
    for dataset, register in (("copied", False), ("registered", True)):
        service.ingest_rows(path, dataset=dataset, register=register, id_column=None, skip_invalid_rows=True)
        digests.add(service.client.fetch_report(service.run_job(dataset=dataset))["digest"])
    assert len(digests) == 1
