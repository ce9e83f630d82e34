"""Clusters a dataset once a night, keeps the segment IDs of the previous night, and saves centers and report.

Repeating it for the same date resumes that night's job, or starts another if that one ended in an error. The exit
codes are those of the coreset program: a scheduler should retry on 3, 4 and 5.
"""

import argparse
import datetime
import itertools
import json
import sys
from pathlib import Path

import numpy as np

import coreset


def find_previous_job_id(output_directory: Path, date: datetime.date) -> str | None:
    paths = [path for path in output_directory.glob("*/report.json") if path.parent.name < str(date)]
    return json.loads(max(paths).read_bytes())["job_id"] if paths else None


def run_nightly_job(dataset: str, k: int, date: datetime.date, output_directory: Path) -> None:
    client = coreset.Client.from_config()
    previous_job_id = find_previous_job_id(output_directory, date)
    for attempt_index in itertools.count():
        key = f"nightly/{dataset}/{date}/{attempt_index}"
        job = client.submit_job(k, dataset=dataset, warm_start_job_id=previous_job_id, idempotency_key=key)
        if job["error"] is None:
            break
    client.wait_for_job(job["job_id"])

    directory = output_directory / str(date)
    directory.mkdir(parents=True, exist_ok=True)
    np.save(directory / "centers.npy", client.fetch_centers(job["job_id"]))
    # report.json appears last and atomically, so it marks a complete night.
    (directory / "report.partial").write_text(json.dumps(client.fetch_report(job["job_id"])))
    (directory / "report.partial").replace(directory / "report.json")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default="default")
    parser.add_argument("--k", type=int, required=True)
    parser.add_argument("--date", type=datetime.date.fromisoformat, default=datetime.date.today())
    parser.add_argument("--output-directory", type=Path, required=True)
    try:
        run_nightly_job(**vars(parser.parse_args()))
    except coreset.CoresetError as error:
        print(f"error: {error}", file=sys.stderr)
        return error.exit_code
    return 0


if __name__ == "__main__":
    sys.exit(main())
