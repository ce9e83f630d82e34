"""Client.ingest_table on Delta Lake tables."""

import datetime
import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake
from s3_server import make_aws_environment
from shopper_rows import list_partition_digests, make_shoppers, read_labeled_ids

import coreset

# Deletes the rows 3, 4, 7, 11, 18 and 29.
DELETION_VECTOR = {
    "storageType": "i",
    "pathOrInlineDv": "^Bg9^0rr910000000000iXQKl0rr91000f55c8Xg0@@D72lkbi5=-{L",
    "sizeInBytes": 44,
    "cardinality": 6,
}
EMBEDDING_TYPE = {"type": "array", "elementType": "float", "containsNull": True}


def make_day(site, day, first_id):
    return make_shoppers(range(first_id, first_id + 40), store=site, dt=datetime.date(2030, 1, day))


def write_log(directory, fields, files, features, configuration=None):
    """Commits what deltalake cannot write. `fields` are (name, type, metadata), and `files` members of add actions."""
    schema = [{"name": name, "type": kind, "nullable": True, "metadata": metadata} for name, kind, metadata in fields]
    actions = [
        {
            "protocol": {
                "minReaderVersion": 3,
                "minWriterVersion": 7,
                "readerFeatures": features,
                "writerFeatures": features,
            }
        },
        {
            "metaData": {
                "id": "4711",
                "format": {"provider": "parquet", "options": {}},
                "schemaString": json.dumps({"type": "struct", "fields": schema}),
                "partitionColumns": ["dt"],
                "configuration": configuration or {},
            }
        },
    ]
    for file in files:
        size_bytes = (directory / file["path"]).stat().st_size
        actions.append({"add": {"size": size_bytes, "modificationTime": 0, "dataChange": True, **file}})
    (directory / "_delta_log").mkdir()
    (directory / "_delta_log" / f"{0:020}.json").write_text("\n".join(map(json.dumps, actions)))
    return DeltaTable(directory)


@pytest.fixture
def table_directory(tmp_path):
    (tmp_path / "data" / "a b").mkdir(parents=True)
    return tmp_path / "data" / "a b"


def test_snapshots_on_s3_read_only_what_changed(s3_cluster, s3_server, s3_proxy, prefix_uri, tmp_path):
    client, (first, second) = s3_cluster.client, s3_cluster.site_names
    uri = f"{prefix_uri}/data/shopper table"
    storage = make_aws_environment(s3_server.endpoint) | {"AWS_ALLOW_HTTP": "true", "conditional_put": "etag"}
    rows = pa.concat_tables([make_day(first, 1, 0), make_day(second, 1, 100), make_day(first, 2, 200)])
    write_deltalake(uri, rows, partition_by=["store", "dt"], storage_options=storage)
    table = DeltaTable(uri, storage_options=storage)

    def ingest_table(source=table, **options):
        """Returns the added and removed rows, and the days that were read."""
        s3_proxy.take_reads()
        report = client.ingest_table(source, site="{store}", id_column="shopper", **options)
        days = {int(read.uri.split("dt=2030-01-")[1][:2]) for read in s3_proxy.take_reads()}
        return report["added_row_count"], report["removed_row_count"], days

    assert ingest_table() == (120, 0, {1, 2})
    assert ingest_table() == (0, 0, set())
    write_deltalake(table, make_day(first, 3, 300), mode="append")
    assert ingest_table() == (40, 0, {3})
    table.delete("shopper < 10 OR (shopper >= 100 AND shopper < 200)")
    assert ingest_table() == (30, 80, {1})
    assert ingest_table(partition_filter=lambda name: name != "2030-01-02") == (0, 40, set())
    assert read_labeled_ids(client, tmp_path / "labels") == {
        (first, "2030-01-01"): list(range(10, 40)),
        (first, "2030-01-03"): list(range(300, 340)),
    }
    with pytest.raises(coreset.ConflictError, match="2 of 2 sites failed"):
        ingest_table(DeltaTable(uri, version=0, storage_options=storage))
    table.restore(0)
    assert ingest_table() == (120, 70, {1, 2})


def test_files_of_an_unpartitioned_table_are_partitions(s3_cluster, table_directory):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    for first_id in (0, 100):
        write_deltalake(table_directory, make_shoppers(range(first_id, first_id + 40)), mode="append")
        report = client.ingest_table(DeltaTable(table_directory), site=site, id_column="shopper")
        assert (report["added_row_count"], report["removed_row_count"]) == (40, 0)
    DeltaTable(table_directory).delete()
    with pytest.raises(coreset.InvalidArgumentError, match="allow_empty"):
        client.ingest_table(DeltaTable(table_directory), site=site)
    assert client.ingest_table(DeltaTable(table_directory), site=site, allow_empty=True)["removed_row_count"] == 80


def test_mistakes_change_nothing(s3_cluster, table_directory, tmp_path):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    coreset.ingest_rows(make_day(site, 9, 900), site=site, config_path=s3_cluster.config_path, id_column="shopper")
    digests = list_partition_digests(client)
    write_deltalake(table_directory, make_day(site, 1, 0), partition_by=["store", "dt"])
    table = DeltaTable(table_directory)
    cases = [
        ({}, "did not come from that table"),
        ({"site": "{dt}"}, "not in the cluster"),
        ({"partition": "{day}"}, "partitioned by"),
        ({"site": site}, "name the partitions"),
        ({"feature_columns": ["dt"]}, "a partition column"),
        ({"feature_columns": ["*"]}, "unknown"),
        ({"snapshot_id": 3}, "load_as_version"),
    ]
    for options, message in cases:
        with pytest.raises(coreset.CoresetError, match=message):
            client.ingest_table(table, **({"site": "{store}", "id_column": "shopper"} | options))
    write_deltalake(tmp_path / "data2", make_day(site, 1, 0))
    with pytest.raises(coreset.PermissionDeniedError, match="input_roots"):
        client.ingest_table(DeltaTable(tmp_path / "data2"), site=site, replace=True)
    assert list_partition_digests(client) == digests
    assert client.ingest_table(table, site="{store}", id_column="shopper", replace=True)["removed_row_count"] == 40
    path = next(table_directory.rglob("*.parquet"))
    pq.write_table(make_shoppers(range(7)), path)
    with pytest.raises(coreset.InvalidArgumentError, match=f"{path.name}.*has changed"):
        client.ingest_table(table, site="{store}", id_column="shopper")


def test_a_file_that_is_older_than_a_selected_column_is_refused(s3_cluster, table_directory):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    write_deltalake(table_directory, make_day(site, 1, 0), partition_by=["dt"])
    client.ingest_table(DeltaTable(table_directory), site=site)
    rows = make_day(site, 2, 100).append_column("visits", [[2.0] * 40])
    write_deltalake(table_directory, rows, mode="append", schema_mode="merge")
    assert client.ingest_table(DeltaTable(table_directory), site=site)["added_row_count"] == 40
    with pytest.raises(coreset.InvalidArgumentError, match=r'dt=2030-01-01.*"visits".*older than the column'):
        client.ingest_table(DeltaTable(table_directory), site=site, weight_column="visits", dataset="weighted")


def test_a_deletion_vector_refuses_its_partition(s3_cluster, table_directory, tmp_path):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    files = []
    for day in (1, 2):
        pq.write_table(make_shoppers(range(100 * day, 100 * day + 40)), table_directory / f"{day}.parquet")
        files.append({"path": f"{day}.parquet", "partitionValues": {"dt": str(day)}, "stats": '{"numRecords":40}'})
    files[0]["deletionVector"] = DELETION_VECTOR
    fields = [("shopper", "long", {}), ("embedding", EMBEDDING_TYPE, {}), ("dt", "string", {})]
    table = write_log(table_directory, fields, files, ["deletionVectors"])
    with pytest.raises(coreset.InvalidArgumentError, match=r"1.parquet of partition=1: it has a deletion vector"):
        client.ingest_table(table, site=site, id_column="shopper")
    client.ingest_table(table, site=site, id_column="shopper", partition_filter=lambda name: name == "2")
    assert read_labeled_ids(client, tmp_path / "labels") == {(site, "2"): list(range(200, 240))}


@pytest.mark.parametrize("mode", ["name", "id"])
def test_column_mapping_finds_renamed_columns(s3_cluster, table_directory, tmp_path, mode):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    rows, dropped_rows = make_shoppers(range(40)), make_shoppers(range(101, 141))
    # The columns that had these names were dropped.
    columns = {"shopper": dropped_rows[0], "embedding": dropped_rows[1], "col-3": rows[0], "col-4": rows[1]}
    schema = [
        pa.field(name, column.type, metadata={"PARQUET:field_id": str(field_id)})
        for field_id, (name, column) in enumerate(columns.items(), 1)
    ]
    pq.write_table(pa.table(columns, pa.schema(schema)), table_directory / "part-0")
    fields = [
        (name, kind, {"delta.columnMapping.id": field_id, "delta.columnMapping.physicalName": f"col-{field_id}"})
        for field_id, (name, kind) in enumerate(
            [("shopper", "long"), ("embedding", EMBEDDING_TYPE), ("dt", "string")], 3
        )
    ]
    files = [{"path": "part-0", "partitionValues": {"col-5": "7"}}]
    configuration = {"delta.columnMapping.mode": mode, "delta.columnMapping.maxColumnId": "5"}
    client.ingest_table(
        write_log(table_directory, fields, files, ["columnMapping"], configuration), site=site, id_column="shopper"
    )
    assert read_labeled_ids(client, tmp_path / "labels") == {(site, "7"): list(range(40))}


def test_an_unknown_reader_feature_is_refused(s3_cluster, table_directory):
    table = write_log(table_directory, [("embedding", EMBEDDING_TYPE, {}), ("dt", "string", {})], [], ["typeWidening"])
    with pytest.raises(coreset.InvalidArgumentError, match="typeWidening"):
        s3_cluster.client.ingest_table(table, site=s3_cluster.site_names[0])


def test_a_job_needs_only_the_files_of_a_compacted_snapshot(s3_cluster, table_directory, tmp_path):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    for ids in (range(79, 0, -2), range(78, -1, -2)):
        write_deltalake(table_directory, make_shoppers(ids, dt="1"), partition_by=["dt"], mode="append")
    table = DeltaTable(table_directory)
    client.ingest_table(table, site=site, id_column="shopper")
    table.optimize.z_order(["shopper"])
    client.ingest_table(table, site=site, id_column="shopper")
    assert len(table.vacuum(0, dry_run=False, enforce_retention_duration=False)) == 2
    assert read_labeled_ids(client, tmp_path / "labels") == {(site, "1"): list(range(80))}


def test_if_version_restores_a_purged_partition(s3_cluster, table_directory, tmp_path):
    client, (first, second) = s3_cluster.client, s3_cluster.site_names
    rows = pa.concat_tables([make_day(first, 1, 0), make_day(second, 1, 100)])
    write_deltalake(table_directory, rows, partition_by=["store", "dt"])
    table = DeltaTable(table_directory)
    options = {"site": "{store}", "id_column": "shopper"}
    client.ingest_table(table, **options)
    purge = coreset.drop_partitions(["2030-01-01"], site=first, config_path=s3_cluster.config_path, purge=True)
    table.delete("shopper = 0")
    with pytest.raises(coreset.ConflictError, match=f"purged.*--if-version {purge['version']}"):
        client.ingest_table(table, **options)
    with pytest.raises(coreset.ConflictError, match="after --if-version"):
        client.ingest_table(table, if_version={first: purge["version"] - 1}, **options)
    for if_version in (purge["version"], {"unknown": 1}):
        with pytest.raises(coreset.InvalidArgumentError, match="if_version="):
            client.ingest_table(table, if_version=if_version, **options)
    with pytest.raises(coreset.InvalidArgumentError, match="if_version needs"):
        client.ingest_files([table_directory], if_version=1)
    client.ingest_table(table, if_version={first: purge["version"]}, **options)
    assert client.ingest_table(table, **options)["added_row_count"] == 0
    assert read_labeled_ids(client, tmp_path / "labels") == {
        (first, "2030-01-01"): list(range(1, 40)),
        (second, "2030-01-01"): list(range(100, 140)),
    }


def test_partition_filter_is_not_applied_to_file_names(s3_cluster, table_directory):
    write_deltalake(table_directory, make_day("", 1, 0))
    with pytest.raises(coreset.InvalidArgumentError, match="partition_filter needs"):
        s3_cluster.client.ingest_table(
            DeltaTable(table_directory), site=s3_cluster.site_names[0], partition_filter=lambda day: day >= "2030-01-04"
        )


def test_rewritten_table_is_not_counted_at_two_sites(s3_cluster, table_directory):
    client, (first, second) = s3_cluster.client, s3_cluster.site_names
    write_deltalake(table_directory, make_day("", 1, 0), partition_by=["dt"])
    client.ingest_table(DeltaTable(table_directory), site=first)
    rows = pa.concat_tables([make_day("", 1, 100), make_day("", 2, 200)])
    write_deltalake(table_directory, rows, partition_by=["dt"], mode="overwrite")
    with pytest.raises(coreset.InvalidArgumentError, match=f"site={first} has its partition=2030-01-01"):
        client.ingest_table(DeltaTable(table_directory), site=second)
    with pytest.raises(coreset.InvalidArgumentError, match=f"site={first} has its partition=2030-01-01"):
        client.ingest_table(DeltaTable(table_directory), site=second, excluded_sites=[first])
    client.ingest_table(DeltaTable(table_directory), site=second, partition_filter=lambda day: day > "2030-01-01")
    assert [site["row_count"] for site in client.list_partitions()] == [40, 40]
