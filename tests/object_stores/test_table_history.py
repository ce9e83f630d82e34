"""What the catalog knows of a table's snapshots: their order, their rows and their columns."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from shopper_rows import finish_job, make_shoppers

import coreset


class Table:
    """A Delta table of the first and second site's days, each of 40 rows."""

    def __init__(self, cluster, directory):
        self.client, self.sites, self.config_path = cluster.client, cluster.site_names, cluster.config_path
        self.directory = directory

    def append_days(self, *site_days):
        days = [
            make_shoppers(
                range(1000 * site + 100 * day, 1000 * site + 100 * day + 40), store=self.sites[site], dt=str(day)
            )
            for site, day in site_days
        ]
        write_deltalake(self.directory, pa.concat_tables(days), partition_by=["store", "dt"], mode="append")

    def ingest_version(self, version=None, **options):
        options = {"site": "{store}", "id_column": "shopper"} | options
        return self.client.ingest_table(DeltaTable(self.directory, version=version), **options)

    def count_rows(self):
        return [site["row_count"] for site in self.client.list_partitions()]


@pytest.fixture
def table(s3_proxy, tmp_path):
    (tmp_path / "data").mkdir()
    options = {"site_count": 2, "region_count": 1, "thread_count": 2, "input_roots": [tmp_path / "data"]}
    with coreset.LocalCluster(tmp_path / "cluster", **options) as cluster:
        yield Table(cluster, tmp_path / "data")


@pytest.mark.parametrize("keys", [(None, None), ("first", "second")])
def test_a_retry_keeps_the_rows_of_a_site_that_had_none(table, keys):
    table.append_days((0, 1))
    table.ingest_version(0, key=keys[0])
    table.append_days((1, 2))
    table.ingest_version(1, key=keys[1])
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(0, key=keys[0])
    assert table.count_rows() == [40, 40]
    assert table.ingest_version(1, key=keys[1])["added_row_count"] == 0
    assert table.ingest_version(0, key="back")["removed_row_count"] == 40
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(1, key=keys[1])
    table.append_days((0, 3))
    table.ingest_version()
    assert table.count_rows() == [80, 40]


@pytest.mark.parametrize("options", [{"partition": "2"}, {"replace": True}], ids=["named", "replacement"])
def test_a_retry_with_replace_keeps_a_later_ingest_at_a_site_without_a_command(table, options):
    table.append_days((0, 1))
    table.ingest_version(replace=True)
    rows = make_shoppers(range(5000, 5030))
    coreset.ingest_rows(rows, site=table.sites[1], id_column="shopper", config_path=table.config_path, **options)
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(replace=True)
    assert table.count_rows() == [40, 30]
    assert table.ingest_version(replace=True, key="again")["removed_row_count"] == 30


def test_the_first_call_with_replace_is_no_retry_of_one_without(table):
    table.append_days((0, 1))
    table.ingest_version()
    rows = make_shoppers(range(5000, 5030))
    coreset.ingest_rows(rows, site=table.sites[1], id_column="shopper", config_path=table.config_path)
    assert table.ingest_version(replace=True)["removed_row_count"] == 30


def test_a_retry_keeps_a_later_drop_at_a_site_without_a_command(table):
    table.append_days((0, 1), (1, 1))
    table.ingest_version()
    table.append_days((0, 2), (1, 2))
    table.ingest_version(excluded_sites=table.sites[1:])
    coreset.drop_partitions("1", site=table.sites[1], config_path=table.config_path)
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version()
    assert table.count_rows() == [80, 0]


@pytest.mark.parametrize("removal", ["delete", "replace", "retire"])
def test_a_retry_undoes_no_later_removal_at_a_site_where_it_failed(table, tmp_path, removal):
    table.append_days((0, 1), (1, 1))
    table.ingest_version()
    table.append_days((0, 2), (1, 2))
    site_directory = sorted(table.directory.glob("store=*"))[1]
    moved_directory = site_directory.rename(tmp_path / "moved")
    with pytest.raises(coreset.CoresetError, match="1 of 2 sites failed"):
        table.ingest_version()
    moved_directory.rename(site_directory)
    if removal == "delete":
        table.client.delete_dataset("default")
    elif removal == "retire":
        table.client.retire_site(table.sites[1])
        table.client.return_site(table.sites[1])
    else:
        (tmp_path / "empty").mkdir()
        options = {"replace": True, "allow_empty": True, "id_column": "shopper"}
        coreset.ingest_rows(tmp_path / "empty", site=table.sites[1], config_path=table.config_path, **options)
    expected_row_counts = table.count_rows()
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version()
    assert table.count_rows() == expected_row_counts
    table.ingest_version(key="again")
    assert table.count_rows() == [80, 80]


def test_a_retry_keeps_a_replacement_that_followed_an_earlier_snapshot(table, tmp_path):
    table.append_days((0, 1), (1, 1))
    table.append_days((0, 2), (1, 2))
    table.ingest_version(1, excluded_sites=table.sites[1:])
    table.ingest_version(0, excluded_sites=table.sites[:1])
    (tmp_path / "empty").mkdir()
    options = {"replace": True, "allow_empty": True, "id_column": "shopper"}
    coreset.ingest_rows(tmp_path / "empty", site=table.sites[1], config_path=table.config_path, **options)
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(1)
    assert table.count_rows() == [80, 0]


def test_exchanged_rows_are_ingested_after_the_steps_that_the_error_advises(table):
    def write_snapshot(*first_ids):
        days = [
            make_shoppers(range(first_id, first_id + 40), store=site, dt="1")
            for site, first_id in zip(table.sites, first_ids, strict=True)
        ]
        write_deltalake(table.directory, pa.concat_tables(days), partition_by=["store", "dt"], mode="overwrite")

    write_snapshot(0, 100)
    table.ingest_version()
    write_snapshot(100, 0)
    with pytest.raises(coreset.ConflictError, match="first drop them there, and then pass a new key"):
        table.ingest_version()
    for site in table.sites:
        coreset.drop_partitions("1", site=site, config_path=table.config_path)
    table.ingest_version(key="exchange")
    assert table.count_rows() == [40, 40]


def test_a_retry_does_not_undo_another_filter_on_the_same_snapshot(table):
    table.append_days((0, 1), (1, 2))
    table.ingest_version(partition_filter=lambda day: day == "1")
    table.ingest_version()
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(partition_filter=lambda day: day == "1")
    assert table.count_rows() == [40, 40]


def test_a_snapshot_covers_sites_without_a_command_but_not_excluded_ones(table):
    table.append_days((0, 1), (1, 1))
    DeltaTable(table.directory).delete(f"store = '{table.sites[1]}'")
    table.ingest_version(1)
    table.ingest_version(1, dataset="other", excluded_sites=table.sites[1:])
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(0)
    assert table.count_rows() == [40, 0]
    assert table.ingest_version(0, dataset="other")["added_row_count"] == 40


def test_a_commit_at_an_excluded_site_does_not_make_an_earlier_snapshot_the_later_one(table):
    table.append_days((0, 1), (1, 1))
    table.append_days((0, 2), (1, 2))
    table.ingest_version(1, excluded_sites=table.sites[:1])
    table.ingest_version(0, excluded_sites=table.sites[1:])
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(0)
    assert table.count_rows() == [40, 80]
    assert table.ingest_version(1)["added_row_count"] == 40


def test_a_superseded_call_without_effect_succeeds(table):
    table.append_days((0, 1))
    table.append_days((0, 2))
    for key in (None, "repair", None):
        table.ingest_version(key=key)
    assert table.count_rows() == [80, 0]
    with pytest.raises(coreset.ConflictError, match="superseded"):
        table.ingest_version(0)


def test_other_rows_that_only_a_replica_holds_need_replace(table):
    holder = {"site": table.sites[1], "replica_of": table.sites[0], "config_path": table.config_path}
    coreset.ingest_rows(make_shoppers(range(7)), partition="manual", id_column="shopper", **holder)
    table.append_days((0, 1))
    with pytest.raises(coreset.ConflictError, match="partition=manual, which did not come from that table"):
        table.ingest_version()
    assert table.count_rows() == [7, 0]
    assert table.ingest_version(replace=True)["removed_row_count"] == 7


def test_rows_that_equal_the_tables_become_its_own(table):
    write_deltalake(table.directory, make_shoppers(range(40), dt="1"), partition_by=["dt"])
    source = DeltaTable(table.directory)
    rows = make_shoppers(range(40)).select(["embedding"])
    coreset.ingest_rows(rows, site=table.sites[0], partition="1", config_path=table.config_path)
    assert table.client.ingest_table(source, site=table.sites[0], replace=True)["added_row_count"] == 0
    with pytest.raises(coreset.InvalidArgumentError, match="has its partition=1"):
        table.client.ingest_table(source, site=table.sites[1])
    assert table.count_rows() == [40, 0]
    assert table.client.list_partitions()[0]["partitions"][0]["table_id"] == source.metadata().id


def test_a_job_does_not_wait_for_a_day_on_which_a_site_has_no_rows(table):
    def count_job_rows():
        job = table.client.submit_job(4, first_partition="1", last_partition="3")
        return table.client.fetch_report(finish_job(table.client, job))["point_count"]

    table.append_days((0, 1), (0, 2), (0, 3), (1, 1), (1, 3))
    table.ingest_version()
    assert count_job_rows() == 200
    table.append_days((1, 2))
    table.ingest_version()
    assert count_job_rows() == 240
    coreset.drop_partitions(["2"], site=table.sites[1], config_path=table.config_path, purge=True)
    table.append_days((0, 4))
    with pytest.raises(coreset.ConflictError, match="purged"):
        table.ingest_version()
    DeltaTable(table.directory).delete(f"store = '{table.sites[1]}' AND dt = '2'")
    table.ingest_version()
    assert count_job_rows() == 200


def make_metadata(names):
    """Returns the action that gives the physical columns shopper, embedding, other and store these names."""
    vector_type = {"type": "array", "elementType": "float", "containsNull": True}
    columns = {"shopper": "long", "embedding": vector_type, "other": vector_type, "store": "string"}
    fields = [
        {
            "name": name,
            "type": kind,
            "nullable": True,
            "metadata": {"delta.columnMapping.id": field_id, "delta.columnMapping.physicalName": physical_name},
        }
        for field_id, (name, (physical_name, kind)) in enumerate(zip(names, columns.items(), strict=True), 1)
    ]
    metadata = {
        "id": "4711",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": ["store"],
        "configuration": {"delta.columnMapping.mode": "name", "delta.columnMapping.maxColumnId": "4"},
    }
    return {"metaData": metadata}


def test_a_renamed_feature_reaches_every_site_but_another_column_does_not(table):
    def commit_actions(version, *actions):
        (table.directory / "_delta_log" / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))

    (table.directory / "_delta_log").mkdir()
    actions = []
    for index, site in enumerate(table.sites):
        rows, path = make_shoppers(range(100 * index, 100 * index + 40)), table.directory / f"{index}.parquet"
        pq.write_table(rows.append_column("other", make_shoppers(range(40))["embedding"]), path)
        file = {"path": path.name, "size": path.stat().st_size, "partitionValues": {"store": site}}
        actions.append({"add": file | {"modificationTime": 0, "dataChange": True}})
    protocol = {"protocol": {"minReaderVersion": 2, "minWriterVersion": 5}}
    commit_actions(0, protocol, make_metadata(["shopper", "embedding", "other", "store"]), *actions)
    table.ingest_version(feature_columns=["embedding"])
    commit_actions(1, make_metadata(["shopper", "vector", "other", "store"]))
    with pytest.raises(coreset.ConflictError, match="vector_column=other, expected embedding"):
        table.ingest_version(feature_columns=["other"])
    table.ingest_version(feature_columns=["vector"])
    assert table.client.fetch_report(finish_job(table.client, table.client.submit_job(4)))["point_count"] == 80
