"""Fault drivers for a cluster on this host. Every fault is undone before its operation ends."""

import os
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from history.api import ApiClient, wait_until
from history.ingest_client import IngestClient
from history.local_cluster import LocalCluster
from history.operations import HistoryWriter, Json
from history.partition_client import PartitionClient
from history.postgresql import PostgresqlServer

MAX_FAULT_SECONDS = 4.0
ROWS_HEADER_BYTES = 4096
SHORT_STEPS = ("measure", "count", "sample", "anchors", "assign")
THROTTLE_PERIOD_SECONDS = 0.1


def throttle_process(process_id: int, duty_cycle: float, should_stop: Callable[[], bool]) -> None:
    """Lets the process run for the fraction `duty_cycle` of each period."""
    with suppress(ProcessLookupError):  # The check of unexpected exits reports a node that crashed by itself.
        while not should_stop():
            os.kill(process_id, signal.SIGSTOP)
            time.sleep((1 - duty_cycle) * THROTTLE_PERIOD_SECONDS)
            os.kill(process_id, signal.SIGCONT)
            time.sleep(duty_cycle * THROTTLE_PERIOD_SECONDS)


class ProcessFaultDriver:
    """Kills, pauses and throttles nodes, cuts and stalls links, and crashes the database."""

    def __init__(
        self,
        cluster: LocalCluster,
        database: PostgresqlServer | None,
        history: HistoryWriter,
        random: np.random.Generator,
    ) -> None:
        self._cluster = cluster
        self._database = database
        self._history = history
        self._random = random
        self._api = ApiClient(cluster.config_path)
        status = cluster.get_status()
        self._targets = {"region": [region["name"] for region in status["regions"]]}
        for node in status["nodes"]:
            self._targets.setdefault(node["role"], []).append(node["name"])

    def run(self, should_stop: Callable[[], bool], interval_seconds: float) -> None:
        while not should_stop():
            time.sleep(self._random.uniform(0, 2 * interval_seconds))
            role = str(self._random.choice(["site", "relay", "region", "coordinator"], p=[0.35, 0.35, 0.15, 0.15]))
            target = str(self._random.choice(self._targets[role]))
            seconds = self._random.uniform(0, MAX_FAULT_SECONDS)
            if role == "coordinator":
                actions = ["kill", "pause", *(["crash_database"] if self._database else [])]
                self.fail_leader(str(self._random.choice(actions)), seconds)
            else:
                actions = ["cut", "stalled", *([] if role == "region" else ["kill", "kill", "pause", "throttle"])]
                self.fail_target(role, target, str(self._random.choice(actions)), seconds)

    def run_at_short_steps(self, should_stop: Callable[[], bool], interval_seconds: float) -> None:
        """Kills a site or relay when a job is seen in a step that faults at random times rarely reach."""
        while not should_stop():
            time.sleep(self._random.uniform(0, 2 * interval_seconds))
            role = str(self._random.choice(["site", "relay"]))
            target = str(self._random.choice(self._targets[role]))
            while not (should_stop() or self._has_job_in_short_step()):
                time.sleep(0.02)
            self.fail_target(role, target, "kill", 0)

    def _has_job_in_short_step(self) -> bool:
        jobs = self._api.call("GET", "/v1/jobs?limit=8").parse_json()["jobs"]
        steps = [step for job in jobs if job["state"] == "running" for step in job["steps"]]
        return any(step["step"] in SHORT_STEPS and step["end_seconds"] is None for step in steps)

    def fail_leader(self, action: str, seconds: float) -> None:
        """Records `takeover_seconds`, the time from the signal until a coordinator is ready, if there is a standby."""
        with self._cluster.target_locks["coordinators"]:
            leader = wait_until(self._api.find_leader, "a leader")
            if self._database is None:
                self.fail_target("coordinator", leader, action, seconds)
                return
            with self._history.record_operation("fault", action=action, role="coordinator", target=leader) as result:
                if action == "crash_database":
                    self._database.crash()
                    time.sleep(seconds)
                    self._database.start()
                    wait_until(self._api.find_leader, "a leader after the database's restart")
                    return
                is_pause = action == "pause"
                self._cluster.send_signal(leader, signal.SIGSTOP if is_pause else signal.SIGKILL)
                start = time.monotonic()
                wait_until(lambda: self._api.find_leader(leader if is_pause else None), "a takeover")
                result["takeover_seconds"] = time.monotonic() - start
                if is_pause:
                    time.sleep(seconds / 2)
                    self._cluster.send_signal(leader, signal.SIGCONT)

    def fail_target(self, role: str, target: str, action: str, seconds: float) -> None:
        cluster = self._cluster
        with (
            cluster.target_locks[target],
            self._history.record_operation("fault", action=action, role=role, target=target),
        ):
            if action == "kill":
                cluster.restart_node(target)
            elif action == "pause":
                cluster.send_signal(target, signal.SIGSTOP)
                time.sleep(seconds)
                cluster.send_signal(target, signal.SIGCONT)
            elif action == "throttle":
                deadline = time.monotonic() + seconds
                throttle_process(cluster.get_process_id(target), 0.1, lambda: time.monotonic() > deadline)
            else:
                target_kind = "region" if role == "region" else "node"
                cluster.set_link_state(target_kind, target, action)
                time.sleep(seconds)
                cluster.set_link_state(target_kind, target, "up")


class DiskFaultDriver:
    """Damages one site's directory. It runs between that site's ingests, in the thread of their client."""

    def __init__(self, cluster: LocalCluster, client: IngestClient | PartitionClient, probability: float) -> None:
        self._cluster = cluster
        self._client = client
        self._probability = probability
        self._random = client.workload.make_random("disk", client.site)
        self._store = cluster.get_store_directory(client.site)

    def inject_random_fault(self) -> None:
        if self._random.random() < self._probability:
            actions = ["damage_indexes", "damage_rows", "old_disk", "empty_disk"]
            self.inject_fault(str(self._random.choice(actions, p=[0.4, 0.15, 0.25, 0.2])))

    def inject_fault(self, action: str) -> None:
        if action == "damage_indexes":
            self._damage_indexes()
        elif action == "damage_rows":
            self._damage_rows()
        else:
            self._replace_disk(action)

    @contextmanager
    def _record_fault(self, action: str) -> Iterator[Json]:
        site = self._client.site
        with self._client.history.record_operation("fault", action=action, role="site", target=site) as result:
            yield result

    def _damage_indexes(self) -> None:
        with self._record_fault("damage_indexes"):
            for path in sorted(self._store.glob("**/dataset-*/*.index")):
                with suppress(FileNotFoundError):  # The daemon applies another holder's drops.
                    self._damage_index(path)

    def _damage_index(self, path: Path) -> None:
        content = bytearray(path.read_bytes())
        offset = int(self._random.random() * len(content))
        mode = self._random.choice(["delete", "truncate", "flip"])
        if mode == "delete" or not content:  # An earlier fault may have left the file empty.
            path.unlink()
            return
        content[offset] ^= 0x40
        is_in_place = self._random.random() < 0.5
        damaged_path = path if is_in_place else self._store.with_name("damaged.index")
        damaged_path.write_bytes(content[:offset] if mode == "truncate" else content)
        if not is_in_place:
            damaged_path.replace(path)

    def _damage_rows(self) -> None:
        def flip_values(paths: list[Path]) -> None:
            for path in paths:
                with suppress(FileNotFoundError):
                    values = np.memmap(path, np.uint8, "r+", offset=ROWS_HEADER_BYTES)
                    values[2 :: 4 * 1009] ^= 1 << 6  # The top mantissa bit of float32, so the values stay finite.

        with self._record_fault("damage_rows"):
            paths = list(self._store.glob("**/dataset-*/*.rows"))
            flip_values(paths)
            time.sleep(self._random.uniform(0, MAX_FAULT_SECONDS / 2))
            flip_values(paths)

    def _replace_disk(self, action: str) -> None:
        """The original disk returns at the end."""
        spare_directory = self._store.with_name("spare")
        spare_directory.mkdir()
        if action == "old_disk":
            # The site is paused, so that the copy is a consistent snapshot.
            with self._cluster.target_locks[self._client.site], self._record_fault("pause"):
                self._cluster.stop_node(self._client.site)
                shutil.copytree(self._store, spare_directory, dirs_exist_ok=True)
                self._cluster.send_signal(self._client.site, signal.SIGCONT)
            self._client.add_rows()
        with self._record_fault(action):
            self._swap_store(spare_directory)
            time.sleep(self._random.uniform(0, MAX_FAULT_SECONDS))
            self._swap_store(spare_directory)
        shutil.rmtree(spare_directory)

    def _swap_store(self, spare_directory: Path) -> None:
        """No process of the site sees both disks."""
        with self._cluster.target_locks[self._client.site]:
            self._cluster.stop_node(self._client.site)
            temporary_directory = self._store.rename(self._store.with_name("swap"))
            spare_directory.rename(self._store)
            temporary_directory.rename(spare_directory)
            self._cluster.restart_node(self._client.site)
