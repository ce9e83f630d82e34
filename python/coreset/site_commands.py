"""Operations on a site's own directory. They run on the site's host, so rows and labels cross no link."""

import json
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Unpack, cast

from coreset.documents import CommitReport, IngestReport, ReaderOptions, StrPath
from coreset.errors import InvalidArgumentError
from coreset.input_files import RowSource, list_paths, write_rows
from coreset.program import check_boolean, format_flags, format_reader_flags, run_program


def ingest_rows(
    source: RowSource,
    *,
    site: str,
    config_path: StrPath | None = None,
    dataset: str = "default",
    partition: str | None = None,
    replica_of: str | None = None,
    replace: bool = False,
    append: bool = False,
    allow_empty: bool = False,
    purge: bool = False,
    register: bool = False,
    key: str | None = None,
    if_version: int | None = None,
    show_progress: bool | None = None,
    **reader_options: Unpack[ReaderOptions],
) -> IngestReport:
    """Adds files, an array or a data frame to a site's dataset as one version, as `coreset ingest` does.

    The rows add or replace `partition`, or with `append` extend it. Without it, KEY=VALUE directories are partitions,
    and other rows are appended.

    Returns once the version is durable. Repeating a call adds nothing and undoes no later command, unless it has a new
    `key`. With `if_version`, it is refused if a later version of the site has changed one of its partitions.
    """
    paths = list_paths(source)
    if register and paths is None:
        raise InvalidArgumentError("register=True needs files that stay in place, but the rows are in memory")
    flags = format_reader_flags(reader_options) + format_flags(
        {
            "config": config_path,
            "site": site,
            "dataset": dataset,
            "replace": check_boolean("replace", replace),
            "partition": partition,
            "replica_of": replica_of,
            "append": check_boolean("append", append),
            "allow_empty": check_boolean("allow_empty", allow_empty),
            "purge": check_boolean("purge", purge),
            "register": check_boolean("register", register),
            "key": key,
            "if_version": if_version,
            "json": True,
        }
    )
    with tempfile.TemporaryDirectory(prefix="coreset-") as directory:
        paths = paths or [write_rows(source, Path(directory), "--allow-precision-loss" in flags, allow_empty)]
        output = run_program("ingest", flags, paths, show_progress)
    return cast(IngestReport, json.loads(output))


def drop_partitions(
    names: str | Iterable[str],
    *,
    site: str,
    config_path: StrPath | None = None,
    dataset: str = "default",
    replica_of: str | None = None,
    purge: bool = False,
    key: str | None = None,
    if_version: int | None = None,
) -> CommitReport:
    """Commits a version without the named partitions, as `coreset drop-partition` does.

    With `purge`, erases their rows, IDs and labels even if pinned; `affected_job_ids` may still hold samples of them.
    `key` and `if_version` are as for `ingest_rows`.
    """
    flags = format_flags(
        {
            "config": config_path,
            "site": site,
            "dataset": dataset,
            "replica_of": replica_of,
            "purge": check_boolean("purge", purge),
            "key": key,
            "if_version": if_version,
            "json": True,
        }
    )
    operands = [names] if isinstance(names, str) else list(names)
    return cast(CommitReport, json.loads(run_program("drop-partition", flags, operands, show_progress=None)))


def export_labels(
    job_id: str,
    output_path: StrPath,
    *,
    site: str,
    config_path: StrPath | None = None,
    replica_of: str | None = None,
    first_partition: str | None = None,
    last_partition: str | None = None,
) -> None:
    """Writes a site's rows of a done assign job to Parquet, with the columns site, id, label, distance and partition.

    `first_partition` and `last_partition` are inclusive bounds.
    """
    flags = format_flags(
        {
            "config": config_path,
            "site": site,
            "replica_of": replica_of,
            "first_partition": first_partition,
            "last_partition": last_partition,
            "output": output_path,
        }
    )
    run_program("export-labels", flags, [job_id], show_progress=None)
