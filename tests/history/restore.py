"""Restores a backup of the job store that was taken under load, by the procedure of docs/job-store.md."""

import shutil
import sqlite3
import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from history.api import ApiClient, wait_until
from history.ingest_client import try_ingest
from history.job_client import SHORT_SITE_TIMEOUT_SECONDS
from history.local_cluster import LocalCluster
from history.model import Model
from history.night_client import NightClient
from history.operations import HistoryWriter, Json, Violation
from history.partitions import fetch_catalog, select_partitions
from history.postgresql import PostgresqlServer
from history.programs import run_command
from history.workload import DATASETS, Batch, Workload


class JobStoreBackup:
    def __init__(self, cluster: LocalCluster, database: PostgresqlServer | None) -> None:
        self._database = database
        self._sqlite_path = cluster.directory / "jobs.sqlite"
        self._path = cluster.directory.with_name("job-store.backup")

    def create_file(self) -> None:
        if self._database:
            command = ["pg_dump", "--format=custom", f"--file={self._path}", self._database.url]
            # It fails while the database is down, or if a job's table is dropped meanwhile.
            wait_until(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0, "pg_dump")
            return
        with closing(sqlite3.connect(self._sqlite_path)) as store, closing(sqlite3.connect(self._path)) as backup:
            store.backup(backup)

    def restore_store(self) -> None:
        """No coordinator may run."""
        if self._database:
            options = ["--clean", "--if-exists", f"--dbname={self._database.url}"]
            subprocess.run(["pg_restore", *options, self._path], check=True)
            return
        for suffix in ("-wal", "-shm"):
            Path(f"{self._sqlite_path}{suffix}").unlink(missing_ok=True)
        shutil.copyfile(self._path, self._sqlite_path)


def record_restore(workload: Workload, cluster: LocalCluster, backup: JobStoreBackup, history: HistoryWriter) -> None:
    """Runs one job before the restore, before its confirmation and after it. Run it last, since it removes jobs."""
    dataset, api = workload.datasets[-1], ApiClient(cluster.config_path)
    parameters = {"dataset": dataset, "k": DATASETS[dataset].k, "epsilon": 0.1, "seed": 0, "allow_empty_sites": True}
    repeated_batches: list[Batch] = []
    if workload.has_nights:
        parameters |= NightClient(workload, api, "restore", history).select_window()
        catalog = fetch_catalog(workload, api)
        repeated_batches += select_partitions(
            (item for site in workload.replicas for item in catalog[site]), parameters
        )

    def run_job(timeout_seconds: int) -> Json:
        request = parameters | {"site_timeout_seconds": timeout_seconds}
        status = ApiClient(cluster.config_path).run_job("/v1/jobs", request)
        return {"digest": status["result"] and status["result"]["digest"], "error": status["error"]}

    with history.record_operation("restore") as result:
        result["original"] = run_job(workload.site_timeout_seconds)
        cluster.stop()
        backup.restore_store()
        cluster.start()
        result["unconfirmed"] = run_job(SHORT_SITE_TIMEOUT_SECONDS)
        for site in workload.sites:
            for holder in workload.list_holders(site):
                options = ["--site", holder, *([] if holder == site else ["--replica-of", site])]
                run_command("site-accept", "--config", cluster.config_path, "--dataset", dataset, *options)
        result["ingests"] = [
            try_ingest(workload, cluster.config_path, batch, "--dataset", dataset, "--partition", batch.partition)
            for batch in repeated_batches
        ]
        run_command("confirm-restore", "--config", cluster.config_path)
        result["confirmed"] = run_job(workload.site_timeout_seconds)


def check_restores(model: Model) -> Iterator[Violation]:
    for restore in model.get_operations("restore"):
        original, unconfirmed, confirmed = (restore.result[key] for key in ("original", "unconfirmed", "confirmed"))
        if unconfirmed["digest"] or "was restored" not in unconfirmed["error"]["message"]:
            yield Violation("restore_detected", f"the job before confirm-restore ended with {unconfirmed}")
        if not original["digest"] or confirmed != original:
            yield Violation("restore_recovers", f"the job after confirm-restore has {confirmed}, expected {original}")
        for ingest in restore.result["ingests"]:
            if ingest["exit_status"] != 0:
                yield Violation("restore_recovers", f"a repeated ingest ended with {ingest}")
