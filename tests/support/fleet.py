"""A local cluster that a test can stop, back up, restore and reconfigure."""

import json
import shutil
import sqlite3
import tomllib
from contextlib import ExitStack, closing, contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import coreset
from harness.product import run_command


def make_rows(row_count, seed=0):
    return np.random.default_rng([row_count, seed]).normal(size=(row_count, 3)).astype(np.float32)


def write_table(path, **columns):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table(columns), path)
    return path


class Fleet(ExitStack):
    """Sites A and B share a region, and C is in another."""

    A, B, C = SITES = ("east/a", "east/b", "west/c")
    FAILURE_DOMAIN_COUNT = None

    def __init__(self, directory):
        super().__init__()
        self.directory = directory / "cluster"
        self.config_path = self.directory / "cluster.toml"
        self.input_root, self.output_root = directory / "data", directory / "labels"
        # The configured sites after stop_nodes, by default.
        self.sites = self.SITES
        self.start_nodes(self.sites)

    def start_nodes(self, sites):
        layout = self.directory.parent / "layout"
        shutil.rmtree(layout, ignore_errors=True)
        for site in sites:
            (layout / site).mkdir(parents=True, exist_ok=True)
        if sites != self.SITES:
            self.config_path.unlink()
        roots = {"input_roots": [self.input_root], "output_roots": [self.output_root]}
        options = {"thread_count": 2, "failure_domain_count": self.FAILURE_DOMAIN_COUNT}
        cluster = coreset.LocalCluster(self.directory, layout_directory=layout, **options, **roots)
        self.client = self.enter_context(cluster).client

    @contextmanager
    def stop_nodes(self, next_sites=None):
        """Starts them again after the block, with `next_sites` in the configuration."""
        self.close()
        yield
        self.start_nodes(next_sites or self.sites)

    def get_disk(self, site):
        regions = tomllib.loads(self.config_path.read_text())["regions"]
        return next(self.directory / n["directory"] for region in regions for n in region["sites"] if n["name"] == site)

    def replace_disk(self, site, source=None):
        with self.stop_nodes():
            shutil.rmtree(self.get_disk(site), ignore_errors=True)
            if source:
                shutil.copytree(source, self.get_disk(site))

    def back_up_job_store(self, path):
        with closing(sqlite3.connect(self.directory / "jobs.sqlite")) as source, closing(sqlite3.connect(path)) as copy:
            source.backup(copy)

    def restore_job_store(self, path):
        with self.stop_nodes():
            for suffix in ("-wal", "-shm"):
                (self.directory / f"jobs.sqlite{suffix}").unlink(missing_ok=True)
            shutil.copy(path, self.directory / "jobs.sqlite")

    def count_blobs(self, job_id):
        with closing(sqlite3.connect(self.directory / "jobs.sqlite")) as database:
            return database.execute("SELECT COUNT(*) FROM blobs WHERE job_id = ?", (job_id,)).fetchone()[0]

    def set_node_state(self, node, state):
        run_command("cluster", "link", directory=self.directory, node=node, state=state)

    def run_command(self, *arguments, **options):
        return run_command(*arguments, config=self.config_path, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run_command(*arguments, json=True, **options))

    def ingest_rows(self, site, source, **options):
        return coreset.ingest_rows(source, site=site, config_path=self.config_path, **options)

    def ingest_everywhere(self, row_count, **options):
        for index, site in enumerate(self.SITES):
            self.ingest_rows(site, make_rows(row_count, index), **options)

    def write_day(self, day, rows, sites=SITES):
        """Gives each site 100 rows whose IDs are their indexes in `rows`. Returns the pattern of the directories."""
        for site in sites:
            indexes = range(400 * self.SITES.index(site) + 100 * (day - 1), len(rows))[:100]
            path = self.input_root / site / f"dt=2030-01-0{day}" / "part-0.parquet"
            write_table(path, shopper=indexes, embedding=rows[indexes].tolist())
        return f"{self.input_root}/{{site}}/dt=2030-01-0{day}"

    def list_partition_names(self):
        return [[partition["name"] for partition in site["partitions"]] for site in self.client.list_partitions()]

    def finish_operation(self, operation):
        return self.client.wait_for_operation(operation["operation_id"], timeout_seconds=120)

    def read_labels(self, job_id, site):
        path = self.directory.parent / "labels.parquet"
        coreset.export_labels(job_id, path, site=site, config_path=self.config_path)
        return pq.read_table(path).to_pydict()

    def finish_job(self, job):
        """Returns the report."""
        return self.client.fetch_report(self.client.wait_for_job(job["job_id"])["job_id"])

    def run_job(self, k=2, **options):
        return self.finish_job(self.client.submit_job(k, **({"site_timeout_seconds": 60} | options)))

    def expect_refusal(self, message, **options):
        with pytest.raises(coreset.CoresetError, match=message):
            self.run_job(site_timeout_seconds=1, **options)
