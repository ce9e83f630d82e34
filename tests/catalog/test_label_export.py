"""`export-labels` at a holder that did not serve the assign job."""

import signal
import subprocess

import pyarrow.parquet as pq
import pytest
from fleet import make_rows, write_table

import coreset
from harness.product import build_command


@pytest.mark.parametrize("options", [{}, {"standardize": True, "metric": "cosine"}], ids=["plain", "transformed"])
def test_every_holder_exports_the_same_labels_after_a_failover(fleet, tmp_path, options):
    rows = make_rows(500)
    path = write_table(tmp_path / "rows.parquet", id=[f"shopper-{index}" for index in range(500)], vector=list(rows))
    fleet.ingest_rows(fleet.A, path, partition="1", id_column="id")
    fleet.ingest_rows(fleet.B, path, partition="1", id_column="id", replica_of=fleet.A)
    job_id = fleet.run_job(5, allow_empty_sites=True, **options)["job_id"]
    fleet.set_node_state(fleet.A, "cut")
    assign_job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    fleet.set_node_state(fleet.A, "up")

    output_directory = tmp_path / "output"
    output_directory.mkdir()
    for name, holder in {"replica": {"site": fleet.B, "replica_of": fleet.A}, "site": {"site": fleet.A}}.items():
        result = fleet.run_json("export-labels", assign_job_id, output=output_directory / f"{name}.parquet", **holder)
        assert result["row_count"] == len(rows)
    assert result["is_recomputed"]
    assert pq.read_table(output_directory / "site.parquet") == pq.read_table(output_directory / "replica.parquet")
    assert len(list(output_directory.iterdir())) == 2


def test_holder_that_missed_a_purge_does_not_recompute_the_labels(fleet):
    for partition in ("1", "2"):
        fleet.ingest_rows(fleet.A, make_rows(100, int(partition)), partition=partition)
        fleet.ingest_rows(fleet.B, make_rows(100, int(partition)), partition=partition, replica_of=fleet.A)
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    fleet.set_node_state(fleet.A, "cut")
    assign_job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    coreset.drop_partitions("1", site=fleet.B, replica_of=fleet.A, config_path=fleet.config_path, purge=True)
    with pytest.raises(coreset.NotFoundError, match="was purged"):
        fleet.read_labels(assign_job_id, fleet.A)


@pytest.mark.parametrize("owner", ["site", "replica", "other_site"])
def test_export_never_overwrites_a_registered_file(fleet, tmp_path, owner):
    fleet.ingest_rows(fleet.A, make_rows(100))
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    assign_job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    path = write_table(tmp_path / "rows.parquet", vector=list(make_rows(50)))
    fleet.ingest_rows(
        fleet.B if owner == "other_site" else fleet.A,
        path,
        dataset="other",
        partition="1",
        register=True,
        replica_of=fleet.B if owner == "replica" else None,
    )
    with pytest.raises(coreset.InvalidArgumentError, match="it is an input file"):
        coreset.export_labels(assign_job_id, path, site=fleet.A, config_path=fleet.config_path)
    assert pq.read_table(path).column_names == ["vector"]


@pytest.mark.parametrize("id_type", [int, str])
def test_site_without_rows_exports_the_same_schema(fleet, tmp_path, id_type):
    path = write_table(tmp_path / "rows.parquet", id=list(map(id_type, range(100))), vector=list(make_rows(100)))
    fleet.ingest_rows(fleet.A, path, id_column="id")
    job_id = fleet.run_job(allow_empty_sites=True)["job_id"]
    assign_job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    for site, name in ((fleet.A, "expected.parquet"), (fleet.B, "empty.parquet")):
        coreset.export_labels(assign_job_id, tmp_path / name, site=site, config_path=fleet.config_path)
    assert pq.read_schema(tmp_path / "empty.parquet") == pq.read_schema(tmp_path / "expected.parquet")


@pytest.mark.parametrize("id_column", ["id", None])
def test_labels_join_their_rows_within_a_range_of_partitions(fleet, tmp_path, id_column):
    # Every partition has the same IDs, and byte order differs from the order by value.
    rows = {name: make_rows(int(name), 1) for name in ("9", "10", "11")}
    for name, values in rows.items():
        ids = {"id": list(range(len(values)))} if id_column else {}
        path = write_table(tmp_path / name / "rows.parquet", vector=list(values), **ids)
        fleet.ingest_rows(fleet.A, path, partition=name, id_column=id_column)
    job_id = fleet.run_job(4, allow_empty_sites=True)["job_id"]
    assign_job_id = fleet.finish_job(fleet.client.assign_labels(job_id))["job_id"]
    centers = fleet.client.fetch_centers(job_id)

    def export_rows(**bounds):
        path = tmp_path / "labels.parquet"
        coreset.export_labels(assign_job_id, path, site=fleet.A, config_path=fleet.config_path, **bounds)
        return pq.read_table(path).to_pylist()

    labels = export_rows()
    assert sorted((row["partition"], row[id_column or "file_row"], row["label"]) for row in labels) == sorted(
        (name, index, ((centers - row) ** 2).sum(axis=1).argmin())
        for name, values in rows.items()
        for index, row in enumerate(values)
    )
    for bounds, expected_names in [
        ({"first_partition": "10"}, {"10", "11"}),
        ({"last_partition": "10"}, {"9", "10"}),
        ({"first_partition": "11", "last_partition": "11"}, {"11"}),
        ({"first_partition": "12"}, set()),
    ]:
        assert export_rows(**bounds) == [row for row in labels if row["partition"] in expected_names]
    with pytest.raises(coreset.InvalidArgumentError, match="is after last_partition"):
        export_rows(first_partition="11", last_partition="9")


def test_reused_labels_equal_computed_ones_and_survive_the_purge_of_another_partition(fleet):
    for day in (1, 2, 3):
        fleet.ingest_rows(fleet.A, make_rows(300, day), partition=str(day))
    earlier_job_id = fleet.run_job(20, allow_empty_sites=True, last_partition="2")["job_id"]
    earlier_assign_job_id = fleet.finish_job(fleet.client.assign_labels(earlier_job_id))["job_id"]
    job_id = fleet.run_job(21, allow_empty_sites=True, first_partition="2", warm_start_job_id=earlier_job_id)["job_id"]
    reused = fleet.finish_job(fleet.client.assign_labels(job_id, comparison_job_id=earlier_job_id))

    coreset.drop_partitions("1", site=fleet.A, config_path=fleet.config_path, purge=True)
    with pytest.raises(coreset.NotFoundError, match="purged"):
        fleet.read_labels(earlier_assign_job_id, fleet.A)
    [label_path] = fleet.get_disk(fleet.A).glob("labels/*")
    reused_labels = fleet.read_labels(reused["job_id"], fleet.A)

    label_path.unlink()
    expected = fleet.finish_job(fleet.client.assign_labels(job_id, comparison_job_id=earlier_job_id))
    assert reused_labels == fleet.read_labels(expected["job_id"], fleet.A)
    for member in ("digest", "exact_cost", "cluster_sizes"):
        assert reused[member] == expected[member]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a later export to that path removes the file")
def test_killed_export_leaves_no_file(fleet, tmp_path):
    fleet.ingest_everywhere(1000)
    job_id = fleet.finish_job(fleet.client.assign_labels(fleet.run_job()["job_id"]))["job_id"]
    (output_directory := tmp_path / "output").mkdir()
    options = {"config": fleet.config_path, "site": fleet.A, "output": output_directory / "labels.parquet"}
    # The kernel kills the process at its first write beyond that size.
    command = ["prlimit", "--fsize=1000", "--core=0", *build_command("export-labels", job_id, **options)]
    if (exit_status := subprocess.run(command, capture_output=True, check=False).returncode) != -signal.SIGXFSZ:
        pytest.fail(f"the export has exit_status={exit_status}, expected SIGXFSZ")
    assert not list(output_directory.iterdir())
