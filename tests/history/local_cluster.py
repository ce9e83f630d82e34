"""Controls a cluster of real processes on this host through `coreset cluster`."""

import os
import re
import signal
import subprocess
import threading
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from history.api import wait_until
from history.operations import Json
from history.programs import build_command, run_command


def wait_until_stopped(process_id: int, has_ended: Callable[[], bool] = lambda: False) -> None:
    """Waits until SIGSTOP has reached every thread of the process, or the process has ended.

    The kernel reuses `process_id` once the process is reaped, which `has_ended` must then report.
    """

    def has_stopped() -> bool:
        with suppress(FileNotFoundError, ProcessLookupError):
            paths = Path(f"/proc/{process_id}/task").glob("*/stat")
            return all(path.read_text().rsplit(") ", 1)[1][0] in "TZ" for path in paths)
        return False

    wait_until(lambda: has_ended() or has_stopped(), f"all threads of process_id={process_id} to stop")


def stop_process(process: "subprocess.Popen[str]") -> None:
    """Sends SIGSTOP and waits for it. Has no effect on a process that has ended."""
    process.send_signal(signal.SIGSTOP)
    wait_until_stopped(process.pid, lambda: process.returncode is not None)


def signal_children(process_id: int, signal_number: signal.Signals) -> list[int]:
    """Returns the IDs of the child processes."""
    output = subprocess.run(["ps", "-o", "pid=", "--ppid", str(process_id)], capture_output=True, check=False).stdout
    for child_id in (child_ids := [*map(int, output.split())]):
        with suppress(ProcessLookupError):
            os.kill(child_id, signal_number)
    return child_ids


class LocalCluster:
    """A context manager. `options` are those of `coreset cluster up`, and `limits` the keys of `[limits]`."""

    def __init__(
        self,
        directory: Path,
        sites: Sequence[str],
        options: Sequence[object] = (),
        limits: Mapping[str, int] | None = None,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        # A fault holds its target's lock, so that it cannot undo a concurrent fault.
        self.target_locks: defaultdict[str, threading.Lock] = defaultdict(threading.Lock)
        self._limits = limits or {}
        self._environment = {**os.environ, **(environment or {})}
        layout_directory = directory.with_name(f"{directory.name}-layout")
        for site in sites:
            (layout_directory / site).mkdir(parents=True, exist_ok=True)
        self._command = build_command(
            "cluster", "up", "--directory", directory, "--layout", layout_directory, "--json", *options
        )

    def __enter__(self) -> Self:
        self.start()
        if self._limits:
            self.stop()
            config = self.config_path.read_text()
            for key, value in self._limits.items():
                config = re.sub(rf"(?m)^{key} = .*$", f"{key} = {value}", config)
            self.config_path.write_text(config)
            self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def start(self) -> None:
        self._process = subprocess.Popen(self._command, stdout=subprocess.PIPE, env=self._environment)
        assert self._process.stdout
        if not self._process.stdout.readline():
            raise RuntimeError(f"{self._command}: exit_status={self._process.wait()} before the cluster was ready")

    def stop(self) -> None:
        self._process.terminate()
        self._process.communicate()

    def get_status(self) -> Json:
        return run_command("cluster", "status", "--directory", self.directory, "--json")

    def get_node(self, name: str) -> Json:
        node: Json = next(node for node in self.get_status()["nodes"] if node["name"] == name)
        return node

    def get_store_directory(self, site: str) -> Path:
        return Path(self.get_node(site)["directory"])

    def get_process_id(self, name: str) -> int:
        process_id: int = wait_until(lambda: self.get_node(name)["process_id"], f"a process of node={name}")
        return process_id

    def send_signal(self, name: str, signal_number: signal.Signals) -> int:
        """Returns the ID of the process that received the signal."""
        process_id = self.get_process_id(name)
        with suppress(ProcessLookupError):  # The check of unexpected exits reports a node that crashed by itself.
            os.kill(process_id, signal_number)
        return process_id

    def stop_node(self, name: str) -> None:
        """After this, neither the node nor its operations change a file until `resume_node` or `restart_node`."""
        wait_until_stopped(process_id := self.send_signal(name, signal.SIGSTOP))
        for child_id in signal_children(process_id, signal.SIGSTOP):
            wait_until_stopped(child_id)

    def resume_node(self, name: str) -> None:
        signal_children(self.get_process_id(name), signal.SIGCONT)
        self.send_signal(name, signal.SIGCONT)

    def restart_node(self, name: str) -> None:
        process_id = self.send_signal(name, signal.SIGKILL)
        wait_until(lambda: self.get_node(name)["process_id"] not in (None, process_id), f"the restart of node={name}")

    def set_link_state(self, target_kind: str, name: str, state: str) -> None:
        """`target_kind` is `region` or `node`."""
        run_command("cluster", "link", "--directory", self.directory, f"--{target_kind}", name, "--state", state)
