"""Runs and records the commands on a holder's host, and injects the faults of single commands."""

import json
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from history.catalog.intents import Intent, build_arguments, make_marker
from history.catalog.lossy_proxy import LossyProxy
from history.operations import HistoryWriter, Json
from history.partitions import find_markers
from history.programs import build_command
from history.site_audit import find_store_directory

COMMAND_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class CommandFault:
    action: str  # `kill` or `pause` after `delay_seconds`; `delay`, `kill_and_delay` or `lose_reply` at `chunk_index`.
    delay_seconds: float = 0
    chunk_index: int = 0
    duration_seconds: float = 0


class Host:
    """Thread-safe. No command starts while `lock` is held."""

    def __init__(self, config_path: Path, holder: str, history: HistoryWriter) -> None:
        self.holder = holder
        self.lock = threading.Lock()
        self.processes: list[subprocess.Popen[str]] = []
        self.store_directory = find_store_directory(config_path, holder)
        self._config_path = config_path
        self._history = history

    def search_disk(self, **arguments: object) -> Json:
        with self.lock, self._history.record_operation("search", holder=self.holder, **arguments) as result:
            result["markers"] = find_markers(self.store_directory)
            result["files"] = [path.name for path in self.store_directory.rglob("*.*")] if arguments else []
        return result

    def run_intent(self, intent: Intent, fault: CommandFault | None = None) -> Json:
        """The result has `staged_time` if the command was seen to have written rows, and so to have taken its base."""
        markers = {make_marker(intent.dataset, intent.site, content) for content in intent.contents}
        new_markers = markers.difference(find_markers(self.store_directory)) if fault else set()
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            arguments = build_arguments(intent, self.holder, Path(directory))
            result = stack.enter_context(
                self._history.record_operation(
                    "command", intent=asdict(intent), holder=self.holder, fault=fault and fault.action
                )
            )

            def inject_fault() -> bool:
                assert fault
                has_started.wait()
                if fault.action.startswith("kill"):
                    process.kill()
                elif fault.action == "pause":
                    process.send_signal(signal.SIGSTOP)
                if new_markers.intersection(find_markers(self.store_directory)):
                    result["staged_time"] = time.time()
                time.sleep(0 if fault.action in ("kill", "lose_reply") else fault.duration_seconds)
                if fault.action == "pause":
                    with self.lock:
                        process.send_signal(signal.SIGCONT)
                return fault.action == "lose_reply"

            config_path, has_started = self._config_path, threading.Event()
            is_timed = fault and fault.action in ("kill", "pause")
            if fault and not is_timed:
                config_path = stack.enter_context(LossyProxy(fault.chunk_index, inject_fault).serve_config(config_path))
            with self.lock:
                command = build_command(*arguments, "--config", config_path, "--retry-seconds", 5)
                process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
                self.processes = [*(other for other in self.processes if other.returncode is None), process]
            has_started.set()
            if fault and is_timed:
                with suppress(subprocess.TimeoutExpired):
                    process.wait(fault.delay_seconds)
                if process.returncode is None:
                    inject_fault()
            try:
                stdout, stderr = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
                stdout, stderr = process.communicate()
                result["has_timed_out"] = True
            output = json.loads(stdout) if process.returncode == 0 else {}
            result.update(exit_status=process.returncode, stderr=stderr, output=output)
        return result
