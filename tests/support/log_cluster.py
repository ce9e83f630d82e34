"""Daemons in several regions, whose coordinators each have a job store of their own."""

import json
import os
import shutil
import sqlite3
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack, closing

import numpy as np

import coreset
from harness.product import BINARY_DIRECTORY, run_command
from history.postgresql import PostgresqlServer
from polling import wait_until


class SqliteStore:
    def __init__(self, path):
        self.path = path
        self.config = f'sqlite_path = "{path}"'

    def back_up(self, path):
        with closing(sqlite3.connect(self.path)) as source, closing(sqlite3.connect(path)) as copy:
            source.backup(copy)

    def erase(self):
        for suffix in ("", "-wal", "-shm"):
            self.path.with_name(self.path.name + suffix).unlink(missing_ok=True)

    def restore(self, path):
        self.erase()
        shutil.copy(path, self.path)

    def run_statement(self, statement):
        with closing(sqlite3.connect(self.path)) as database, database:
            database.execute(statement)


class PostgresqlStore:
    def __init__(self, server, name):
        self.server = server
        self.url = server.url.replace("dbname=postgres", f"dbname={name}")
        self.config = f'postgresql_url = "{self.url}"'

    def back_up(self, path):
        subprocess.run(["pg_dump", "--format=custom", f"--file={path}", self.url], check=True)

    def erase(self):
        self.run_statement("DROP SCHEMA public CASCADE; CREATE SCHEMA public")

    def restore(self, path):
        subprocess.run(["pg_restore", "--clean", "--if-exists", f"--dbname={self.url}", path], check=True)

    def run_statement(self, statement):
        subprocess.run(["psql", "-Xq", "-vON_ERROR_STOP=1", self.url, "-c", statement], check=True)


class LogCluster(ExitStack):
    """Region i has site-i and relay-i. Coordinator `main` is in region 0, and `spare` in the last region.

    Commands go to the coordinator that was started last.
    """

    def __init__(self, directory, region_count, store_kind="sqlite", **limits):
        super().__init__()
        self.limits = limits
        self.directory = directory
        self.sites = [f"site-{index}" for index in range(region_count)]
        self.relays = [f"relay-{index}" for index in range(region_count)]
        self.processes = {}
        self.shares_job_store = False
        if store_kind == "sqlite":
            self.stores = {name: SqliteStore(directory / f"{name}.sqlite") for name in ("main", "spare")}
        else:
            server = self.enter_context(PostgresqlServer())
            self.stores = {name: PostgresqlStore(server, name) for name in ("main", "spare")}
            for name in self.stores:
                server.run_statement(f"CREATE DATABASE {name}")
        self.callback(lambda: self.kill_nodes(*self.processes))
        # Relays accept both coordinators, and never open the job store.
        self.relay_config_path = self.write_config("relay", 'postgresql_url = "dbname=unused"', ["main", "spare"])
        run_command("init", config=self.relay_config_path)
        self.config_path = self.write_config("cluster", self.stores["main"].config, ["main"])

    def get_address(self, name):
        # Each test process has its own loopback address, so fixed ports do not collide.
        host = ".".join(map(str, [127, *(os.getpid() + 2**23).to_bytes(3)]))
        return f"{host}:{7500 + ['main', 'spare', *self.sites, *self.relays].index(name)}"

    def get_disk(self, name):
        return self.directory / "disks" / name

    def write_config(self, name, job_store, coordinators):
        def format_node(node, key):
            return f'{{ name = "{node}", address = "{self.get_address(node)}", thread_count = 2, {key} }}'

        regions = {"main": 0, "spare": len(self.sites) - 1}
        nodes = [format_node(node, f'region = "region-{regions[node]}"') for node in coordinators]
        text = f"coordinators = [{', '.join(nodes)}]\njob_store = {{ {job_store} }}\n"
        text += "".join(f"limits.{key} = {value}\n" for key, value in self.limits.items())
        for index, (relay, site) in enumerate(zip(self.relays, self.sites, strict=True)):
            text += f'[[regions]]\nname = "region-{index}"\n'
            for key, node in (("relays", relay), ("sites", site)):
                text += f"{key} = [{format_node(node, f'directory = {json.dumps(str(self.get_disk(node)))}')}]\n"
        path = self.directory / f"{name}.toml"
        path.write_text(text)
        return path

    def start_nodes(self, *names):
        """Starts all but `spare` by default."""
        for name in names or [*self.relays, *self.sites, "main"]:
            role = "coordinator" if name in self.stores else name.split("-")[0]
            if role == "coordinator":
                self.write_config(
                    "cluster", self.stores[name].config, list(self.stores) if self.shares_job_store else [name]
                )
            config_path = self.relay_config_path if role == "relay" else self.config_path
            log_path = self.directory / f"{name}.log"
            with log_path.open("w") as log:
                command = [BINARY_DIRECTORY / "coresetd", role, "--config", config_path, "--name", name]
                self.processes[name] = subprocess.Popen(command, stderr=log)
            wait_until(lambda name=name, log_path=log_path: self.is_listening(name, log_path.read_text()))

    def is_listening(self, name, log):
        assert self.processes[name].poll() is None, log
        return "listening on" in log

    def kill_nodes(self, *names):
        for name in names:
            process = self.processes.pop(name)
            process.kill()
            process.wait()

    def replace_disk(self, name, source=None):
        """Restarts a relay on an empty disk, or on a copy of `source`."""
        self.kill_nodes(name)
        shutil.rmtree(self.get_disk(name))
        if source:
            shutil.copytree(source, self.get_disk(name))
        self.start_nodes(name)

    def run_command(self, *arguments, **options):
        return run_command(*arguments, config=self.config_path, **options)

    def get_log_status(self):
        return json.loads(self.run_command("nodes", json=True))["catalog_log"]

    def get_member_states(self):
        return {member["relay"]: member["state"] for member in self.get_log_status()["members"]}

    def wait_for_members(self):
        wait_until(lambda: set(self.get_member_states().values()) == {"current"})

    def ingest_rows(self, site, partition, row_count=300, **options):
        path = self.directory / "rows.npy"
        random = np.random.default_rng(list(f"{site} {partition}".encode()))
        np.save(path, random.normal(size=(row_count, 3)).astype(np.float32))
        self.run_command("ingest", path, site=site, partition=partition, **options)

    def list_partitions(self):
        """Returns the pairs of site and name."""
        datasets = json.loads(self.run_command("partitions", json=True))["datasets"]
        return {(s["site"], p["name"]) for dataset in datasets for s in dataset["sites"] for p in s["partitions"]}

    def create_client(self):
        return coreset.Client.from_config(self.config_path)

    def run_job(self, **options):
        client = self.create_client()
        job = client.submit_job(2, allow_empty_sites=True, site_timeout_seconds=60, **options)
        return client.fetch_report(client.wait_for_job(job["job_id"])["job_id"])

    def send_request(self, coordinator, path, has_token=True):
        """Returns the status and the body of a GET request."""
        credentials = self.directory / "credentials"
        headers = {"Authorization": f"Bearer {(credentials / 'api_token').read_text().strip()}"} if has_token else {}
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            with opener.open(
                urllib.request.Request(f"https://{self.get_address(coordinator)}{path}", headers=headers)
            ) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def get_log_error(self, coordinator):
        return json.loads(self.send_request(coordinator, "/v1/health")[1])["catalog_log_error"] or ""

    def wait_for_log_error(self, coordinator, text):
        wait_until(lambda: text in self.get_log_error(coordinator))

    def wait_for_recovery(self, coordinator):
        """Returns whether it leads, or else stands by."""
        wait_until(lambda: self.is_ready(coordinator) or "stands by" in self.get_log_error(coordinator))
        return self.is_ready(coordinator)

    def is_ready(self, coordinator):
        return self.send_request(coordinator, "/v1/ready")[0] == 200
