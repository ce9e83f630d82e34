"""Describes one snapshot of a Delta Lake or Iceberg table through that format's own library."""

import datetime
import re
from dataclasses import dataclass
from typing import Any, NotRequired, TypedDict
from urllib.parse import unquote

from coreset.errors import InvalidArgumentError

NULL_PARTITION_NAME = "__HIVE_DEFAULT_PARTITION__"
# Any other feature may change what the rows of a file mean.
SUPPORTED_DELTA_FEATURES = frozenset(
    {"columnMapping", "deletionVectors", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck", "variantType"}
)


class ColumnMapping(TypedDict):
    """How a site finds a column in a data file: by `field_id` if the file has field IDs, and otherwise by name."""

    name: str
    field_id: NotRequired[int]
    stored_names: list[str]


@dataclass(frozen=True)
class DataFile:
    path: str
    size_bytes: int
    partition_values: dict[str, str]
    refusal: str | None
    """Why the file alone does not give its rows."""


@dataclass(frozen=True)
class TableSnapshot:
    table_id: str
    snapshot_id: int | None
    """A Delta table's version. None for an Iceberg table that has no snapshot yet."""
    revision: str
    """Differs after every commit, also after a rollback to an earlier snapshot, unless the snapshot was named."""
    sequence: list[int]
    """Does not decrease along the table's history."""
    columns: dict[str, ColumnMapping]
    """Those that the data files hold."""
    vector_columns: list[str]
    partition_columns: list[str]
    files: list[DataFile]


def convert_location(location: str) -> str:
    """Returns the path or URI that a site opens."""
    return re.sub(r"^s3[an]://", "s3://", re.sub(r"^file:(//)?(?=/)", "", location))


def format_partition_value(value: object) -> str:
    if value is None or value == "":
        return NULL_PARTITION_NAME
    if isinstance(value, bool):
        return str(value).lower()
    return value.isoformat() if isinstance(value, datetime.date) else str(value)


def read_delta_snapshot(table: Any) -> TableSnapshot:
    import pyarrow as pa

    protocol, metadata = table.protocol(), table.metadata()
    features = set(protocol.reader_features or ())
    if protocol.min_reader_version > 3 or not features <= SUPPORTED_DELTA_FEATURES:
        raise InvalidArgumentError(
            f"cannot ingest the table: it has min_reader_version={protocol.min_reader_version} and the unsupported "
            f"reader_features={sorted(features - SUPPORTED_DELTA_FEATURES)}"
        )
    if table.table_config.without_files:
        raise InvalidArgumentError("cannot ingest a DeltaTable that was opened with without_files=True")
    has_mapping = protocol.min_reader_version == 2 or "columnMapping" in features
    mode = metadata.configuration.get("delta.columnMapping.mode", "none").lower() if has_mapping else "none"

    def map_column(field: Any) -> ColumnMapping:
        if mode == "id":
            return {"name": field.name, "field_id": int(field.metadata["delta.columnMapping.id"]), "stored_names": []}
        stored_name = field.name if mode == "none" else field.metadata["delta.columnMapping.physicalName"]
        return {"name": field.name, "stored_names": [stored_name]}

    def resolve_path(uri: str) -> str:
        return convert_location(unquote(uri if re.match(r"\w+:/|/", uri) else f"{table.table_uri.rstrip('/')}/{uri}"))

    # Only a table with that feature has deletion vectors, and listing them reads them.
    vectors = pa.table(table.deletion_vectors())["filepath"].to_pylist() if "deletionVectors" in features else []
    masked_paths = set(map(resolve_path, vectors))
    actions = pa.table(table.get_add_actions(flatten=False))
    names = [name for name in ("path", "size_bytes", "partition") if name in actions.column_names]
    files = []
    for action in actions.select(names).to_pylist():
        path = resolve_path(action["path"])
        values = {name: format_partition_value(value) for name, value in (action.get("partition") or {}).items()}
        refusal = "it has a deletion vector; run REORG TABLE ... APPLY (PURGE)" if path in masked_paths else None
        files.append(DataFile(path, action["size_bytes"], values, refusal))
    if unmatched_paths := masked_paths - {file.path for file in files}:
        raise InvalidArgumentError(f"cannot ingest the table: path={min(unmatched_paths)} has a deletion vector")
    fields = [field for field in table.schema().fields if field.name not in metadata.partition_columns]
    return TableSnapshot(
        table_id=metadata.id,
        snapshot_id=table.version(),
        revision=str(table.version()),
        sequence=[table.version()],
        columns={field.name: map_column(field) for field in fields},
        vector_columns=[
            field.name
            for field in fields
            if field.type.type == "array" and field.type.element_type.type in ("float", "double")
        ],
        partition_columns=list(metadata.partition_columns),
        files=files,
    )


def read_iceberg_snapshot(table: Any, snapshot_id: int | None) -> TableSnapshot:
    try:
        scan = table.scan(snapshot_id=snapshot_id)
        schema, snapshot, tasks = scan.projection(), scan.snapshot(), list(scan.plan_files())
    except (ValueError, NotImplementedError) as error:  # Such as for equality deletes.
        raise InvalidArgumentError(f"cannot list the files of the table: {error}") from None
    stored_names = {field.field_id: list(field.names) for field in table.name_mapping() or ()}
    source_types = {
        field.field_id: field.field_type for earlier in table.schemas().values() for field in earlier.fields
    }
    # A partition field keeps its ID when it is renamed, and a name may be reused with another transform.
    names = {field.field_id: field.name for field in table.spec().fields if str(field.transform) != "void"}

    def describe_file(task: Any) -> DataFile:
        file, values = task.file, {}
        for index, field in enumerate(table.specs()[file.spec_id].fields):
            if field.field_id in names and str(field.transform) != "void":
                value = file.partition[index]
                source_type = source_types.get(field.source_id) or schema.find_type(field.source_id)
                text = None if value is None else field.transform.to_human_string(source_type, value)
                values[names[field.field_id]] = format_partition_value(text)
        refusal = None
        if task.delete_files:
            refusal = "a delete file applies to it; compact the table, as with rewrite_data_files"
        elif file.file_format.name != "PARQUET":
            refusal = f"it has file_format={file.file_format.name}, expected PARQUET"
        return DataFile(convert_location(file.file_path), file.file_size_in_bytes, values, refusal)

    # Format version 1 has no sequence numbers, and a rollback takes none, so the time orders those.
    if snapshot_id is None:
        log = table.metadata.snapshot_log
        sequence = [getattr(table.metadata, "last_sequence_number", 0), log[-1].timestamp_ms if log else 0]
    else:
        sequence = [snapshot.sequence_number or 0, snapshot.timestamp_ms]
    return TableSnapshot(
        table_id=str(table.metadata.table_uuid),
        snapshot_id=snapshot and snapshot.snapshot_id,
        revision=table.metadata_location if snapshot_id is None else str(snapshot_id),
        sequence=sequence,
        columns={
            field.name: {
                "name": field.name,
                "field_id": field.field_id,
                "stored_names": stored_names.get(field.field_id, []),
            }
            for field in schema.fields
        },
        vector_columns=[
            field.name for field in schema.fields if str(field.field_type) in ("list<float>", "list<double>")
        ],
        partition_columns=list(names.values()),
        files=list(map(describe_file, tasks)),
    )


def read_table_snapshot(table: Any, snapshot_id: int | None) -> TableSnapshot:
    if hasattr(table, "metadata_location") and hasattr(table, "scan"):
        return read_iceberg_snapshot(table, snapshot_id)
    if not hasattr(table, "get_add_actions"):
        raise InvalidArgumentError(
            f"table has type={type(table).__name__}, expected a deltalake.DeltaTable or a pyiceberg.table.Table"
        )
    if snapshot_id not in (None, table.version()):
        raise InvalidArgumentError(
            f"snapshot_id={snapshot_id}, but the DeltaTable has version={table.version()}; call load_as_version"
        )
    return read_delta_snapshot(table)
