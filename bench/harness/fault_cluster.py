"""Runs jobs on a local cluster while its nodes are killed, paused or disconnected."""

import json
import os
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.commands import run_command, start_cluster
from harness.windows import Window, generate_window, ingest_window
from harness.workload import Workload

Job = dict[str, Any]

FAULT_ACTIONS = ("kill", "pause", "cut", "stall")
RELEASE_SECONDS = 2.5  # A done job frees its slot and memory after two seconds.


@dataclass(frozen=True)
class Fault:
    action: str
    nodes: tuple[str, ...]
    start_seconds: float  # After the submit has been acknowledged.
    downtime_seconds: float = 0  # The local cluster restarts a killed node at once.

    def __str__(self) -> str:
        nodes = self.nodes[0] if len(self.nodes) == 1 else f"{len(self.nodes)} nodes"
        duration = f" for {self.downtime_seconds:.1f} s" if self.downtime_seconds else ""
        return f"{self.action} {nodes} at {self.start_seconds:.1f} s{duration}"


@dataclass(frozen=True)
class TimedJob:
    job: Job
    seconds: float  # At the client, from the submit to the reply that the job is done.
    fault_count: int  # The faults that started before that reply.

    @property
    def digest(self) -> str:
        return str(self.job["result"]["digest"])

    def format_steps(self) -> str:
        steps = (f"{step['step'][:4]}={step['end_seconds']:.1f}" for step in self.job["steps"])
        return f"{' '.join(steps)} {self.job['bytes']['cross_region'] / 1e6:.1f} MB"


@dataclass(frozen=True)
class LocalCluster:
    directory: Path

    @property
    def cluster_directory(self) -> Path:
        return self.directory / "cluster"

    @property
    def input_directory(self) -> Path:
        return self.directory / "input"

    @property
    def config_path(self) -> Path:
        return self.cluster_directory / "cluster.toml"

    def run_json_command(self, *arguments: object, **options: Any) -> dict[str, Any]:
        return dict(json.loads(run_command(*arguments, config=self.config_path, json=True, **options)))

    def read_status(self) -> dict[str, Any]:
        return dict(json.loads(run_command("cluster", "status", directory=self.cluster_directory, json=True)))

    def list_nodes(self, role: str) -> list[str]:
        return [node["name"] for node in self.read_status()["nodes"] if node["role"] == role]

    def send_signal(self, nodes: Sequence[str], signal_number: int) -> None:
        for node in self.read_status()["nodes"]:
            # The process ID is 0 between an exit and the restart.
            if node["name"] in nodes and node["process_id"]:
                os.kill(node["process_id"], signal_number)

    def set_link_state(self, node: str, state: str) -> None:
        """The link of a coordinator is that to every region."""
        subjects: list[dict[str, Any]] = [{"node": node}]
        if node.startswith("coordinator-"):
            subjects = [{"region": region["name"]} for region in self.read_status()["regions"]]
        for subject in subjects:
            run_command("cluster", "link", directory=self.cluster_directory, state=state, **subject)

    @contextmanager
    def apply_fault(self, fault: Fault) -> Iterator[None]:
        if fault.action in ("kill", "pause"):
            self.send_signal(fault.nodes, signal.SIGKILL if fault.action == "kill" else signal.SIGSTOP)
        else:
            for node in fault.nodes:
                self.set_link_state(node, "cut" if fault.action == "cut" else "stalled")
        try:
            yield
        finally:
            if fault.action == "pause":
                self.send_signal(fault.nodes, signal.SIGCONT)
            elif fault.action != "kill":
                for node in fault.nodes:
                    self.set_link_state(node, "up")


@dataclass(frozen=True)
class FaultCluster(LocalCluster):
    workload: Workload

    def ingest_night(self, night_index: int) -> None:
        partitions = generate_window(self.input_directory, Window(night_index), self.workload.get_generate_options())
        ingest_window(self.config_path, partitions)

    def run_job(self, faults: Sequence[Fault] = (), **options: object) -> TimedJob:
        """Every fault ends with the job at the latest. Raises CommandError unless the job is done."""
        options = {"k": self.workload.k, "seed": self.workload.seed} | options
        has_ended = threading.Event()

        def inject_fault(fault: Fault) -> bool:
            if has_ended.wait(fault.start_seconds):
                return False
            with self.apply_fault(fault):
                has_ended.wait(fault.downtime_seconds)
            return True

        start_time = time.monotonic()
        job_id = self.run_json_command("submit", **options)["job_id"]
        with ThreadPoolExecutor(max(1, len(faults))) as executor:
            injections = [executor.submit(inject_fault, fault) for fault in faults]
            try:
                job = self.run_json_command("status", job_id, wait=True)
                seconds = time.monotonic() - start_time
            finally:
                has_ended.set()
        return TimedJob(job, seconds, sum(injection.result() for injection in injections))


@contextmanager
def start_fault_cluster(workload: Workload, **options: object) -> Iterator[FaultCluster]:
    """`options` are those of `coreset cluster up`."""
    with TemporaryDirectory(prefix="coreset-faults-") as directory:
        cluster, layout = FaultCluster(Path(directory), workload), Path(directory, "layout")
        workload.generate_input(layout)
        options |= {"link_mbit": workload.link_mbit, "link_rtt_ms": workload.link_rtt_ms}
        with start_cluster(cluster.cluster_directory, layout=layout, **options):
            yield cluster
