"""The steps of one night on a sliding window of daily partitions (docs/nightly.md).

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


def run_job(client: coreset.Client, key: str, submit_job: Callable[[str], coreset.Job]) -> str:
    """Returns the ID of the done job. A refused job passes its key to the retry, but a cancelled one keeps it."""
    jobs = (submit_job(f"{key}/{index}") for index in itertools.count())
    return client.wait_for_job(next(job for job in jobs if job["state"] != "cancelled")["job_id"])["job_id"]


def choose_warm_start(client: coreset.Client, key: str, options: argparse.Namespace) -> str | None:
    """Returns the previous night's job. A repeated step keeps its own choice, even if that night was redone since."""
    for job in client.list_jobs(search=f"{key}/"):
        if job["state"] not in ("refused", "failed", "cancelled"):
            return job["parameters"]["warm_start_job_id"]
    reports = [path for path in options.output_directory.glob("*/report.json") if path.parent.name < str(options.date)]
    return str(json.loads(max(reports).read_bytes())["source_job_id"]) if reports else None


def ingest_day(options: argparse.Namespace) -> None:
    """Runs on each site's host."""
    coreset.ingest_rows(
        options.input,
        site=options.site,
        dataset=options.dataset,
        partition=str(options.date),
        id_column=options.id_column,
    )


def cluster_window(options: argparse.Namespace) -> None:
    """Runs on any host. Waits for late sites, clusters from the previous night's centers, and labels the rows."""
    client = coreset.Client.from_config()
    night_key = f"nightly/{options.dataset}/{options.date}/{options.revision}"
    previous_job_id = choose_warm_start(client, night_key, options)
    job_id = run_job(
        client,
        night_key,
        lambda key: client.submit_job(
            options.k,
            dataset=options.dataset,
            first_partition=get_first_day(options),
            last_partition=str(options.date),
            site_timeout_seconds=options.site_timeout_seconds,
            warm_start_job_id=previous_job_id,
            idempotency_key=key,
        ),
    )
    assign_job_id = run_job(client, f"labels/{job_id}", lambda key: client.assign_labels(job_id, idempotency_key=key))

    directory = get_night_directory(options)
    directory.mkdir(parents=True, exist_ok=True)
    np.save(directory / "centers.npy", client.fetch_centers(job_id))
    # report.json appears last and atomically, so it marks a complete night.
    (directory / "report.partial").write_text(json.dumps(client.fetch_report(assign_job_id)))
    (directory / "report.partial").replace(directory / "report.json")


def export_site_labels(options: argparse.Namespace) -> None:
    """Runs on each site's host."""
    report = json.loads((get_night_directory(options) / "report.json").read_bytes())
    coreset.export_labels(report["job_id"], options.labels, site=options.site)


def expire_days(options: argparse.Namespace) -> None:
    """Runs on each site's host. Drops the days before the window, and keeps partitions with other names."""
    sites = {site["site"]: site for site in coreset.Client.from_config().list_partitions(options.dataset)}
    names = [partition["name"] for partition in sites[options.site]["partitions"]]
    days = [name for name in names if re.match(r"\d{4}-\d{2}-\d{2}", name)]
    if expired_names := [day for day in days if day < get_first_day(options)]:
        coreset.drop_partitions(expired_names, site=options.site, dataset=options.dataset)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default="default")
    parser.add_argument("--date", type=datetime.date.fromisoformat, default=datetime.date.today())
    parser.add_argument("--window-days", type=int, default=28)
    parser.add_argument("--output-directory", type=Path, default=Path("nights"))
    steps = parser.add_subparsers(dest="step", required=True)
    functions = {"ingest": ingest_day, "cluster": cluster_window, "export": export_site_labels, "expire": expire_days}
    ingest, cluster, export, expire = map(steps.add_parser, functions)
    for step in (ingest, export, expire):
        step.add_argument("--site", required=True)
    ingest.add_argument("--id-column", required=True)
    ingest.add_argument("input", type=Path)
    cluster.add_argument("--k", type=int, required=True)
    cluster.add_argument("--site-timeout-seconds", type=int, default=3600)
    cluster.add_argument("--revision", type=int, default=0, help="Raise it to cluster a done night again")
    export.add_argument("labels", type=Path)
    options = parser.parse_args()
    try:
        functions[options.step](options)
    except coreset.CoresetError as error:
        print(f"error: {error}", file=sys.stderr)
        return error.exit_code
    return 0


if __name__ == "__main__":
    sys.exit(main())
