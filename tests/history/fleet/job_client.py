"""Runs one dataset's jobs and exports, and records how their results compare with the rows."""

import io
import shutil
import uuid
from http import HTTPStatus
from pathlib import Path

import numpy as np

from history.api import ARRAY_NAMES, FINAL_STATES, ApiClient, wait_until
from history.fleet.batches import CENTER_COUNT, format_day, list_batches, parse_contents
from history.fleet.change_client import FLEET_OPTIONS, SITE_TIMEOUT_SECONDS, CommandRunner
from history.fleet.measurements import Array, measure_coreset, measure_labels
from history.operations import Json

EPSILON = 0.05
REPORT_KEYS = ("digest", "plan", "reuse", "bytes", "budget", "serving_holders", "finish_unix_ms")
SERIES_KEYS = ("start_job_id", "initial_centers_digest")


class FleetJobClient:
    """Thread-safe."""

    def __init__(self, runner: CommandRunner, output_directory: Path) -> None:
        self.done_job_ids: list[str] = []
        self._runner = runner
        self._history = runner.history
        self._output_directory = output_directory
        self._centers: dict[str, Array] = {}

    def run_series_job(self, series: str, first_day: int, last_day: int) -> Json:
        body: Json = {"dataset": self._runner.dataset, "k": CENTER_COUNT, "epsilon": EPSILON, "series": series}
        body |= {"first_partition": format_day(first_day), "last_partition": format_day(last_day)}
        body |= {"site_timeout_seconds": SITE_TIMEOUT_SECONDS}
        result = self._run_job("cluster", "/v1/jobs", body, series=series, days=[*range(first_day, last_day + 1)])
        if result["state"] == "done":
            self.done_job_ids.append(result["job_id"])
        return result

    def rerun_job(self, job_id: str) -> Json:
        return self._run_job("rerun", f"/v1/jobs/{job_id}/rerun", {}, source_job_id=job_id)

    def export_labels(self, job_id: str) -> None:
        """Assigns the rows of the done job `job_id`, and exports their labels at all sites."""
        body = {"site_timeout_seconds": SITE_TIMEOUT_SECONDS}
        job = self._run_job("assign", f"/v1/jobs/{job_id}/assign", body, source_job_id=job_id)
        if job["state"] != "done":
            return
        directory = self._output_directory / job["job_id"]
        with self._history.record_operation("export", dataset=self._runner.dataset, source_job_id=job_id) as result:
            arguments = ["export-labels", job["job_id"], *FLEET_OPTIONS, "--output", f"{directory}/{{site}}.parquet"]
            command = self._runner.run_once("export", arguments)
            result |= {"exit_status": command["exit_status"], "stderr": command["stderr"]}
            if result["exit_status"] == 0:
                result |= measure_labels(self._runner.dataset, job["contents"], self._centers[job_id], directory)
        shutil.rmtree(directory, ignore_errors=True)

    def delete_job(self, job_id: str) -> None:
        with self._history.record_operation("delete", dataset=self._runner.dataset, job_id=job_id) as result:
            result["status"] = ApiClient(self._runner.config_path).call("DELETE", f"/v1/jobs/{job_id}").status

    def _run_job(self, action: str, path: str, body: Json, **arguments: object) -> Json:
        """The result's `state` is None if a request was answered with an error."""
        api = ApiClient(self._runner.config_path)
        with self._history.record_operation("job", dataset=self._runner.dataset, action=action, **arguments) as result:
            status = api.call("POST", path, body | {"idempotency_key": uuid.uuid4().hex}).parse_json()
            result["job_id"] = job_id = status.get("job_id")

            def poll_job() -> Json | None:
                status = api.call("GET", f"/v1/jobs/{job_id}?wait_seconds=2").parse_json()
                return status if status.get("state") in (None, *FINAL_STATES) else None

            status = wait_until(poll_job, f"the end of job_id={job_id}") if job_id else status
            result |= {"state": status.get("state"), "error": status.get("error")}
            if result["state"] == "done":
                result |= self._fetch_result(api, action, status["job_id"])
        return result

    def _fetch_result(self, api: ApiClient, action: str, job_id: str) -> Json:
        names = ("report.json", *(ARRAY_NAMES if action == "cluster" else ()))
        responses = [api.call("GET", f"/v1/jobs/{job_id}/{name}") for name in names]
        for response in responses:
            if response.status != HTTPStatus.OK:
                return {"state": None, "error": response.parse_json()["error"]}
        report = responses[0].parse_json()
        result = {key: report[key] for key in (*REPORT_KEYS, *SERIES_KEYS)}
        result["contents"] = parse_contents(report["versions"])
        if action == "cluster":
            points, weights, self._centers[job_id] = (np.load(io.BytesIO(item.body)) for item in responses[1:])
            batches = list_batches(self._runner.dataset, result["contents"])
            result |= measure_coreset(batches, points, weights, self._centers[job_id])
        return result
