"""The progress bar."""

import sys
from types import TracebackType
from typing import Self

from tqdm import tqdm

from coreset.documents import Job


class ProgressBar:
    """Draws on standard error. With `is_visible=None`, it does so only on a terminal or in a notebook."""

    def __init__(self, is_visible: bool | None) -> None:
        if is_visible is None:
            is_visible = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
        bar_format = "{percentage:3.0f}% |{bar:20}| {elapsed} {desc}"
        self._bar = tqdm(total=1.0, leave=False, miniters=0, bar_format=bar_format) if is_visible else None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        if self._bar is not None:
            self._bar.close()

    def show_progress(self, fraction: float, description: str) -> None:
        if self._bar is not None:
            self._bar.set_description_str("".join(filter(str.isprintable, description)), refresh=False)
            self._bar.n = fraction
            self._bar.update(0)

    def show_job(self, job: Job) -> None:
        blocking_nodes = [node["node"] for node in job["blocking_nodes"]]
        steps = [step["step"] for step in job["steps"] if step["end_seconds"] is None]
        activity = f"waiting for {', '.join(blocking_nodes[:3])}" if blocking_nodes else " + ".join(steps)
        self.show_progress(job["completed_fraction"], activity or job["state"])
