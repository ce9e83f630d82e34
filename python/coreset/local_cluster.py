"""A whole cluster on this host, for the duration of a `with` block."""

import json
import subprocess
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from types import TracebackType
from typing import Self

from coreset.client import Client
from coreset.documents import StrPath
from coreset.errors import ConflictError
from coreset.program import format_flags, make_program_error, start_program, stop_program


class LocalCluster:
    """Runs `coreset cluster up`. Its processes end with the block, or with this process however that ends.

    Without `directory`, the cluster's data is removed at the end. With it, a later cluster reopens the data and jobs.
    """

    client: Client
    config_path: Path
    site_names: list[str]
    urls: list[str]
    """Each coordinator's API and status page."""

    def __init__(
        self,
        directory: StrPath | None = None,
        *,
        site_count: int | None = None,
        region_count: int | None = None,
        failure_domain_count: int | None = None,
        layout_directory: StrPath | None = None,
        link_mbit: float | None = None,
        link_rtt_ms: float | None = None,
        thread_count: int | None = None,
        input_roots: Sequence[StrPath] = (),
        output_roots: Sequence[StrPath] = (),
    ) -> None:
        self._directory = directory
        self._options = {
            "sites": site_count,
            "regions": region_count,
            "failure_domains": failure_domain_count,
            "layout": layout_directory,
            "link_mbit": link_mbit,
            "link_rtt_ms": link_rtt_ms,
            "threads": thread_count,
            "input_root": input_roots,
            "output_root": output_roots,
        }
        self._resources: ExitStack | None = None

    def __enter__(self) -> Self:
        if self._resources is not None:
            raise ConflictError(f"the cluster of config_path={self.config_path} is already running")
        with ExitStack() as resources:
            directory = self._directory or resources.enter_context(tempfile.TemporaryDirectory(prefix="coreset-"))
            log = resources.enter_context(tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace"))
            flags = format_flags({"directory": directory, "json": True, **self._options})
            process = start_program(["cluster", "up", *flags], subprocess.PIPE, log)
            resources.callback(stop_program, process)
            ready_line = next(process.stdout or iter(()), None)
            if ready_line is None:
                exit_status = process.wait()
                log.seek(0)
                raise make_program_error(exit_status, log.read())
            status = json.loads(ready_line)
            self.config_path = Path(status["config"])
            self.site_names = [node["name"] for node in status["nodes"] if node["role"] == "site"]
            self.urls = [f"https://{node['address']}" for node in status["nodes"] if node["role"] == "coordinator"]
            self.client = Client.from_config(self.config_path)
            self._resources = resources.pop_all()
        return self

    def __exit__(self, kind: type | None, error: BaseException | None, traceback: TracebackType | None) -> None:
        resources, self._resources = self._resources, None
        if resources is not None:
            resources.close()
