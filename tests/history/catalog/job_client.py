"""The client that runs, reruns, assigns and deletes small jobs, whose coresets hold every row exactly."""

import io
import time
import uuid
from collections import Counter
from http import HTTPStatus

import numpy as np

from history.api import FINAL_STATES, ApiClient, wait_until
from history.operations import HistoryWriter, Json, omit_files

SITE_TIMEOUT_SECONDS = 3


class CatalogJobClient:
    """Not thread-safe. It deletes only the jobs that it has finished itself."""

    def __init__(self, api: ApiClient, history: HistoryWriter, random: np.random.Generator) -> None:
        self._api = api
        self._history = history
        self._random = random
        self._done_job_ids: list[str] = []
        self._ended_job_ids: list[str] = []

    def run_random_step(self, dataset: str) -> None:
        random = self._random
        time.sleep(random.uniform(0, 0.5))
        action = str(random.choice(["cluster", "rerun", "assign", "delete"], p=[0.45, 0.15, 0.15, 0.25]))
        if action == "cluster" or not self._done_job_ids:
            self.run_job("cluster", dataset=dataset)
        elif action == "delete":
            self.delete_job(self._done_job_ids.pop(random.integers(len(self._done_job_ids))))
        else:
            self.run_job(action, source_job_id=str(random.choice(self._done_job_ids[-4:])))
        for job_id in random.permutation(self._ended_job_ids)[:3]:
            self.fetch_status(str(job_id))

    def run_job(
        self,
        action: str,
        dataset: str | None = None,
        source_job_id: str | None = None,
        timeout_seconds: int = SITE_TIMEOUT_SECONDS,
    ) -> str | None:
        """`action` is `cluster` with a `dataset`, or else `rerun` or `assign` with a `source_job_id`."""
        body: Json = {"idempotency_key": uuid.uuid4().hex}
        body |= {} if action == "rerun" else {"site_timeout_seconds": timeout_seconds}
        body |= {"dataset": dataset, "k": 2, "allow_empty_sites": True} if dataset else {}
        path = "/v1/jobs" if dataset else f"/v1/jobs/{source_job_id}/{action}"
        with self._history.record_operation("submit", action=action, body=body, source_job_id=source_job_id) as result:
            response = self._api.call("POST", path, body)
            document = response.parse_json()
            result |= {"status": response.status, "job_id": document.get("job_id"), "error": document.get("error")}
        job_id: str | None = result["job_id"] if response.status == HTTPStatus.OK else None
        if job_id:
            if self.finish_job(job_id).get("state") == "done":
                self._done_job_ids.append(job_id)
            self._ended_job_ids.append(job_id)
        return job_id

    def finish_job(self, job_id: str) -> Json:
        def poll_job() -> Json | None:
            status = self.fetch_status(job_id, wait_seconds=2)
            return status if status["state"] in (None, *FINAL_STATES) else None

        status = wait_until(poll_job, f"the end of job_id={job_id}")
        if status["state"] == "done":
            self._fetch_result(job_id)
        return status

    def fetch_status(self, job_id: str, wait_seconds: int = 0) -> Json:
        with self._history.record_operation("status", job_id=job_id) as result:
            response = self._api.call("GET", f"/v1/jobs/{job_id}?wait_seconds={wait_seconds}")
            document = response.parse_json()
            result |= {"status": response.status, "state": document.get("state"), "error": document.get("error")}
        return result

    def delete_job(self, job_id: str) -> None:
        with self._history.record_operation("delete", job_id=job_id) as result:
            response = self._api.call("DELETE", f"/v1/jobs/{job_id}")
            result |= {"status": response.status, "body": response.parse_json()}

    def list_jobs(self) -> list[str]:
        with self._history.record_operation("list") as result:
            result["job_ids"] = job_ids = [job["job_id"] for job in self._api.list_jobs()]
        return job_ids

    def _fetch_result(self, job_id: str) -> None:
        with self._history.record_operation("fetch", job_id=job_id) as result:
            names = ("report.json", "coreset_points.npy", "coreset_weights.npy")
            responses = [self._api.call("GET", f"/v1/jobs/{job_id}/{name}") for name in names]
            result["status"] = max(response.status for response in responses)
            if result["status"] != HTTPStatus.OK:
                return
            report = responses[0].parse_json()
            result |= {key: report[key] for key in ("digest", "finish_unix_ms", "cluster_sizes")}
            result["versions"] = omit_files(report["versions"])
            points, weights = (np.load(io.BytesIO(response.body)) for response in responses[1:])
            row_counts: Counter[int] = Counter()
            for marker, weight in zip(points.astype(np.float32).view(np.int64)[:, 0], weights, strict=True):
                row_counts[int(marker)] += round(weight)
            result["row_counts"] = sorted(row_counts.items())
