"""What the concurrent clients of one dataset do."""

import time
from collections import Counter

import numpy as np

from history.fleet.batches import SITES
from history.fleet.change_client import ChangeClient
from history.fleet.job_client import FleetJobClient
from history.operations import Json

WINDOW_DAY_COUNT = 8  # One new day stays below the quarter that renews a plan.
DATASET_DELETION_PROBABILITY = 0.15


class DatasetClients:
    """The steps of one dataset's clients. Each kind of step has one thread."""

    def __init__(self, changes: ChangeClient, jobs: FleetJobClient, random: np.random.Generator) -> None:
        self.changes = changes
        self.jobs = jobs
        self._random = random
        self._lost_series_counts: Counter[str] = Counter()

    def ingest_next_day(self) -> None:
        if not self.changes.days:
            self.changes.set_copies()
        day = 1 + max([0, *self.changes.days, *self.changes.purged_days])
        self.changes.ingest_day("ingest", day, should_register=self._random.random() < 0.5)

    def run_window_job(self, series: str = "nightly") -> Json:
        window = sorted(self.changes.days)[-WINDOW_DAY_COUNT:]
        job = self.jobs.run_series_job(f"{series}-{self._lost_series_counts[series]}", window[0], window[-1])
        if job["job_id"] is None and job["error"]["code"] == "not_found":  # A restore has lost the series' last job.
            self._lost_series_counts[series] += 1
        return job

    def run_daytime_job(self) -> None:
        """Continues a second series beside the nights. The first day's lock defers its drop and the deletion."""
        time.sleep(self._random.uniform(0, 4))
        first_day = min(list(self.changes.days), default=0)
        with self.changes.lock_days([first_day]):
            if first_day in self.changes.days and first_day == min(list(self.changes.days)):
                self.run_window_job("daytime")

    def run_night(self) -> None:
        self.ingest_next_day()
        if (job := self.run_window_job())["state"] == "done":
            self.jobs.export_labels(job["job_id"])
        self.changes.drop_days(max(list(self.changes.days)) - WINDOW_DAY_COUNT + 1)

    def run_night_or_deletion(self) -> None:
        while len(self.changes.days) < WINDOW_DAY_COUNT // 2:
            self.ingest_next_day()
        self.run_night()
        if len(self.changes.days) >= WINDOW_DAY_COUNT and self._random.random() < DATASET_DELETION_PROBABILITY:
            self.changes.delete_dataset(should_delete_jobs=self._random.random() < 0.5)

    def revise_random_day(self) -> None:
        random, changes = self._random, self.changes
        time.sleep(random.uniform(0, 8))
        day = int(random.choice([*changes.days, 0]))
        with changes.lock_days([day]):
            if day not in changes.days or day in changes.purged_days:
                return
            action = str(random.choice(["append", "revise", "purge"], p=[0.5, 0.2, 0.3]))
            if action != "purge":
                changes.ingest_day(action, day, should_register=random.random() < 0.5)
                return
            affected_job_ids = changes.purge_day(str(random.choice(SITES)), day)
        for job_id in affected_job_ids if random.random() < 0.5 else ():
            self.jobs.delete_job(job_id)

    def repeat_random_request(self) -> None:
        """Reruns an earlier job, or retries an earlier command, which must change nothing."""
        random = self._random
        time.sleep(random.uniform(0, 3))
        if self.jobs.done_job_ids and random.random() < 0.4:
            self.jobs.rerun_job(str(random.choice(self.jobs.done_job_ids[-6:])))
        elif command_count := len(self.changes.past_commands):
            self.changes.retry_past_command(int(random.integers(max(0, command_count - 24), command_count)))
        self.changes.fetch_listing()
