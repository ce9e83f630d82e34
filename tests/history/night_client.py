"""The job client of the `nights` workload: mostly chains of warm starts on a sliding range, with one seed."""

from collections.abc import Mapping
from typing import ClassVar

from history.job_client import JobClient
from history.operations import Json
from history.partitions import WINDOW_DAY_COUNT, fetch_catalog, find_last_complete_day
from history.workload import DAILY_DATASET, DATASETS, Workload, format_partition_name


class NightClient(JobClient):
    ACTION_PROBABILITIES: ClassVar[Mapping[str, float]] = {
        "cluster": 0.1,
        "warm_start": 0.5,
        "assign": 0.2,
        "recluster": 0.05,
        "rerun": 0.15,
    }

    def draw_parameters(self, dataset: str | None = None) -> Json:
        parameters = super().draw_parameters(dataset)
        if self._random.random() < 0.85:
            parameters |= {"k": DATASETS[DAILY_DATASET].k, "epsilon": 0.05, "seed": 0}
        # Some jobs wait for a day that not every site has yet.
        return parameters | self.select_window(day_offset=int(self._random.random() < 0.2))

    def select_window(self, day_offset: int = 0) -> Json:
        last_day = find_last_complete_day(fetch_catalog(self._workload, self._api)) + day_offset
        return {
            "first_partition": format_partition_name(last_day - WINDOW_DAY_COUNT + 1),
            "last_partition": format_partition_name(last_day),
        }

    def _draw_source_job(self) -> Json:
        """Older jobs have partitions that were since dropped or purged."""
        return self._done_jobs[-1] if self._random.random() < 0.7 else super()._draw_source_job()


def get_job_client_type(workload: Workload) -> type[JobClient]:
    return NightClient if workload.has_nights else JobClient
