"""A command means the partitions and files that its arguments named when it ran."""

import numpy as np
import pandas as pd
import pytest
from fleet import make_rows
from replicated_site import A


def test_purge_of_a_name_in_brackets_erases_no_other_partition(site):
    site.ingest_rows([A], 10, partition="2030")
    site.ingest_rows([A], 20, partition="[2030]")
    site.drop_partition(A, "[2030]", purge=True)
    assert site.list_row_counts() == {"2030": 10}


def test_registered_file_is_read_after_the_link_to_its_directory_has_moved(site, tmp_path):
    link = tmp_path / "latest"
    for day in (1, 2):
        (directory := tmp_path / f"dt={day}").mkdir()
        np.save(directory / "rows.npy", make_rows(100, day))
        link.unlink(missing_ok=True)
        link.symlink_to(directory)
        site.fleet.run_command("ingest", link, site=A, register=True, partition=day)
    assert site.count_job_rows() == 200


def test_names_with_the_syntax_of_lists_are_stored_and_dropped_as_given(site):
    names = ["[a,b]", "[[aa]]", "[]", "{}", "a="]
    for index, name in enumerate(["a", "b", "[a]", *names]):
        site.ingest_rows([A], 10 + index, partition=name)
    assert site.list_row_counts().keys() == {"a", "b", "[a]", *names}
    for name in names:
        site.drop_partition(A, name, purge=True)
    assert site.list_row_counts() == {"a": 10, "b": 11, "[a]": 12}


def test_registered_table_keeps_the_columns_and_the_format_that_its_links_named(site, tmp_path):
    frame = pd.DataFrame(make_rows(300), columns=list("xyz"))[["x", "y"]]
    for directory in ("blobs", "dt=2/part", "dt=3", "links/dt=1"):
        (tmp_path / directory).mkdir(parents=True)
    links = {"links/dt=1/rows.parquet": "blobs/0a1b", "dt=2/rows.parquet": "dt=2/part/rows.parquet"}
    links["dt=3/rows.parquet"] = "dt=3/blob"
    for index, (link, target) in enumerate(links.items()):
        frame[100 * index :][:100].to_parquet(tmp_path / target)
        (tmp_path / link).symlink_to(tmp_path / target)
        report = site.fleet.run_json(
            "ingest", tmp_path / link, site=A, register=True, partition=index, feature_columns="x,y,dt"
        )
        assert report["registered_row_count"] == 100
        (tmp_path / link).unlink()
    assert site.fleet.client.fetch_centers(site.run_job(k=1)["job_id"])[0, 2] == pytest.approx(2)


def test_file_that_is_registered_by_a_relative_path_in_a_partition_directory_is_read(site, tmp_path, monkeypatch):
    (directory := tmp_path / "dt=1").mkdir()
    pd.DataFrame(make_rows(100), columns=list("xyz")).to_parquet(directory / "rows.parquet")
    monkeypatch.chdir(directory)
    site.fleet.run_command("ingest", "rows.parquet", site=A, register=True, feature_columns="*")
    assert site.count_job_rows() == 100
