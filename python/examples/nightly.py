"""The steps of one night on a sliding window of daily partitions, from one host with the API token (docs/nightly.md).

Every step is safe to repeat. The exit codes are those of the coreset program: a scheduler should retry on 3, 4 and 5.
"""

import argparse
import datetime
import itertools
import json
import re
import sys
from collections.abc import Callable
from pathlib import Path

import numpy as np

import coreset


def get_first_day(options: argparse.Namespace) -> str:
    return str(options.date - datetime.timedelta(days=options.window_days - 1))


def get_night_directory(options: argparse.Namespace) -> Path:
    return Path(options.output_directory, str(options.date))


def run_job(client: coreset.Client, key: str, submit_job: Callable[[str], coreset.Job]) -> coreset.Job:
    """Returns the done job. A refused job passes its key to the retry, but a cancelled one keeps it."""
    jobs = (submit_job(f"{key}/{index}") for index in itertools.count())
    return client.wait_for_job(next(job for job in jobs if job["state"] != "cancelled")["job_id"])


def ingest_day(client: coreset.Client, options: argparse.Namespace) -> None:
    operation = client.ingest_files(
        options.input, dataset=options.dataset, partition=str(options.date), id_column=options.id_column
    )
    client.wait_for_operation(operation["operation_id"])


def cluster_window(client: coreset.Client, options: argparse.Namespace) -> None:
    """Waits for late sites, clusters from the series' last centers, and labels the rows."""
    job = run_job(
        client,
        f"nightly/{options.dataset}/{options.date}/{options.revision}",
        lambda key: client.submit_job(
            options.k,
            dataset=options.dataset,
            series="nightly",
            first_partition=get_first_day(options),
            last_partition=str(options.date),
            site_timeout_seconds=options.site_timeout_seconds,
            idempotency_key=key,
        ),
    )
    job_id, previous_job_id = job["job_id"], job["parameters"]["warm_start_job_id"]
    assign_job = run_job(
        client,
        f"labels/{job_id}",
        lambda key: client.assign_labels(job_id, comparison_job_id=previous_job_id, idempotency_key=key),
    )

    directory = get_night_directory(options)
    directory.mkdir(parents=True, exist_ok=True)
    np.save(directory / "centers.npy", client.fetch_centers(job_id))
    # report.json appears last and atomically, so it marks a complete night.
    (directory / "report.partial").write_text(json.dumps(client.fetch_report(assign_job["job_id"])))
    (directory / "report.partial").replace(directory / "report.json")


def export_labels(client: coreset.Client, options: argparse.Namespace) -> None:
    report = json.loads((get_night_directory(options) / "report.json").read_bytes())
    client.wait_for_operation(client.export_labels(report["job_id"], options.labels)["operation_id"])


def expire_days(client: coreset.Client, options: argparse.Namespace) -> None:
    """Drops the days before the window. Unlike `before`, it keeps partitions whose names are not days."""
    names = {partition["name"] for site in client.list_partitions(options.dataset) for partition in site["partitions"]}
    days = sorted(name for name in names if re.match(r"\d{4}-\d{2}-\d{2}", name))
    if expired_names := [day for day in days if day < get_first_day(options)]:
        client.wait_for_operation(client.drop_partitions(expired_names, dataset=options.dataset)["operation_id"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default="default")
    parser.add_argument("--date", type=datetime.date.fromisoformat, default=datetime.date.today())
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--output-directory", type=Path, default=Path("nights"))
    steps = parser.add_subparsers(dest="step", required=True)
    functions = {"ingest": ingest_day, "cluster": cluster_window, "export": export_labels, "expire": expire_days}
    ingest, cluster, export, _ = map(steps.add_parser, functions)
    ingest.add_argument("--id-column", required=True)
    ingest.add_argument("input", help="Such as /data/{site}/dt=2030-01-31")
    cluster.add_argument("--k", type=int, required=True)
    cluster.add_argument("--site-timeout-seconds", type=int, default=3600)
    cluster.add_argument("--revision", type=int, default=0, help="Raise it to cluster a done night again")
    export.add_argument("labels", help="Such as /labels/{site}.parquet")
    options = parser.parse_args()
    try:
        functions[options.step](coreset.Client.from_config(), options)
    except coreset.CoresetError as error:
        print(f"error: {error}", *getattr(error, "__notes__", []), sep="\n", file=sys.stderr)
        return error.exit_code
    return 0


if __name__ == "__main__":
    sys.exit(main())
