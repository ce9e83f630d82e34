"""A purge also covers the former appends of its files, which a user cannot name."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from fleet import make_rows
from replicated_site import A, B


@pytest.mark.parametrize("purged_row_counts", [[20], [20, 30]], ids=str)
def test_purge_covers_the_replaced_appends_of_the_same_files(site, tmp_path, purged_row_counts):
    reports = []
    for day, row_counts in ((1, [100]), (2, purged_row_counts)):
        directory = tmp_path / f"input/dt={day}"
        directory.mkdir(parents=True)
        for row_count in row_counts:
            np.save(directory / f"{row_count}.npy", make_rows(row_count))
            site.ingest_rows([A], directory / f"{row_count}.npy")
        reports.append(site.run_job())
    site.ingest_rows([A], tmp_path / "input", replace=True)
    assert site.drop_partition(A, "2", purge=True)["affected_job_ids"] == [reports[1]["job_id"]]
    assert not any(site.has_stored_rows(A, row_count) for row_count in purged_row_counts)
    site.rerun_job(reports[0])


def test_purge_of_an_unnamed_partition_covers_the_replaced_appends_of_its_files(site):
    for row_count in (100, 20):
        site.ingest_rows([A], row_count)
    site.drop_partition(A, "+00000001")
    job_id = site.run_job()["job_id"]
    site.ingest_rows([A], site.write_input([20, 30]), replace=True)
    assert site.drop_partition(A, "+00000001", purge=True)["affected_job_ids"] == [job_id]
    assert not site.has_stored_rows(A, 20)


@pytest.mark.parametrize("row_counts", [[20], [20, 30]], ids=str)
def test_purge_of_a_partition_that_the_backup_lacks_covers_the_replaced_appends(site, row_counts):
    site.ingest_rows([A, B], 20)
    job_id = site.run_job()["job_id"]
    site.back_up_job_store()
    site.ingest_rows([A], site.write_input(row_counts), partition="1", replace=True)
    site.drop_partition(A, "1")
    site.restore_job_store()
    assert site.drop_partition(A, "1", purge=True)["affected_job_ids"] == [job_id]
    site.wait_for_erasure(20)


def test_purge_of_other_files_spares_a_replaced_append_that_a_job_retains(site):
    site.ingest_rows([A, B], 20)
    report = site.run_job()
    site.ingest_rows([A], 100, replace=True)
    site.ingest_rows([A, B], 3, partition="1")
    site.drop_partition(A, "1", purge=True)
    site.wait_for_erasure(3)
    site.fleet.set_node_state(A, "cut")
    site.rerun_job(report)


def write_shoppers(path, row_count, first_id=1, **other_columns):
    columns = dict(zip("xyz", make_rows(row_count).T, strict=True))
    pq.write_table(pa.table(columns | {"shopper": first_id + np.arange(row_count)} | other_columns), path)
    return path


@pytest.mark.parametrize(
    ("append_options", "partition_options", "is_moved"),
    [
        ({}, {"id_column": "shopper"}, False),
        ({}, {"id_column": "shopper"}, True),
        ({"id_column": "shopper"}, {"weight_column": "shopper"}, True),
        ({}, {"feature_columns": ["z", "y", "x"]}, False),
        ({}, {"feature_columns": ["z", "y", "x"]}, True),
        ({"id_column": "shopper"}, {"id_column": "card"}, True),
    ],
)
def test_purge_covers_an_append_of_the_same_file_with_other_reader_options(
    site, tmp_path, append_options, partition_options, is_moved
):
    defaults = {"feature_columns": ["x", "y", "z"]}
    path = write_shoppers(tmp_path / "day.parquet", 20, card=np.arange(100, 120))
    site.ingest_rows([A], path, **defaults | append_options)
    job_id = site.run_job()["job_id"]
    if is_moved:
        path = path.rename(tmp_path / "moved.parquet")
    site.ingest_rows([A], path, partition="1", replace=True, **defaults | partition_options)
    assert site.has_stored_rows(A, 20)
    assert site.drop_partition(A, "1", purge=True)["affected_job_ids"] == [job_id]
    assert not site.has_stored_rows(A, 20)


def test_purge_spares_an_append_of_other_rows_from_the_same_path(site, tmp_path):
    site.ingest_rows([A], write_shoppers(tmp_path / "day.parquet", 20), id_column="shopper")
    site.run_job()
    site.ingest_rows(
        [A], write_shoppers(tmp_path / "day.parquet", 30), id_column="shopper", partition="1", replace=True
    )
    assert site.drop_partition(A, "1", purge=True)["affected_job_ids"] == []
    assert site.has_stored_rows(A, 20)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_purge_spares_and_names_an_append_with_equal_features_and_other_ids(site, tmp_path, is_dropped):
    """Only the user knows whether they are the same shoppers under new IDs."""
    site.ingest_rows([A], write_shoppers(tmp_path / "first.parquet", 20), id_column="shopper")
    job_id = site.run_job()["job_id"]
    path = write_shoppers(tmp_path / "second.parquet", 20, first_id=500)
    site.ingest_rows([A], path, id_column="shopper", partition="1", replace=True)
    if is_dropped:
        site.drop_partition(A, "1")
    output = site.fleet.run_command("drop-partition", "1", site=A, purge=True)
    assert "were not purged: +00000001" in output
    assert job_id not in output
    site.fleet.finish_job(site.fleet.client.rerun_job(job_id))
    assert site.drop_partition(A, "+00000001", purge=True)["affected_job_ids"] != []
    assert not site.has_stored_rows(A, 20)


@pytest.mark.parametrize(
    ("append_options", "partition_options"),
    [
        ({}, {"id_column": "shopper"}),
        ({"id_column": "shopper"}, {}),
        ({"id_column": "shopper"}, {"weight_column": "card"}),
        ({"id_column": "shopper"}, {"id_column": "shopper", "weight_column": "card"}),
    ],
)
def test_purge_covers_an_append_of_a_rewritten_file(site, tmp_path, append_options, partition_options):
    defaults = {"feature_columns": ["x", "y", "z"]}
    path = write_shoppers(tmp_path / "day.parquet", 20, card=np.arange(100, 120))
    site.ingest_rows([A], path, **defaults | append_options)
    job_id = site.run_job()["job_id"]
    pq.write_table(pq.read_table(path), path, compression="none")
    site.ingest_rows([A], path, partition="1", replace=True, **defaults | partition_options)
    assert site.drop_partition(A, "1", purge=True)["affected_job_ids"] == [job_id]
    assert not site.has_stored_rows(A, 20)


@pytest.mark.parametrize("id_format", ["{:06}", "{}.0"])
def test_purge_covers_an_append_whose_ids_were_converted(site, tmp_path, id_format):
    csv_path, parquet_path = tmp_path / "day.csv", tmp_path / "day.parquet"
    frame = pd.DataFrame(make_rows(20), columns=list("xyz")).assign(shopper=list(map(id_format.format, range(20))))
    frame.to_csv(csv_path, index=False)
    pd.read_csv(csv_path).astype({"shopper": int}).to_parquet(parquet_path)
    site.ingest_rows([A], csv_path, id_column="shopper")
    job_id = site.run_job()["job_id"]
    assert site.has_stored_rows(A, 20)
    site.ingest_rows([A], parquet_path, id_column="shopper", partition="day", replace=True)
    assert site.drop_partition(A, "day", purge=True)["affected_job_ids"] == [job_id]
    assert not site.has_stored_rows(A, 20)
