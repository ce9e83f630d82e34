"""Cancels operations at random moments. They have their own dataset, so that each outcome is allowed."""

import time
from pathlib import Path

import numpy as np

from history.api import ApiClient
from history.fleet.batches import SITES
from history.fleet.change_client import FLEET_OPTIONS, NOT_FOUND_STATUS, CommandRunner

DATASET = "cancellations"
MEAN_DELAY_SECONDS = 0.3  # About the duration of an ingest without a fault.


class CancellationClient:
    """Each operation ingests a partition of its own name, whose rows have no marker."""

    def __init__(self, runner: CommandRunner, input_directory: Path, random: np.random.Generator) -> None:
        self._runner = runner
        self._input_directory = input_directory / DATASET
        self._random = random
        self._operation_count = 0

    def cancel_ingest(self) -> None:
        self._operation_count += 1
        partition = str(self._operation_count)
        pattern = f"{self._input_directory}/{{site}}/{partition}.npy"
        for site in SITES:
            path = Path(pattern.format(site=site))
            path.parent.mkdir(parents=True, exist_ok=True)
            np.save(path, self._random.normal(size=(4, 2)))
        arguments = ["ingest", pattern, *FLEET_OPTIONS, "--dataset", DATASET, "--partition", partition, "--no-wait"]
        with self._runner.history.record_operation("submission", partition=partition) as submission:
            submission |= self._runner.run_once("submit", arguments)
        if submission["exit_status"] != 0:
            return
        time.sleep(self._random.exponential(MEAN_DELAY_SECONDS))
        operation_id = submission["output"]["operation_id"]
        with self._runner.history.record_operation("cancellation", partition=partition) as result:
            cancellation = self._runner.run_once("cancel", ["operations", operation_id, "--cancel"])
            result["exit_status"] = cancellation["exit_status"]
            if cancellation["exit_status"] == 0:
                result["sites"] = [site["site"] for site in cancellation["output"]["sites"] if site["added_row_count"]]

    def list_and_delete_dataset(self) -> None:
        """Requires that no operation runs."""
        with self._runner.history.record_operation("cancellation_listing") as result:
            result["sites"] = {}  # By partition.
            api = ApiClient(self._runner.config_path)
            for site in api.call("GET", f"/v1/datasets/{DATASET}/partitions").parse_json().get("sites", ()):
                for partition in site["partitions"]:
                    result["sites"].setdefault(partition["name"], []).append(site["site"])
        # The dataset does not exist unless an ingest has reached the catalog before its cancellation.
        self._runner.run_until_success("delete", ["dataset", "delete", "--dataset", DATASET], (0, NOT_FOUND_STATUS))
