"""The five commands of docs/nightly.md on a deployment. Needs only the standard library."""

import json
import time
from dataclasses import asdict, dataclass, field
from datetime import date, timedelta
from pathlib import Path
from typing import Any

from harness.commands import run_command
from harness.deployment_plan import Plan
from harness.windows import WINDOW_DAY_COUNT

COMMAND_NAMES = ("ingest", "submit", "assign", "export-labels", "drop-partition")
FIRST_DATE = date(2026, 1, 1)  # Day 0 of `coreset generate`.
RETRY_SECONDS = 300


def get_partition_name(day: int) -> str:
    return (FIRST_DATE + timedelta(day)).isoformat()


@dataclass
class Night:
    name: str
    first_day: int
    previous_name: str | None
    new_day_count: int
    labeled_day_count: int = 0
    outputs: dict[str, dict[str, Any]] = field(default_factory=dict)  # By command name, with `command_seconds`.

    @staticmethod
    def read_file(directory: Path, name: str) -> "Night":
        return Night(**json.loads((directory / f"night-{name}.json").read_text()))

    def write_file(self, directory: Path) -> None:
        (directory / f"night-{self.name}.json").write_text(json.dumps(asdict(self)))

    def list_partitions(self, day_count: int = WINDOW_DAY_COUNT) -> list[str]:
        """Returns the names of the window's last `day_count` days."""
        end_day = self.first_day + WINDOW_DAY_COUNT
        return [get_partition_name(day) for day in range(end_day - day_count, end_day)]

    def get_bounds(self, day_count: int = WINDOW_DAY_COUNT) -> dict[str, str]:
        names = self.list_partitions(day_count)
        return {"first_partition": names[0], "last_partition": names[-1]}

    def build_arguments(self, command_name: str, plan: Plan) -> tuple[list[str], dict[str, Any]]:
        """Returns the command's positional arguments and options."""
        if command_name == "ingest":
            directory = plan.input_directory / "revision-0" / "{site}"
            paths = [f"{directory}/dt={name}" for name in self.list_partitions(self.new_day_count)]
            return paths, {"all_sites": True, "register": True}
        if command_name == "submit":
            options = {key: plan.generate_options[key] for key in ("k", "seed")} | self.get_bounds()
            return [], options | {"series": "nightly", "idempotency_key": f"nightly-{self.name}", "wait": True}
        if command_name == "assign":
            job = self.outputs["submit"]
            options = {"compare_with": job["parameters"].get("warm_start_job_id") or None}
            if self.labeled_day_count < WINDOW_DAY_COUNT:
                options |= self.get_bounds(self.labeled_day_count)
            return [job["job_id"]], options
        if command_name == "export-labels":
            output = plan.label_directory / self.name / "{site}.parquet"
            return [self.outputs["assign"]["job_id"]], {"all_sites": True, "output": output}
        return [], {"all_sites": True, "before": self.list_partitions()[0]}

    def run_command(self, command_name: str, plan: Plan, config_path: Path) -> dict[str, Any]:
        arguments, options = self.build_arguments(command_name, plan)
        start_time = time.monotonic()
        text = run_command(
            command_name, *arguments, config=config_path, json=True, retry_seconds=RETRY_SECONDS, **options
        )
        self.outputs[command_name] = {"command_seconds": time.monotonic() - start_time} | json.loads(text)
        return self.outputs[command_name]

    def check_label_counts(self) -> list[str]:
        """Returns a violation unless every command that counts the labeled rows has the same count."""
        if not (assignment := self.outputs.get("assign")):
            return []
        counts = {"point_count": assignment["point_count"], "cluster_sizes": sum(assignment["cluster_sizes"])}
        if "export-labels" in self.outputs:
            counts["label_count"] = self.outputs["export-labels"]["label_count"]
        if self.labeled_day_count == self.new_day_count:
            counts["added_row_count"] = self.outputs["ingest"]["added_row_count"]
        return [] if len(set(counts.values())) == 1 else [f"labeled rows={counts}, expected equal counts"]
