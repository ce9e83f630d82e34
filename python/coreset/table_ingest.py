"""Makes a dataset equal to a table's snapshot, with one operation per site."""

import hashlib
import json
import re
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any

from coreset.documents import Operation, TableOptions, TableReport
from coreset.errors import CoresetError, InvalidArgumentError, WaitTimeoutError
from coreset.table_snapshot import DataFile, TableSnapshot

if TYPE_CHECKING:
    from coreset.client import Client

# Half of what a coordinator runs at once.
MAX_RUNNING_OPERATION_COUNT = 16
POLL_SECONDS = 0.05
PLACEHOLDER = re.compile(r"\{([^{}]*)\}")


def expand_pattern(parameter: str, pattern: str, file: DataFile) -> str:
    def get_value(match: re.Match[str]) -> str:
        if match[1] not in file.partition_values:
            raise InvalidArgumentError(
                f"{parameter}={pattern!r} names {match[1]!r}, but path={file.path} is partitioned by "
                f"{sorted(file.partition_values)}; rewrite the file, or use another pattern"
            )
        return file.partition_values[match[1]]

    return PLACEHOLDER.sub(get_value, pattern)


def choose_partition_pattern(snapshot: TableSnapshot, site: str) -> str | None:
    """Returns None if each file is a partition."""
    names = [name for name in snapshot.partition_columns if name not in PLACEHOLDER.findall(site)]
    if len(names) > 1:
        raise InvalidArgumentError(
            f'the table has partition_columns={names}; name the partitions, as in partition="{{{names[0]}}}"'
        )
    return f"{{{names[0]}}}" if names else None


def select_columns(snapshot: TableSnapshot, options: TableOptions) -> dict[str, Any]:
    """Returns the members of a request."""
    features = options.get("feature_columns")
    if features is None and len(snapshot.vector_columns) != 1:
        raise InvalidArgumentError(
            f"the table has vector_columns={snapshot.vector_columns}, expected one list of floats; pass feature_columns"
        )
    features = snapshot.vector_columns if features is None else [features] if isinstance(features, str) else features
    names = [*features, *filter(None, (options.get("id_column"), options.get("weight_column")))]
    for name in names:
        if name not in snapshot.columns:
            cause = (
                "a partition column, which the files do not hold" if name in snapshot.partition_columns else "unknown"
            )
            raise InvalidArgumentError(f"column={name!r} is {cause}; expected one of {list(snapshot.columns)!r:.500}")
    return {
        "feature_columns": list(features),
        "table_columns": [snapshot.columns[name] for name in dict.fromkeys(names)],
    }


def assign_files(
    snapshot: TableSnapshot,
    site: str,
    partition: str | None,
    partition_filter: Callable[[str], bool] | None,
    excluded_sites: Collection[str],
) -> dict[str, list[dict[str, Any]]]:
    """Returns each site's table_files, also an excluded one's. Their order does not depend on the table's log."""
    files = defaultdict(list)
    for file in sorted(snapshot.files, key=lambda file: file.path):
        site_name = expand_pattern("site", site, file)
        name = file.path.rpartition("/")[2] if partition is None else expand_pattern("partition", partition, file)
        if partition_filter is not None and not partition_filter(name):
            continue
        if file.refusal and site_name not in excluded_sites:
            raise InvalidArgumentError(f"cannot ingest path={file.path} of partition={name}: {file.refusal}")
        files[site_name].append({"partition": name, "path": file.path, "size_bytes": file.size_bytes})
    return dict(files)


def run_operations(client: "Client", requests: Mapping[str, Callable[[], Operation]]) -> list[Operation]:
    """Runs the request of every site, and then raises the first error, whose notes name each failed site."""
    pending = deque(requests)
    running: deque[tuple[str, str | None]] = deque()
    operations: dict[str, Operation] = {}
    errors: dict[str, CoresetError] = {}
    while pending or running:
        can_start = pending and len(running) < MAX_RUNNING_OPERATION_COUNT
        site, operation_id = (pending.popleft(), None) if can_start else running.popleft()
        try:
            if operation_id is None:
                running.append((site, requests[site]()["operation_id"]))
            else:
                operations[site] = client.wait_for_operation(
                    operation_id, timeout_seconds=POLL_SECONDS, show_progress=False
                )
        except WaitTimeoutError:
            running.append((site, operation_id))
        except CoresetError as error:
            if error.operation is None and error.code == "unavailable":  # No coordinator answers.
                raise
            errors[site] = error
    if errors:
        messages = {
            site: (error.operation["sites"][0]["error"] or {"message": ""})["message"]
            if error.operation
            else str(error)
            for site, error in sorted(errors.items())
        }
        site = min(errors)
        summary = type(errors[site])(
            f"{len(errors)} of {len(requests)} sites failed, such as site={site}: {messages[site]}",
            operation=errors[site].operation,
        )
        for site, message in messages.items():
            summary.add_note(f"{site}: {message}")
        raise summary
    return [operations[site] for site in requests]


def list_common_partitions(files: Mapping[str, list[dict[str, Any]]], site: str, partition: str | None) -> set[str]:
    """Returns the names that a job expects of every site: none if a name tells its site or its file."""
    if partition is None or set(PLACEHOLDER.findall(partition)) & set(PLACEHOLDER.findall(site)):
        return set()
    return {file["partition"] for site_files in files.values() for file in site_files}


def compute_digest(*values: Any) -> str:
    return hashlib.sha256(json.dumps(values, sort_keys=True).encode()).hexdigest()[:32]


def compute_key(snapshot: TableSnapshot, members: Mapping[str, Any]) -> str:
    """A repetition of an earlier call then counts as its retry, and cannot undo a later command."""
    contents = {name: value for name, value in members.items() if name != "site_timeout_seconds"}
    return compute_digest(snapshot.revision, contents)


def ingest_snapshot(
    client: "Client",
    submit_ingest: Callable[..., Operation],
    snapshot: TableSnapshot,
    *,
    site: str,
    partition: str | None,
    partition_filter: Callable[[str], bool] | None,
    excluded_sites: Collection[str],
    allow_empty: bool,
    key: str | None,
    options: TableOptions,
) -> TableReport:
    """See Client.ingest_table. `submit_ingest` takes the members of a request."""
    if unknown_names := options.keys() - TableOptions.__optional_keys__:
        raise TypeError(f"unexpected keyword arguments {sorted(unknown_names)}")

    partition = choose_partition_pattern(snapshot, site) if partition is None else partition
    if partition is None and partition_filter is not None:
        raise InvalidArgumentError(
            f"partition_filter needs partition names, but site={site!r} leaves none of "
            f"partition_columns={snapshot.partition_columns}, so each file is a partition; partition the table"
        )

    columns = select_columns(snapshot, options)
    common_members = {"register": True, **options, **columns, "table_id": snapshot.table_id}
    files = assign_files(snapshot, site, partition, partition_filter, excluded_sites)
    if not files.keys() - set(excluded_sites) and not allow_empty:
        raise InvalidArgumentError(
            f"no file of snapshot_id={snapshot.snapshot_id} is selected, so all rows would be dropped; check the "
            "arguments, or pass allow_empty=True"
        )
    spans_sites = PLACEHOLDER.search(site) is not None
    features = [snapshot.columns[name] for name in columns["feature_columns"]]
    call_identity = [snapshot.revision, files, bool(options.get("replace"))] if key is None else key
    selection = {
        "sequence": snapshot.sequence,
        "digest": compute_digest(snapshot.table_id, call_identity),
        "has_explicit_key": key is not None,
        "spans_sites": spans_sites,
        "excluded_sites": sorted(excluded_sites) if spans_sites else [],
        "partition_pattern": partition or "",
        "is_filtered": partition_filter is not None,
        "feature_digest": compute_digest([column.get("field_id", column["stored_names"]) for column in features]),
    }
    common_partitions = list_common_partitions(files, site, partition)
    listing = client.list_partitions(options.get("dataset", "default"))
    has_partitions = {entry["site"]: bool(entry["partitions"]) for entry in listing}
    if spans_sites:
        files |= {name: [] for name in has_partitions if has_partitions[name] and name not in files}
    else:
        files.setdefault(site, [])
    files = {name: files[name] for name in sorted(files) if name not in excluded_sites}
    if unknown_sites := sorted(files.keys() - has_partitions.keys()):
        raise InvalidArgumentError(
            f"site={site!r} gives names that are not in the cluster or in excluded_sites: {unknown_sites!r:.500}"
        )
    versions = common_members.pop("if_version", {})
    if not isinstance(versions, Mapping) or versions.keys() - has_partitions.keys():
        raise InvalidArgumentError(f"if_version={versions!r:.500}, expected a mapping from sites to their versions")
    requests = {}
    for name, site_files in files.items():
        members = {**common_members, "sites": [name], "table_files": site_files}
        if site_files:
            members["table_empty_partitions"] = sorted(common_partitions - {file["partition"] for file in site_files})
        if name in versions:
            members["if_version"] = versions[name]
        site_key = compute_key(snapshot, members) if key is None else key
        requests[name] = partial(submit_ingest, **members, table_selection=selection, key=site_key)
    operations = run_operations(client, requests)
    return {
        "snapshot_id": snapshot.snapshot_id,
        "added_row_count": sum(operation["added_row_count"] for operation in operations),
        "removed_row_count": sum(operation["removed_row_count"] for operation in operations),
        "skipped_row_count": sum(operation["skipped_row_count"] for operation in operations),
        "operations": operations,
    }
