"""Commands across the upgrade. Commit f3085ca wrote `upgrade-3`, in which N stands for make_table(N):

replicas     at both holders 9=10, 10=20, 11=30; job "range" from 11 to 9; 9=12; jobs "replicas", "assign", "deleted"
replaced     an append of 10; 1=20 with --replace; 2=30
keyed        at both holders an append of 10; at the replica an append of 20 with --key old, and its drop
retired      10 at the site and 20 at the remote site; the job "retired"; the remote site's retirement
returned     1=10; the job "returned"; 1=11; 1=10 with a key
accepted     1=10; 2=200 with --key old; the loss of its row file, and site-accept
interrupted  1=10; 1=20 with --key night, which only the manifest has, unacknowledged
lost         1=10; 2=20, acknowledged, which only the manifest has
purged       at both holders 1=10, 2=20; jobs "purged", "assign-purged"; a purge of 2 that the replica has not applied
"""

import json
import shutil
import sqlite3
import subprocess
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psutil
import pytest
from fixture_values import CLUSTER_OPTIONS, read_labels
from interface_support import set_node_state
from upgrade_commands import (
    REPLICA,
    SITE,
    count_job_rows,
    ingest_table,
    list_files_with_rows,
    list_row_counts,
    submit_job,
)

import coreset
from coreset.program import start_program, stop_program
from harness.product import run_command
from history.postgresql import PostgresqlServer
from polling import wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "upgrade-3"


@pytest.fixture
def directory(tmp_path):
    return shutil.copytree(FIXTURE_DIRECTORY / "cluster", tmp_path / "cluster")


@pytest.fixture
def cluster(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        yield cluster


def find_job(client, key):
    return next(job["job_id"] for job in client.list_jobs() if job["idempotency_key"] == key)


def check_upgraded_cluster(client, directory):
    wait_until(lambda: not list(directory.rglob("manifest-0*")))
    for dataset, listing in json.loads((FIXTURE_DIRECTORY / "partitions.json").read_text()).items():
        sites = client.list_partitions(dataset)
        for site in sites:
            site["partitions"].sort(key=lambda partition: partition["name"])
            for partition in site["partitions"]:
                assert partition.pop("missing_copy_count") == 0
        assert sites == listing["datasets"][0]["sites"]
    for key, row_count in {"range": 40, "replicas": 62, "returned": 10}.items():
        assert count_job_rows(client, client.assign_labels(find_job(client, key))) == row_count
    assert count_job_rows(client, submit_job(client, "purged")) == 10
    for key, cause in {"purged": "purged", "retired": "retired"}.items():
        with pytest.raises(coreset.CoresetError, match=f"(was|is) {cause}"):
            count_job_rows(client, client.assign_labels(find_job(client, key)))
    assert "deleted" not in [job["idempotency_key"] for job in client.list_jobs() if not job.get("is_deleted")]


def test_store_opens_whole_and_copies_no_row(directory):
    inodes = {path.stat().st_ino for path in directory.rglob("*.rows")}
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        check_upgraded_cluster(cluster.client, directory)
    assert {path.stat().st_ino for path in directory.rglob("*.rows")} < inodes


def test_replica_erases_the_rows_and_labels_of_an_earlier_purge(directory):
    (replica_directory,) = directory.glob("nodes/*/store/replica-*")
    assert len(list_files_with_rows(replica_directory, 20)) == 2  # The other is that of the dataset "replicas".
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        wait_until(lambda: len(list_files_with_rows(replica_directory, 20)) == 1)
        with pytest.raises(coreset.ConflictError, match="--if-version"):
            ingest_table(cluster, "purged", 20, partition="2", key="new")
        assert len(read_labels(cluster, find_job(cluster.client, "assign"), SITE, directory)["label"]) == 62


@pytest.mark.parametrize(
    ("dataset", "row_count", "options", "expected"),
    [
        ("replicas", 10, {"partition": "9"}, {"9": 12, "10": 20, "11": 30}),
        ("replaced", 10, {}, {"1": 20, "2": 30}),
        ("replaced", 20, {"partition": "1", "replace": True}, {"1": 20, "2": 30}),
        ("keyed", 20, {"key": "old"}, {"+00000001": 10}),
        ("accepted", 200, {"partition": "2", "key": "old"}, {"1": 10}),
    ],
)
@pytest.mark.parametrize("holder", [SITE, REPLICA])
def test_late_retry_undoes_no_earlier_command(cluster, dataset, row_count, options, expected, holder):
    with pytest.raises(coreset.ConflictError, match="new --key"):
        ingest_table(cluster, dataset, row_count, holder, **options)
    assert list_row_counts(cluster.client, dataset) == expected


def test_retry_and_copy_of_current_rows_add_none(cluster):
    for holder in (SITE, REPLICA):
        ingest_table(cluster, "keyed", 10, holder)
        ingest_table(cluster, "returned", 10, holder, partition="1", key="again")
    set_node_state(cluster, SITE, "cut")
    for dataset in ("keyed", "returned"):
        assert count_job_rows(cluster.client, submit_job(cluster.client, dataset)) == 10


@pytest.mark.parametrize("options", [{}, {"key": "copy"}])
def test_copy_of_float64_rows_removes_no_holder(cluster, options):
    def run_job():
        job_id = cluster.client.wait_for_job(submit_job(cluster.client, "replaced")["job_id"])["job_id"]
        return cluster.client.fetch_centers(job_id).tolist()

    expected_centers = run_job()
    for _ in range(2):
        ingest_table(cluster, "replaced", 30, REPLICA, partition="2", **options)
        assert run_job() == expected_centers
    ingest_table(cluster, "replaced", 20, REPLICA, partition="1")
    set_node_state(cluster, SITE, "cut")
    assert run_job() == expected_centers


def test_interrupted_ingest_has_no_effect_and_can_be_repeated_with_its_key(cluster):
    assert count_job_rows(cluster.client, submit_job(cluster.client, "interrupted")) == 10
    ingest_table(cluster, "interrupted", 20, partition="1", key="night")
    assert list_row_counts(cluster.client, "interrupted") == {"1": 20}


def test_acknowledged_rows_that_the_catalog_lacks_block_jobs_until_they_are_adopted(cluster):
    with pytest.raises(coreset.CoresetError, match="site-accept"):
        count_job_rows(cluster.client, submit_job(cluster.client, "lost", site_timeout_seconds=5))
    run_command("site-accept", config=cluster.config_path, site=SITE, dataset="lost", adopt="all")
    assert count_job_rows(cluster.client, submit_job(cluster.client, "lost")) == 30


def test_backups_from_before_the_upgrade_return_no_purged_rows(directory):
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        options = {"site": SITE, "dataset": "replicas", "config_path": cluster.config_path}
        report = coreset.drop_partitions("9", purge=True, **options)
        assert set(report["affected_job_ids"]) >= {find_job(cluster.client, key) for key in ("range", "assign")}
    for path in directory.glob("jobs.sqlite*"):
        path.unlink()
    for path in directory.glob("nodes/*site*/store"):
        shutil.rmtree(path)
    shutil.copytree(FIXTURE_DIRECTORY / "cluster", directory, dirs_exist_ok=True)
    assert list_files_with_rows(directory, 12)
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        assert count_job_rows(cluster.client, submit_job(cluster.client, "replicas")) == 50
        wait_until(lambda: not list_files_with_rows(directory, 12))


@contextmanager
def start_cluster(directory, *flags):
    """Unlike LocalCluster, it does not wait for the nodes."""
    arguments = ["cluster", "up", f"--directory={directory}", "--sites=3", "--regions=2", "--threads=2", "--json"]
    process = start_program([*arguments, *flags], subprocess.PIPE, subprocess.DEVNULL)
    try:
        yield process
    finally:
        stop_program(process)


def has_log_text(directory, text):
    return any(text in path.read_text() for path in directory.glob("nodes/*/log.jsonl"))


def test_kills_during_each_step_lose_nothing(directory):
    steps = [
        lambda: (directory / "jobs.sqlite-wal").exists(),
        lambda: has_log_text(directory, "importing the earlier catalog"),
        lambda: any(directory.rglob("*.header")),
        lambda: any(directory.rglob("view")),
        lambda: len(list(directory.rglob("view"))) >= 6,
    ]
    for has_reached_step in steps:
        with start_cluster(directory) as process:
            while not has_reached_step():
                assert process.poll() is None
            supervisor = psutil.Process(process.pid)
            processes = [supervisor, *supervisor.children(recursive=True)]
            for node in processes:
                with suppress(psutil.NoSuchProcess):
                    node.kill()
        wait_until(lambda processes=processes: not any(map(is_running, processes)))
    with coreset.LocalCluster(directory, **CLUSTER_OPTIONS) as cluster:
        check_upgraded_cluster(cluster.client, directory)


def is_running(process):
    with suppress(psutil.NoSuchProcess):
        return process.status() != psutil.STATUS_ZOMBIE
    return False


def format_literal(value):
    if isinstance(value, bytes):
        return f"'\\x{value.hex()}'"
    return "NULL" if value is None else "'" + str(value).replace("'", "''") + "'"


def copy_to_postgresql(sqlite_path, server):
    """Both back ends have the same tables, except that PostgreSQL has one table of chunks for each job."""
    statements = []
    with closing(sqlite3.connect(sqlite_path)) as database:
        for name, definition in database.execute("SELECT name, sql FROM sqlite_master WHERE type = 'table'").fetchall():
            statements.append(definition)
            for row in database.execute(f"SELECT * FROM {name}"):
                statements.append(f"INSERT INTO {name} VALUES ({', '.join(map(format_literal, row))})")
            if name == "chunks":
                for (job_id,) in database.execute("SELECT DISTINCT job_id FROM chunks"):
                    rows = f"SELECT * FROM chunks WHERE job_id = '{job_id}'"
                    statements.append(f"CREATE TABLE coreset_chunks_{job_id.encode().hex()} AS {rows}")
                statements.append("DROP TABLE chunks")
    statements.append("UPDATE lease SET expiry_unix_ms = 0")
    command = ["psql", "-Xq", "--set=ON_ERROR_STOP=1", "--single-transaction", "--file=-", server.url]
    subprocess.run(command, input=";\n".join(statements), text=True, check=True)
    sqlite_path.unlink()


@pytest.mark.parametrize("name", ["fixture-1", "fixture-3", "upgrade-3"])
def test_postgresql_store_opens_whole(directory, name):
    shutil.rmtree(directory)
    shutil.copytree(Path(__file__).parent / name / "cluster", directory)
    with PostgresqlServer() as server:
        copy_to_postgresql(directory / "jobs.sqlite", server)
        with start_cluster(directory, f"--postgresql-url={server.url}") as process:
            client = coreset.Client.from_config(json.loads(process.stdout.readline())["config"])
            if name == "upgrade-3":
                check_upgraded_cluster(client, directory)
            else:
                assert count_job_rows(client, client.assign_labels(find_job(client, "exact-strings"))) == 12
        assert server.run_statement("SELECT to_regclass('catalog_sites'), to_regclass('site_versions')") == "|"
