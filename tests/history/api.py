"""A client of the HTTP API that follows the documented retry rules."""

import http.client
import json
import ssl
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from history.operations import Json

FINAL_STATES = ("done", "refused", "failed", "cancelled")
ARRAY_NAMES = ("coreset_points.npy", "coreset_weights.npy", "centers.npy")
LIVENESS_TIMEOUT_SECONDS = 300
REQUEST_TIMEOUT_SECONDS = 5

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value | None], description: str) -> Value:
    """Polls until `get_value` returns a true value, and returns it."""
    deadline = time.monotonic() + LIVENESS_TIMEOUT_SECONDS
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited timeout_seconds={LIVENESS_TIMEOUT_SECONDS} for {description}")
        time.sleep(0.05)
    return value


@dataclass(frozen=True)
class Response:
    status: int
    body: bytes

    def parse_json(self) -> Json:
        document: Json = json.loads(self.body)
        return document


class ApiClient:
    """Not thread-safe."""

    def __init__(self, config_path: Path) -> None:
        config = tomllib.loads(config_path.read_text())
        credentials_directory = config_path.parent / config.get("credentials_directory", "credentials")
        self.addresses: dict[str, str] = {node["name"]: node["address"] for node in config["coordinators"]}
        self.token = (credentials_directory / "api_token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=credentials_directory / "ca.crt")
        self._coordinator_index = 0

    def send_request(
        self, coordinator: str, method: str, path: str, body: Json | None, timeout_seconds: float
    ) -> Response | None:
        """Makes one attempt. Returns None if no complete response arrives."""
        connection = http.client.HTTPSConnection(
            self.addresses[coordinator], timeout=timeout_seconds, context=self.tls_context
        )
        try:
            payload = None if body is None else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            return Response(response.status, response.read())
        except (OSError, http.client.HTTPException):
            return None
        finally:
            connection.close()

    def call(self, method: str, path: str, body: Json | None = None) -> Response:
        """Tries the coordinators in turn until one answers with a status other than 503."""

        def try_coordinator() -> Response | None:
            coordinator = list(self.addresses)[self._coordinator_index % len(self.addresses)]
            response = self.send_request(coordinator, method, path, body, REQUEST_TIMEOUT_SECONDS)
            if response and response.status != http.client.SERVICE_UNAVAILABLE:
                return response
            self._coordinator_index += 1
            return None

        return wait_until(try_coordinator, f"a response to {method} {path}")

    def run_job(self, submit_path: str, request: Json) -> Json:
        path = f"/v1/jobs/{self.call('POST', submit_path, request).parse_json()['job_id']}"

        def poll_job() -> Json | None:
            status = self.call("GET", f"{path}?wait_seconds=2").parse_json()
            return status if status["state"] in FINAL_STATES else None

        return wait_until(poll_job, f"the job {path}")

    def list_jobs(self) -> list[Json]:
        jobs: list[Json] = []
        query = ""
        while page := self.call("GET", f"/v1/jobs?limit=100{query}").parse_json()["jobs"]:
            jobs += page
            query = f"&before_sequence={page[-1]['sequence']}"
        return jobs

    def wait_for_synchronized_sites(self) -> None:
        """Waits until each site's daemon has synchronized its disk since its start, and sends it only probes.

        Until then, the catalog cannot know that the disk was restored, and so lists no pending purge for it.
        """

        def list_sites() -> list[Json]:
            return [node for node in self.call("GET", "/v1/nodes").parse_json()["nodes"] if node["role"] == "site"]

        def is_synchronized(node: Json) -> bool:
            is_new_probe = node["last_success_unix_ms"] != cached_probe_times[node["name"]]
            return is_new_probe and node["is_up"] and "not yet synchronized" not in (node["error"] or "")

        # The coordinator caches its last probe, which the daemon may have answered before the restore.
        cached_probe_times = {node["name"]: node["last_success_unix_ms"] for node in list_sites()}
        wait_until(lambda: all(map(is_synchronized, list_sites())), "the synchronization of every site")

    def fetch_log_bytes(self) -> dict[str, int]:
        """Returns the leader's traffic to the log's replicas, which includes the probes of this request."""

        def try_scrape() -> Response | None:
            leader = self.find_leader()
            response = self.send_request(leader, "GET", "/metrics", None, timeout_seconds=30) if leader else None
            return response if response and b"coreset_catalog_log_bytes_total" in response.body else None

        lines = wait_until(try_scrape, "the leader's metrics").body.decode().splitlines()
        samples = dict(line.rsplit(" ", 1) for line in lines)
        names = {"total": "bytes_total", "cross_region": "cross_region_bytes_total"}
        return {key: int(samples[f"coreset_catalog_log_{name}"]) for key, name in names.items()}

    def find_leader(self, excluded_coordinator: str | None = None) -> str | None:
        for coordinator in self.addresses.keys() - {excluded_coordinator}:
            response = self.send_request(coordinator, "GET", "/v1/ready", None, timeout_seconds=1)
            if response and response.status == http.client.OK:
                return coordinator
        return None
