"""Runs one night on a local cluster, and measures the nodes' CPU time and memory."""

import json
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any

from harness.commands import run_command
from harness.job_fetch import fetch_output
from harness.process_usage import ProcessUsage, read_process_usage
from harness.product import JobOutput
from harness.windows import SitePartitions, ingest_window

SAMPLING_INTERVAL_SECONDS = 0.05
# The nodes have finished a job's background work once they use fewer cores than this.
MAX_IDLE_CORE_COUNT = 0.5
# A remote site's ingest mostly waits for round trips to the coordinator.
INGEST_SITES_PER_CORE = 8


@dataclass(frozen=True)
class NightRunner:
    """Runs nights on the running local cluster in `cluster_directory`."""

    cluster_directory: Path
    job_options: dict[str, Any]

    @property
    def _config_path(self) -> Path:
        return self.cluster_directory / "cluster.toml"

    def _read_status(self) -> Any:
        return json.loads(run_command("cluster", "status", directory=self.cluster_directory, json=True))

    def _read_cross_region_bytes(self) -> int:
        status = self._read_status()
        return int(status["bytes"]["cross_region"] + status["site_api_bytes"]["cross_region"])

    @cached_property
    def _process_roles(self) -> dict[int, str]:
        return {node["process_id"]: node["role"] for node in self._read_status()["nodes"]}

    def _read_usages(self, *roles: str) -> list[tuple[str, ProcessUsage]]:
        usages = ((role, read_process_usage(pid)) for pid, role in self._process_roles.items() if role in roles)
        return [(role, usage) for role, usage in usages if usage]

    def _read_cpu_seconds(self) -> dict[str, float]:
        roles = set(self._process_roles.values())
        return {role: sum(usage.cpu_seconds for _, usage in self._read_usages(role)) for role in roles}

    def _wait_until_idle(self) -> dict[str, float]:
        """Returns each role's CPU seconds."""
        cpu_seconds = self._read_cpu_seconds()
        while True:
            start_time, previous_total = time.monotonic(), sum(cpu_seconds.values())
            time.sleep(2 * SAMPLING_INTERVAL_SECONDS)
            cpu_seconds = self._read_cpu_seconds()
            if sum(cpu_seconds.values()) - previous_total < MAX_IDLE_CORE_COUNT * (time.monotonic() - start_time):
                return cpu_seconds

    def run_job(self, **options: Any) -> JobOutput:
        """Adds to the report the nodes' CPU time, and the peak anonymous memory of a relay and the coordinator."""
        peak_bytes = {"coordinator": 0, "relay": 0}
        start_cpu_seconds = self._wait_until_idle()
        with ThreadPoolExecutor(1) as executor:
            options = self.job_options | options
            submission = executor.submit(
                run_command, "submit", config=self._config_path, wait=True, json=True, **options
            )
            while not submission.done():
                for role, usage in self._read_usages(*peak_bytes):
                    peak_bytes[role] = max(peak_bytes[role], usage.anonymous_bytes)
                wait([submission], SAMPLING_INTERVAL_SECONDS)
        job = json.loads(submission.result())
        role_seconds = {role: seconds - start_cpu_seconds[role] for role, seconds in self._wait_until_idle().items()}
        output = fetch_output(self._config_path, job["job_id"])
        output.report.update(
            peak_memory_bytes=peak_bytes, role_cpu_seconds=role_seconds, cpu_seconds=sum(role_seconds.values())
        )
        return output

    def run_night(self, partitions: SitePartitions, previous: JobOutput | None, **options: Any) -> JobOutput:
        """Ingests and runs one job, which is warm unless `previous` is None."""
        start_bytes = self._read_cross_region_bytes()
        ingest_seconds = ingest_window(self._config_path, partitions, INGEST_SITES_PER_CORE)
        ingest_bytes = self._read_cross_region_bytes() - start_bytes
        output = self.run_job(warm_start=previous.report["job_id"] if previous else None, **options)
        output.report.update(ingest_seconds=ingest_seconds, ingest_bytes=ingest_bytes)
        return output
