"""The commands that change one dataset. Each is repeated until it succeeds, as docs/nightly.md says."""

import itertools
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

import numpy as np

from history.api import ApiClient, wait_until
from history.fleet.batches import COPY_COUNT, SITES, Batch, Contents, format_day, make_partition_key, parse_contents
from history.operations import HistoryWriter, Json
from history.programs import try_command

SITE_TIMEOUT_SECONDS = 60  # Far above the duration of any fault.
FLEET_OPTIONS = ("--all-sites", "--site-timeout-seconds", SITE_TIMEOUT_SECONDS)
DEAD_NODE_SECONDS = 3
INVALID_STATUS, FULL_DISK_STATUS, UNAVAILABLE_STATUS, NOT_FOUND_STATUS, CONFLICT_STATUS = 2, 4, 5, 7, 8


class CommandRunner:
    """Thread-safe. It kills some commands, whose operations then continue beside their repetitions."""

    def __init__(
        self,
        config_path: Path,
        history: HistoryWriter,
        dataset: str,
        random: np.random.Generator,
        kill_probability: float,
    ) -> None:
        self.config_path = config_path
        self.history = history
        self.dataset = dataset
        self._random = random
        self._kill_probability = kill_probability

    def run_once(self, action: str, arguments: Sequence[object], kill_after_seconds: float | None = None) -> Json:
        words = [*map(str, arguments), "--json"]
        with self.history.record_operation("command", dataset=self.dataset, action=action, words=words) as result:
            result |= try_command(*words, "--config", self.config_path, kill_after_seconds=kill_after_seconds)
        return result

    def run_until_success(self, action: str, arguments: Sequence[object], final_statuses: Sequence[int] = (0,)) -> Json:
        def try_once() -> Json | None:
            should_kill = self._random.random() < self._kill_probability
            result = self.run_once(action, arguments, self._random.uniform(0, 0.5) if should_kill else None)
            time.sleep(0.3 * (result["exit_status"] > 0))
            return result if result["exit_status"] in final_statuses else None

        output: Json = wait_until(try_once, f"an exit_status in {final_statuses} of arguments={arguments}")["output"]
        return output


class ChangeClient:
    """Thread-safe. Changes of different days run concurrently, and those of one day in sequence."""

    def __init__(self, runner: CommandRunner, input_directory: Path, change_permits: threading.Semaphore) -> None:
        self.days: dict[int, dict[str, list[int]]] = {}  # By day and site, the acknowledged serial numbers.
        self.purged_days: set[int] = set()  # Other rows under these names need `--if-version`, also after a deletion.
        self.past_commands: list[Sequence[object]] = []
        self._runner = runner
        self._dataset = runner.dataset
        self._input_directory = input_directory / runner.dataset
        self._change_permits = change_permits
        self._day_locks: defaultdict[int, threading.RLock] = defaultdict(threading.RLock)
        self._serial_numbers = itertools.count()

    @contextmanager
    def lock_days(self, days: Iterable[int]) -> Iterator[None]:
        with ExitStack() as stack:
            for day in sorted(days):
                stack.enter_context(self._day_locks[day])
            yield

    def set_copies(self) -> None:
        options = ["--copy-count", COPY_COUNT, "--dead-node-seconds", DEAD_NODE_SECONDS]
        self._runner.run_until_success("set_copies", ["dataset", "set", "--dataset", self._dataset, *options])

    def ingest_day(self, action: str, day: int, should_register: bool) -> None:
        """`action` is `ingest` for a new day, or else `append` or `revise`."""
        number, path = self._write_batches(SITES, day)
        arguments = ["ingest", path, *FLEET_OPTIONS, "--id-column", "id", *(["--register"] if should_register else [])]
        if action != "ingest":
            arguments += ["--partition", format_day(day), *(["--append"] if action == "append" else [])]
        arguments += ["--key", f"key-{number}"] if number % 2 else []
        earlier = self.days[day] if action == "append" else {}
        self._change(action, arguments, {day: {site: [*earlier.get(site, ()), number] for site in SITES}})

    def purge_day(self, site: str, day: int) -> list[str]:
        """Replaces the day at one site, and returns the affected jobs."""
        number, path = self._write_batches([site], day)
        arguments = ["ingest", path.format(site=site), "--site", site, "--id-column", "id", "--purge"]
        arguments += ["--partition", format_day(day), "--key", f"key-{number}"]
        self.purged_days.add(day)
        output = self._change("purge", arguments, {day: self.days[day] | {site: [number]}}, site)
        return list(output["affected_job_ids"])

    def drop_days(self, first_day: int) -> None:
        if days := [day for day in list(self.days) if day < first_day]:
            arguments = ["drop-partition", *FLEET_OPTIONS, "--before", format_day(first_day)]
            with self.lock_days(days):
                key = f"key-{next(self._serial_numbers)}"
                self._change("drop", [*arguments, "--key", key], {day: {} for day in days})

    def delete_dataset(self, should_delete_jobs: bool) -> None:
        with self.lock_days(days := list(self.days)):
            arguments = ["dataset", "delete", *(["--delete-jobs"] if should_delete_jobs else [])]
            arguments += ["--key", f"key-{next(self._serial_numbers)}"]
            self._change("delete", arguments, {day: {} for day in days})

    def retry_past_command(self, index: int) -> None:
        self._runner.run_once("late_retry", self.past_commands[index])

    def fetch_listing(self, phase: str = "running") -> Json:
        with self._runner.history.record_operation("listing", dataset=self._dataset, phase=phase) as result:
            path = f"/v1/datasets/{self._dataset}/partitions"
            document = ApiClient(self._runner.config_path).call("GET", path).parse_json()
            result["contents"] = parse_contents(document.get("sites", ()))
            result["pending_purges"] = document.get("pending_purges", [])
            result["sites"] = document.get("sites", []) if phase != "running" else []
        return result

    def _write_batches(self, sites: Sequence[str], day: int) -> tuple[int, str]:
        """Returns a new serial number, and the input's path with `{site}`."""
        number = next(self._serial_numbers)
        path = f"{self._input_directory}/{number}/{{site}}/dt={format_day(day)}"
        for site in sites:
            Batch(self._dataset, site, number).write_file(Path(path.format(site=site)))
        return number, path

    def _change(
        self, action: str, arguments: Sequence[object], days: dict[int, dict[str, list[int]]], only_site: str = ""
    ) -> Json:
        """`days` are the contents afterward of the days that the command changes."""
        arguments = [*arguments, "--dataset", self._dataset]
        sites = [only_site] if only_site else SITES
        contents: Contents = {make_partition_key(site, day): days[day].get(site, []) for day in days for site in sites}
        record = self._runner.history.record_operation(
            "change", dataset=self._dataset, action=action, contents=contents
        )
        with self._change_permits, record as result:
            result["output"] = output = self._runner.run_until_success(action, arguments)
        for day, serial_numbers in days.items():
            if serial_numbers:
                self.days[day] = serial_numbers
            else:
                del self.days[day]
        if action != "delete":  # Its retry may delete later jobs of the empty dataset, which the rules do not model.
            self.past_commands.append(arguments)
        return output
