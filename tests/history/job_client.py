"""The client that submits, cancels, fetches and reruns jobs. It runs on any host."""

import hashlib
import io
import math
import time
from collections import Counter
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import ClassVar

import numpy as np

from history.api import ARRAY_NAMES, FINAL_STATES, ApiClient, wait_until
from history.operations import HistoryWriter, Json, omit_files
from history.workload import DATASETS, Workload

SHORT_SITE_TIMEOUT_SECONDS = 1
TRANSFORM_KEYS = ("standardize", "metric", "skip_zero_vectors")


def compute_digests(files: dict[str, bytes]) -> dict[str, str]:
    return {name: hashlib.sha256(content).hexdigest() for name, content in files.items()}


def count_connections(cluster_status: Json) -> dict[str, int]:
    """Counts, per byte counter, one connection to each relay and one from each relay to each site of its region."""
    counts = {"total": 0, "cross_region": 0}
    for region in cluster_status["regions"]:
        roles = Counter(node["role"] for node in cluster_status["nodes"] if node["region"] == region["name"])
        counts["total"] += roles["relay"] * (1 + roles["site"])
        counts["cross_region"] += 0 if region["is_local"] else roles["relay"]
    return counts


class JobClient:
    """Not thread-safe. `name` must be unique in a run, because it is the prefix of the idempotency keys."""

    ACTION_PROBABILITIES: ClassVar[Mapping[str, float]] = {
        "cluster": 0.35,
        "warm_start": 0.18,
        "assign": 0.25,
        "recluster": 0.07,
        "rerun": 0.15,
    }

    def __init__(self, workload: Workload, api: ApiClient, name: str, history: HistoryWriter) -> None:
        self._workload = workload
        self._api = api
        self._name = name
        self._history = history
        self._random = workload.make_random("jobs", name)
        self._key_count = 0
        self._done_jobs: list[Json] = []
        self._parent_job: Json | None = None  # The done job on which the last random job builds.
        self._submissions: dict[str, tuple[str, Json, Json]] = {}  # Path, body and arguments, by job ID.

    def run_random_job(self) -> None:
        random = self._random
        repeat_draw, cancel_draw, fetch_draw, delay_draw, delete_draw = random.random(5)
        job_id = self._submit_random_job(should_repeat=repeat_draw < 0.3)
        if job_id is None:
            return
        if self._parent_job and delete_draw < 0.2:  # While its dependent job is unfinished.
            self.delete_job(self._parent_job["job_id"])
        if fetch_draw < 0.2:
            self.fetch_result(job_id)
        if cancel_draw < 0.15:
            time.sleep(3 * delay_draw**2)
            self._call("cancel", "POST", f"/v1/jobs/{job_id}/cancel", job_id=job_id)
        self.finish_job(job_id)
        if delete_draw > 0.93:
            self.delete_job(job_id)

    def run_metered_job(self, get_cluster_status: Callable[[], Json]) -> None:
        """Records the emulator's byte counts around one job. No other job may run."""
        with self._history.record_operation("meter") as result:
            log_bytes = self._api.fetch_log_bytes()
            before = get_cluster_status()
            job_id = self._submit_random_job(should_repeat=False)
            assert job_id
            self._wait_for_job(job_id, lambda job: job["state"] in FINAL_STATES)
            result |= {
                "job_id": job_id,
                "bytes": {key: count - before["bytes"][key] for key, count in get_cluster_status()["bytes"].items()},
                "connection_counts": count_connections(before),
            }
            result["log_bytes"] = {key: count - log_bytes[key] for key, count in self._api.fetch_log_bytes().items()}
        self.finish_job(job_id)
        self._wait_for_job(job_id, lambda job: job["is_released"])

    def _submit_random_job(self, should_repeat: bool) -> str | None:
        """Any done job may be the source of the new one, whatever its kind."""
        random = self._random
        action = random.choice(list(self.ACTION_PROBABILITIES), p=list(self.ACTION_PROBABILITIES.values()))
        self._parent_job = None
        if action == "cluster" or not self._done_jobs:
            return self.submit_job(self.draw_parameters(), should_repeat=should_repeat)
        source = self._parent_job = self._draw_source_job()
        source_k = source["parameters"]["k"]
        parameters = self.draw_parameters(source["parameters"]["dataset"])
        if action == "rerun":
            return self.submit_job({}, original_job_id=source["job_id"])
        if action == "warm_start":
            parameters |= {key: source["parameters"][key] for key in TRANSFORM_KEYS}
            parameters |= {"k": max(parameters["k"], source_k), "warm_start_job_id": source["job_id"]}
            return self.submit_job(parameters, should_repeat=should_repeat)
        if action == "assign":
            body = {"site_timeout_seconds": parameters["site_timeout_seconds"]}
        else:
            body = {"k": int(random.integers((source_k + 1) // 2, source_k + 1)), "seed": parameters["seed"]}
        return self.submit_derived_job(str(action), source["job_id"], body, should_repeat)

    def _draw_source_job(self) -> Json:
        return self._done_jobs[self._random.integers(len(self._done_jobs))]

    def draw_parameters(self, dataset: str | None = None) -> Json:
        random = self._random
        dataset = dataset or str(random.choice(self._workload.datasets))
        timeouts = [self._workload.site_timeout_seconds, SHORT_SITE_TIMEOUT_SECONDS]
        is_cosine = random.random() < 0.2
        return {
            "dataset": dataset,
            "k": DATASETS[dataset].k - int(random.integers(3)),
            "epsilon": float(random.choice(DATASETS[dataset].epsilons)),
            "seed": max(0, int(random.integers(-(2**31), 2**31))),  # Jobs with equal seeds share cached rows.
            "excluded_sites": [str(random.choice(self._workload.sites))] if random.random() < 0.15 else [],
            "site_timeout_seconds": int(random.choice(timeouts, p=[0.88, 0.12])),
            "standardize": random.random() < 0.2,
            "metric": "cosine" if is_cosine else "euclidean",
            "skip_zero_vectors": is_cosine and random.random() < 0.7,
        }

    def submit_job(
        self, parameters: Json, original_job_id: str | None = None, should_repeat: bool = False
    ) -> str | None:
        """Submits a job, or a rerun of `original_job_id`. Returns the job's ID, or None if it was rejected."""
        path = f"/v1/jobs/{original_job_id}/rerun" if original_job_id else "/v1/jobs"
        return self._submit(path, parameters, should_repeat, original_job_id=original_job_id)

    def submit_derived_job(
        self, job_kind: str, source_job_id: str, parameters: Json, should_repeat: bool = False
    ) -> str | None:
        """`job_kind` is `assign` or `recluster`. Returns the job's ID, or None if it was rejected."""
        path = f"/v1/jobs/{source_job_id}/{job_kind}"
        return self._submit(
            path, parameters, should_repeat, original_job_id=None, job_kind=job_kind, source_job_id=source_job_id
        )

    def _submit(self, path: str, parameters: Json, should_repeat: bool, **arguments: object) -> str | None:
        self._key_count += 1
        body = parameters | {"idempotency_key": f"{self._name}-{self._key_count}"}
        job_id: str | None = self._call("submit", "POST", path, body, **arguments).get("job_id")
        if job_id:
            self._submissions[job_id] = (path, body, arguments)
        if job_id and should_repeat:
            self._repeat_key("submit", path, body, arguments)
            changed_key = "seed" if "seed" in body else "site_timeout_seconds"
            self._repeat_key("conflicting_submit", path, body | {changed_key: body[changed_key] + 1}, arguments)
        return job_id

    def _repeat_key(self, kind: str, path: str, body: Json, arguments: Json) -> None:
        """The key of a refused or failed job starts another one, which this finishes."""
        job_id = self._call(kind, "POST", path, body, **arguments).get("job_id")
        if job_id and job_id not in self._submissions:
            self._submissions[job_id] = (path, body, arguments)
            self.finish_job(job_id)

    def finish_job(self, job_id: str) -> None:
        try:
            status = self._wait_for_job(job_id, lambda job: job["state"] in FINAL_STATES)
        except TimeoutError:  # The run continues, so that its history can still be checked.
            with self._history.record_operation("abandon", job_id=job_id):
                status = self._call("cancel", "POST", f"/v1/jobs/{job_id}/cancel", job_id=job_id)
        if status.get("state") == "done":
            self.fetch_result(job_id)
            self._done_jobs.append(status)
        elif "state" in status:
            for action, body in (("assign", {}), ("recluster", {"k": 1}), ("rerun", {})):
                self._call("submit_without_source", "POST", f"/v1/jobs/{job_id}/{action}", body, job_id=job_id)

    def delete_job(self, job_id: str) -> None:
        """Deletes a job that this client submitted and finished, and then requests it in every way."""
        self._done_jobs = [job for job in self._done_jobs if job["job_id"] != job_id]
        path = f"/v1/jobs/{job_id}"
        self._call("delete", "DELETE", path, job_id=job_id)
        for method, suffix in (("GET", ""), ("GET", "/report.json"), ("POST", "/rerun"), ("POST", "/assign")):
            self._call("request_after_delete", method, path + suffix, job_id=job_id)
        self._repeat_key("conflicting_submit", *self._submissions[job_id])

    def fetch_result(self, job_id: str) -> None:
        with self._history.record_operation("fetch", job_id=job_id) as result:
            files = {}
            for name in ("report.json", *ARRAY_NAMES):
                response = self._api.call("GET", f"/v1/jobs/{job_id}/{name}")
                result["status"] = response.status
                if response.status != HTTPStatus.OK:
                    result["body"] = response.parse_json()
                    return
                if name == "report.json":
                    result["report"] = response.parse_json()
                    result["report"]["versions"] = omit_files(result["report"]["versions"])
                else:
                    files[name] = response.body
            weights = np.load(io.BytesIO(files["coreset_weights.npy"]))
            result |= {"digests": compute_digests(files), "weight_sum": math.fsum(weights), "min_weight": weights.min()}

    def audit_jobs(self, has_lost_node: bool = False) -> None:
        """Lists every job, waits for its release, and fetches its result. Run it after all faults have ended."""
        with self._history.record_operation("list") as result:
            jobs = self._api.list_jobs()
            result["keys"] = {job["job_id"]: job["idempotency_key"] for job in jobs}
        for job in jobs:
            self._wait_for_job(job["job_id"], lambda job: job["is_released"] or has_lost_node)
            self.fetch_result(job["job_id"])

    def _wait_for_job(self, job_id: str, is_expected: Callable[[Json], bool]) -> Json:
        """Returns the first status that satisfies `is_expected`, or the first error."""
        wait_seconds = 0.05

        def poll_job() -> Json | None:
            nonlocal wait_seconds
            wait_seconds = min(2 * wait_seconds, 2)  # Early polls bound the end of pinning tightly.
            job = self._call("status", "GET", f"/v1/jobs/{job_id}?wait_seconds={int(wait_seconds)}", job_id=job_id)
            if "state" not in job or is_expected(job):
                return job
            time.sleep(wait_seconds if wait_seconds < 1 or job["state"] in FINAL_STATES else 0)
            return None

        return wait_until(poll_job, f"the progress of job_id={job_id}")

    def _call(self, kind: str, method: str, path: str, body: Json | None = None, **arguments: object) -> Json:
        with self._history.record_operation(kind, body=body, **arguments) as result:
            response = self._api.call(method, path, body)
            document = response.parse_json()
            document.pop("links", None)  # Most of a status; the report has the same list.
            result |= {"status": response.status, "body": document}
        return document
