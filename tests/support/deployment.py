"""Daemons that each hold only their own credentials, in a directory that stands for their host."""

import http.client
import os
import shutil
import ssl
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Self

import numpy as np

import coreset
from harness.product import BINARY_DIRECTORY, run_command
from polling import wait_until

ROLES = {"main": "coordinator", "standby": "coordinator", "relay": "relay", "a": "site", "b": "site", "c": "site"}


class Deployment:
    """A context manager. `config_path` is the administrator's copy, beside all credentials."""

    def __init__(self, directory: Path, job_store: str | None = None, coordinators: Iterable[str] = ("main",)) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.job_store = job_store or f'sqlite_path = "{directory / "jobs.sqlite"}"'
        self.coordinators = list(coordinators)
        # Further keys of a node's inline table, each after a comma.
        self.node_keys: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_nodes(self, rows: np.ndarray) -> None:
        """Starts a cluster in which site a has the first 100 of `rows`, and site b the others."""
        self.write_config("ab")
        self.restart_nodes("a", "b", "relay", *self.coordinators)
        self.ingest_rows("a", rows[:100])
        self.ingest_rows("b", rows[100:])

    def get_address(self, name: str) -> str:
        # Each test process has its own loopback address, so fixed ports do not collide.
        host = ".".join(map(str, [127, *(os.getpid() + 2**23).to_bytes(3)]))
        return f"{host}:{7400 + list(ROLES).index(name)}"

    def get_host_directory(self, name: str) -> Path:
        return self.directory / "hosts" / name

    def write_config(self, site_names: Iterable[str]) -> None:
        def format_node(name: str) -> str:
            keys = f', directory = "{self.directory / "data" / name}"' if ROLES[name] != "coordinator" else ""
            keys += self.node_keys.get(name, "")
            return f'{{ name = "{name}", address = "{self.get_address(name)}", thread_count = 2{keys} }}'

        self.config_path.write_text(f"""
            coordinators = [{", ".join(map(format_node, self.coordinators))}]
            job_store = {{ {self.job_store} }}
            [[regions]]
            name = "east"
            relays = [{format_node("relay")}]
            sites = [{", ".join(map(format_node, site_names))}]""")
        run_command("init", config=self.config_path)

    def copy_files(self, *names: str) -> None:
        for name in names:
            host = self.get_host_directory(name)
            (host / "credentials/nodes").mkdir(parents=True, exist_ok=True)
            shutil.copy(self.config_path, host)
            for path in ["ca.crt", f"nodes/{name}.pem"] + ["api_token", "read_token"] * (ROLES[name] == "coordinator"):
                shutil.copy(self.directory / "credentials" / path, host / "copy")
                (host / "copy").rename(host / "credentials" / path)

    def stop_node(self, name: str) -> None:
        if process := self.processes.pop(name, None):
            process.terminate()
            assert process.wait() == 0

    def restart_nodes(self, *names: str) -> None:
        for name in names:
            self.stop_node(name)
            self.copy_files(name)
            host = self.get_host_directory(name)
            command = [BINARY_DIRECTORY / "coresetd", ROLES[name], "--config", host / "cluster.toml", "--name", name]
            with (host / "log").open("w") as log:
                self.processes[name] = subprocess.Popen(command, stderr=log)
            self.wait_for_log(name, "listening on")

    def wait_for_log(self, name: str, text: str) -> None:
        def has_logged_text() -> bool:
            log = (self.get_host_directory(name) / "log").read_text()
            assert self.processes[name].poll() is None, log
            return text in log

        wait_until(has_logged_text)

    def ingest_rows(self, site: str, rows: np.ndarray, **options: object) -> None:
        coreset.ingest_rows(rows, site=site, config_path=self.get_host_directory(site) / "cluster.toml", **options)

    def create_client(self, retry_seconds: float = 60) -> coreset.Client:
        return coreset.Client.from_config(self.config_path, retry_seconds=retry_seconds)

    def count_clustered_rows(self) -> int:
        client = self.create_client()
        return client.wait_for_job(client.submit_job(4, site_timeout_seconds=30)["job_id"])["result"]["point_count"]

    def send_request(self, path: str, token_name: str | None = None, coordinator: str = "main") -> tuple[int, str]:
        """Returns the status and the body of a GET request."""
        credentials = self.directory / "credentials"
        headers = {"Authorization": f"Bearer {(credentials / token_name).read_text().strip()}"} if token_name else {}
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        connection = http.client.HTTPSConnection(self.get_address(coordinator), timeout=120, context=context)
        try:
            connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()
