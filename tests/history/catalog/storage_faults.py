"""Rolls back, erases and fills the disks of holders and of the log's replicas, while the clients run."""

import shutil
import signal
import sqlite3
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import numpy as np

from history.api import ApiClient, wait_until
from history.catalog.hosts import Host
from history.catalog.record import JOB_STORE
from history.faults import MAX_FAULT_SECONDS
from history.local_cluster import LocalCluster, stop_process
from history.operations import HistoryWriter
from history.postgresql import PostgresqlServer

ROUND_TIMEOUT_SECONDS = 10
DISK_SIZE_BYTES = 256 << 20


def replace_files(directory: Path, source_directory: Path | None) -> None:
    """Keeps `directory` itself, which may be a mount point."""
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if source_directory:
        shutil.copytree(source_directory, directory, dirs_exist_ok=True)


def resize_disk(directory: Path, size_bytes: int) -> bool:
    command = ["mount", "-o", f"remount,size={size_bytes}", str(directory)]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


class StorageFaultDriver:
    """One thread may damage the holders while another damages the log's replicas."""

    def __init__(
        self,
        cluster: LocalCluster,
        database: PostgresqlServer | None,
        hosts: Mapping[str, Host],
        history: HistoryWriter,
        backup_directory: Path,
    ) -> None:
        self._cluster = cluster
        self._database = database
        self._hosts = hosts
        self._history = history
        self._backup_directory = backup_directory
        self._backups: defaultdict[str, list[Path]] = defaultdict(list)
        self._has_small_disks = False
        nodes = cluster.get_status()["nodes"]
        self._coordinators = [node["name"] for node in nodes if node["role"] == "coordinator"]
        relays = [node for node in nodes if node["role"] == "relay"]
        self._directories = {name: host.store_directory for name, host in hosts.items()}
        self._directories |= {node["name"]: Path(node["directory"]) for node in relays}
        self._member_relays = [node["name"] for node in relays if any(Path(node["directory"]).glob("*"))]

    @contextmanager
    def mount_small_disks(self) -> Iterator[None]:
        """Moves each directory to a tmpfs of its own, which needs CAP_SYS_ADMIN."""
        with ExitStack() as stack:
            for name in (*self._hosts, *self._member_relays):
                self.take_backup(name)
                with self._history.record_operation("fault", action="kill", role="setup", target=name):
                    self._cluster.stop_node(name)
                    options = ["-t", "tmpfs", "-o", f"size={DISK_SIZE_BYTES}", "none"]
                    staging_directory = shutil.copytree(self._directories[name], self._backup_directory / "staging")
                    subprocess.run(["mount", *options, self._directories[name]], check=True)
                    stack.callback(subprocess.check_call, ["umount", "--lazy", self._directories[name]])
                    replace_files(self._directories[name], staging_directory)
                    shutil.rmtree(staging_directory)
                    self._cluster.restart_node(name)
            self._has_small_disks = True
            yield

    def damage_random_disk(self, random: np.random.Generator) -> None:
        for holder in self._hosts:
            time.sleep(random.uniform(0, 2))
            self.take_backup(holder)
        action = random.choice(["roll_back", "erase", "fill"], p=[0.4, 0.15, 0.45])
        if action != "fill":
            self.restore_backup(str(random.choice(list(self._hosts))), random, should_erase=action == "erase")
        else:
            self.fill_random_disk(random)

    def fill_random_disk(self, random: np.random.Generator) -> None:
        """Does nothing outside `mount_small_disks`."""
        if self._has_small_disks:
            name = str(random.choice([*self._hosts, *self._hosts, *self._member_relays]))
            self._fill_disk(name, random.uniform(1, MAX_FAULT_SECONDS))

    def empty_live_disk(self, holder: str) -> None:
        """Removes the holder's files without a restart of its daemon."""
        with self._stop_processes(holder, "erase"):
            replace_files(self._directories[holder], None)
            self._cluster.resume_node(holder)

    def damage_random_replica(self, random: np.random.Generator) -> None:
        """Waits until the earlier damage is repaired, so that the history stays within the fault limit."""
        name = JOB_STORE if random.random() < 0.6 else str(random.choice(self._member_relays))
        self.take_backup(name, random)
        time.sleep(random.uniform(1, 2 * MAX_FAULT_SECONDS))
        self.wait_for_repair()
        should_erase = random.random() < 0.3
        self.restore_backup(name, random, should_erase)
        if should_erase:
            self._backups[name].clear()  # They have the ID of a removed member, and would count as a second fault.
        time.sleep(ROUND_TIMEOUT_SECONDS)  # The leader need not notice a relay's rollback.

    def wait_for_repair(self) -> None:
        with self._history.record_operation("repair"):
            wait_until(self._is_log_repaired, "catalog_log.is_repaired")

    def take_backup(self, name: str, random: np.random.Generator | None = None) -> None:
        """With PostgreSQL, `random` chooses between a dump and a copy of the server's files."""
        self._backup_directory.mkdir(exist_ok=True)
        path = self._backup_directory / str(time.time())  # `_restore_job_store` records that time.
        if name != JOB_STORE:
            with self._stop_processes(name, "back_up") as processes:
                shutil.copytree(self._directories[name], path)
                self._cluster.resume_node(name)
                for process in processes:
                    process.send_signal(signal.SIGCONT)
        elif self._database:
            with self._cluster.target_locks["coordinators"]:
                self._database.write_backup(path, is_dump=bool(random and random.random() < 0.5))
        else:
            store_path = self._cluster.directory / "jobs.sqlite"
            with closing(sqlite3.connect(store_path)) as store, closing(sqlite3.connect(path)) as backup:
                store.backup(backup)
        self._backups[name].append(path)

    def restore_backup(self, name: str, random: np.random.Generator, should_erase: bool = False) -> None:
        """Restores one of the last three backups. The host crashes, so no process sees both states."""
        backups = self._backups[name][-3:]
        path = None if should_erase else backups[random.integers(len(backups))]
        action = "erase" if should_erase else "roll_back"
        if name == JOB_STORE:
            self._restore_job_store(action, path)
            return
        with self._stop_processes(name, action) as processes:
            for process in processes:
                process.kill()
                process.wait()
            replace_files(self._directories[name], path)
            self._cluster.restart_node(name)

    @contextmanager
    def _stop_processes(self, name: str, action: str) -> Iterator[list["subprocess.Popen[str]"]]:
        """Stops the node's daemon and commands, and yields the commands."""
        host = self._hosts.get(name)
        with self._cluster.target_locks[name], ExitStack() as stack:
            if host:
                stack.enter_context(host.lock)
            role = "site" if host else "relay"
            stack.enter_context(self._history.record_operation("fault", action=action, role=role, target=name))
            self._cluster.stop_node(name)
            processes = host.processes if host else []
            for process in processes:
                stop_process(process)
            yield processes

    def _restore_job_store(self, action: str, backup_path: Path | None) -> None:
        backup_time = float(backup_path.name) if backup_path else 0
        with (
            self._cluster.target_locks["coordinators"],
            self._history.record_operation(
                "fault", action=action, role=JOB_STORE, target=JOB_STORE, backup_time=backup_time
            ),
        ):
            for name in self._coordinators:
                self._cluster.stop_node(name)
            if self._database:
                self._database.restore_backup(backup_path)
            else:
                store_path = self._cluster.directory / "jobs.sqlite"
                for path in self._cluster.directory.glob("jobs.sqlite-*" if backup_path else "jobs.sqlite*"):
                    path.unlink()
                if backup_path:
                    shutil.copyfile(backup_path, store_path)
            for name in self._coordinators:
                self._cluster.restart_node(name)

    def _fill_disk(self, name: str, seconds: float) -> None:
        directory = self._directories[name]
        role = "site" if name in self._hosts else "relay"
        with (
            self._cluster.target_locks[name],
            self._history.record_operation("fault", action="fill", role=role, target=name),
        ):
            # A size of 0 means no limit.
            wait_until(lambda: resize_disk(directory, max(1, shutil.disk_usage(directory).used)), f"a full {directory}")
            time.sleep(seconds)
            wait_until(lambda: resize_disk(directory, DISK_SIZE_BYTES), f"space in {directory}")

    def _is_log_repaired(self) -> bool:
        time.sleep(0.3)
        document = ApiClient(self._cluster.config_path).call("GET", "/v1/nodes").parse_json()
        return bool(document["catalog_log"]["is_repaired"])
