"""Client.ingest_table on Iceberg tables in S3. `make test-iceberg` runs these in their own environment."""

import datetime
import os

import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestContent, ManifestWriterV2
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record
from pyiceberg.types import FloatType, ListType
from s3_server import ACCESS_KEY, REGION, SECRET_KEY
from shopper_rows import make_shoppers, read_labeled_ids

import coreset


@pytest.fixture(autouse=True)
def select_program(monkeypatch):
    monkeypatch.setenv("CORESET_PROGRAM", os.path.join(os.environ["CORESET_BINARY_DIRECTORY"], "coreset"))


def make_day(site, day, first_id):
    return make_shoppers(range(first_id, first_id + 40), store=site, dt=datetime.date(2030, 1, day))


@pytest.fixture
def create_table(s3_server, s3_proxy, prefix_uri, tmp_path):
    properties = {
        "uri": f"sqlite:///{tmp_path}/catalog.sqlite",
        "warehouse": f"{prefix_uri}/data",
        "s3.endpoint": s3_server.endpoint,
        "s3.region": REGION,
        "s3.resolve-region": "false",
        "s3.access-key-id": ACCESS_KEY,
        "s3.secret-access-key": SECRET_KEY,
        "s3.request-timeout": "60",
    }
    catalog = SqlCatalog("test", **properties)
    catalog.create_namespace("shop")

    def create(partition_columns, schema=None, **options):
        table = catalog.create_table("shop.baskets", schema or make_day("", 1, 0).schema, **options)
        with table.update_spec() as update:
            for name in partition_columns:
                update.add_identity(name)
        return table

    return create


def test_snapshots_read_only_what_changed(s3_cluster, s3_proxy, create_table, tmp_path):
    client, (first, second) = s3_cluster.client, s3_cluster.site_names
    table = create_table(["store", "dt"])
    table.append(pa.concat_tables([make_day(first, 1, 0), make_day(second, 1, 100), make_day(first, 2, 200)]))
    first_snapshot_id = table.current_snapshot().snapshot_id

    def ingest_table(**options):
        """Returns the added and removed rows, and the days that were read."""
        s3_proxy.take_reads()
        report = client.ingest_table(table, site="{store}", id_column="shopper", **options)
        days = {int(read.uri.split("dt=2030-01-")[1][:2]) for read in s3_proxy.take_reads()}
        return report["added_row_count"], report["removed_row_count"], days

    assert ingest_table() == (120, 0, {1, 2})
    assert ingest_table() == (0, 0, set())
    table.append(make_day(first, 3, 300))
    assert ingest_table() == (40, 0, {3})
    table.delete("shopper < 10 OR (shopper >= 100 AND shopper < 300)")
    assert ingest_table() == (30, 120, {1})
    assert read_labeled_ids(client, tmp_path / "labels") == {
        (first, "2030-01-01"): list(range(10, 40)),
        (first, "2030-01-03"): list(range(300, 340)),
    }
    with pytest.raises(coreset.ConflictError, match=r"2 of 2 sites failed.*superseded"):
        ingest_table(snapshot_id=first_snapshot_id)
    assert ingest_table(snapshot_id=first_snapshot_id, key="back") == (120, 70, {1, 2})


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_a_retry_with_a_reloaded_table_is_refused_but_a_rollback_is_not(s3_cluster, create_table, format_version):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    table = create_table(["dt"], properties={"format-version": format_version})

    def ingest_table(**options):
        client.ingest_table(table, site=site, id_column="shopper", **options)
        return client.list_partitions(site=site)[0]["row_count"]

    snapshot_ids = []
    for day in (1, 2, 3):
        table.append(make_day(site, day, 100 * day))
        snapshot_ids.append(table.current_snapshot().snapshot_id)
        if day != 2:
            assert ingest_table(snapshot_id=snapshot_ids[-1]) == 40 * day
    for snapshot_id in snapshot_ids[:2]:
        with pytest.raises(coreset.ConflictError, match="superseded"):
            ingest_table(snapshot_id=snapshot_id)
    assert ingest_table(snapshot_id=snapshot_ids[2]) == 120
    table.manage_snapshots().rollback_to_snapshot(snapshot_ids[0]).commit()
    assert ingest_table() == 40


def test_columns_are_found_by_field_id(s3_cluster, create_table, tmp_path):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    rows = make_day(site, 1, 0).append_column("retrained", make_shoppers(range(1, 41))["embedding"])
    # The two vector columns trade their names below.
    rows = rows.rename_columns({"embedding": "retrained", "retrained": "embedding"})
    table = create_table(["dt"], rows.schema)
    table.append(rows)
    with table.update_schema() as update:
        update.delete_column("embedding")
    with table.update_schema() as update:
        update.rename_column("retrained", "embedding").rename_column("shopper", "customer")
    table.append(make_day(site, 2, 100).rename_columns({"shopper": "customer"}))
    client.ingest_table(table, site=site, id_column="customer")
    expected_ids = {(site, "2030-01-01"): list(range(40)), (site, "2030-01-02"): list(range(100, 140))}
    assert read_labeled_ids(client, tmp_path / "labels") == expected_ids

    with table.update_schema() as update:
        update.delete_column("embedding")
    with table.update_schema() as update:
        update.add_column("embedding", ListType(0, FloatType(), element_required=False))
    table.append(make_day(site, 3, 200).rename_columns({"shopper": "customer"}))
    with pytest.raises(coreset.InvalidArgumentError, match=r'"embedding".*older than the column'):
        client.ingest_table(table, site=site, id_column="customer")


def test_imported_files_and_partition_evolution(s3_cluster, s3_server, prefix_uri, create_table, tmp_path):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    table = create_table([])
    table.append(make_day(site, 1, 0))
    with table.update_spec() as update:
        update.add_field("dt", DayTransform(), "day")
    # It has no field IDs, and lies outside the table's location.
    s3_server.write_table(f"{prefix_uri}/data/imported.parquet", make_day(site, 2, 100))
    table.add_files([f"{prefix_uri}/data/imported.parquet"])
    with pytest.raises(coreset.InvalidArgumentError, match=r"names 'day'.*is partitioned by \[\]"):
        client.ingest_table(table, site=site, id_column="shopper")
    client.ingest_table(table, site=site, partition="all", id_column="shopper")
    assert read_labeled_ids(client, tmp_path / "labels") == {(site, "all"): [*range(40), *range(100, 140)]}
    table.delete("shopper < 100")
    client.ingest_table(table, site=site, id_column="shopper")
    assert read_labeled_ids(client, tmp_path / "labels") == {(site, "2030-01-02"): list(range(100, 140))}


@pytest.mark.parametrize("content", [DataFileContent.POSITION_DELETES, DataFileContent.EQUALITY_DELETES])
def test_delete_files_refuse_the_table(s3_cluster, create_table, monkeypatch, content):
    client, site = s3_cluster.client, s3_cluster.site_names[0]
    table = create_table([])
    table.append(make_day(site, 1, 0))
    # pyiceberg writes no delete manifest by itself.
    monkeypatch.setattr(ManifestWriterV2, "content", lambda self: ManifestContent.DELETES)
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        file = DataFile.from_args(
            content=content,
            file_path=f"{table.location()}/data/deletes.parquet",
            file_format=FileFormat.PARQUET,
            partition=Record(),
            record_count=1,
            file_size_in_bytes=1,
            equality_ids=[1],
        )
        file.spec_id = 0
        append.append_data_file(file)
    with pytest.raises(coreset.InvalidArgumentError, match="delete"):
        client.ingest_table(table, site=site, id_column="shopper")
    assert client.list_operations() == []
