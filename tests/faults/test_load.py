"""Overload and misconfigured clients get a clean refusal, and the cluster keeps working."""

import http.client
import os
import shutil
import signal
import socket
import sqlite3
import ssl
import subprocess
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from harness.product import build_command
from history.api import ARRAY_NAMES, FINAL_STATES, ApiClient, wait_until
from history.ingest_client import try_ingest
from history.local_cluster import LocalCluster
from history.programs import run_command, try_command
from history.workload import Batch, Workload

SITES = ["east/a", "west/b"]
WORKLOAD = Workload(seed=0, sites=SITES, datasets=["large"])
SITE_ROW_COUNT = 20_000
LIMITS = {"max_concurrent_jobs": 2, "max_queued_jobs": 3}


class Service:
    def __init__(self, cluster):
        self.cluster = cluster
        self.api = ApiClient(cluster.config_path)
        self.address = self.api.addresses["coordinator-0"]

    def ingest_batch(self, site, index=0, row_count=SITE_ROW_COUNT):
        return try_ingest(WORKLOAD, self.cluster.config_path, Batch("large", site, index, row_count))

    def try_submit(self, **parameters):
        return self.api.call("POST", "/v1/jobs", {"k": 5, "epsilon": 0.1} | parameters)

    def submit_job(self, **parameters):
        return self.try_submit(**parameters).parse_json()["job_id"]

    def list_jobs(self):
        return self.api.call("GET", "/v1/jobs").parse_json()["jobs"]

    def wait_for_job(self, job_id, is_expected=lambda job: job["state"] in FINAL_STATES):
        def poll_job():
            job = self.api.call("GET", f"/v1/jobs/{job_id}").parse_json()
            return job if is_expected(job) else None

        return wait_until(poll_job, f"job_id={job_id}")

    def run_job(self, **parameters):
        job = self.wait_for_job(self.submit_job(**parameters))
        assert job["state"] == "done", job["error"]
        return job

    def open_connection(self):
        host, port = self.address.split(":")
        return self.api.tls_context.wrap_socket(socket.create_connection((host, int(port)), 120), server_hostname=host)

    def count_pins(self, site):
        output = run_command("site-versions", "--config", self.cluster.config_path, "--site", site, "--json")
        return sum(version["pin_count"] for version in output["versions"])


def load_service(cluster):
    service = Service(cluster)
    for site in SITES:
        assert service.ingest_batch(site)["exit_status"] == 0
    return service


@pytest.fixture
def service(tmp_path):
    with LocalCluster(tmp_path / "cluster", SITES, ["--threads", 2, "--link-rtt-ms", 20], LIMITS) as cluster:
        yield load_service(cluster)


def test_full_queue_refuses_submit_and_concurrent_jobs_match_a_single_job(service):
    expected_digest = service.run_job()["result"]["digest"]
    service.cluster.set_link_state("region", "west", "stalled")
    responses = [service.try_submit(idempotency_key=str(index)) for index in range(8)]
    accepted_count = sum(response.status == 200 for response in responses)
    assert LIMITS["max_queued_jobs"] <= accepted_count <= sum(LIMITS.values())
    assert {response.status for response in responses[accepted_count:]} == {429}
    assert "max_queued_jobs" in responses[-1].parse_json()["error"]["message"]
    assert service.submit_job(idempotency_key="0") == responses[0].parse_json()["job_id"]
    service.cluster.set_link_state("region", "west", "up")

    def poll_jobs():
        jobs = service.list_jobs()
        assert sum(job["state"] == "running" for job in jobs) <= LIMITS["max_concurrent_jobs"]
        return jobs if all(job["state"] in FINAL_STATES for job in jobs) else None

    jobs = wait_until(poll_jobs, "all jobs")
    assert [job["result"]["digest"] for job in jobs] == [expected_digest] * (1 + accepted_count)
    assert service.run_job(idempotency_key="7")["result"]["digest"] == expected_digest


def test_cancel_releases_pins_on_a_site_that_was_paused_and_a_coordinator_that_restarted(service):
    service.cluster.send_signal("west/b", signal.SIGSTOP)
    job_id = service.submit_job()
    wait_until(lambda: service.count_pins("east/a") == 1, "the pin at east/a")
    assert service.api.call("POST", f"/v1/jobs/{job_id}/cancel").parse_json()["state"] == "cancelled"
    service.cluster.restart_node("coordinator-0")
    service.cluster.send_signal("west/b", signal.SIGCONT)
    assert service.wait_for_job(job_id, lambda job: job["is_released"])["state"] == "cancelled"
    assert [service.count_pins(site) for site in SITES] == [0, 0]


def test_cancelled_running_jobs_free_their_slots_and_memory(tmp_path):
    # At 50 kbit/s the coreset takes far longer to cross the link than the test takes to cancel its job.
    with LocalCluster(tmp_path / "cluster", SITES, ["--threads", 2, "--link-mbit", 0.05], LIMITS) as cluster:
        service = load_service(cluster)
        for _ in range(LIMITS["max_concurrent_jobs"] + 1):
            job_id = service.submit_job(epsilon=0.02)
            service.wait_for_job(job_id, lambda job: job["state"] == "running")
            assert service.api.call("POST", f"/v1/jobs/{job_id}/cancel").status == 200
            service.wait_for_job(job_id, lambda job: job["is_released"])
        assert [service.count_pins(site) for site in SITES] == [0, 0]
        service.run_job(excluded_sites=["west/b"])


def test_slow_clients_do_not_block_jobs(service):
    job_id = service.run_job(epsilon=0.01)["job_id"]
    authorization = f"Host: coordinator\r\nAuthorization: Bearer {service.api.token}\r\n"
    requests = [
        "",
        "GET /v1/jo",
        f"POST /v1/jobs HTTP/1.1\r\n{authorization}Content-Length: 100\r\n\r\n{{",
        f"GET /v1/jobs/{job_id}/coreset_points.npy HTTP/1.1\r\n{authorization}\r\n",  # The response is never read.
    ]
    with ExitStack() as stack:
        for request in requests * 10:
            stack.enter_context(service.open_connection()).sendall(request.encode())
        job_id = service.run_job()["job_id"]
        assert {service.api.call("GET", f"/v1/jobs/{job_id}/{name}").status for name in ARRAY_NAMES} == {200}
    assert len(service.list_jobs()) == 2


@pytest.mark.parametrize("body", ["{", "[]", '{"k": "five"}', '{"k": 5, "dataset": "' + "x" * 2**20 + '"}'], ids=len)
def test_malformed_or_oversized_request_is_refused(service, body):
    connection = http.client.HTTPSConnection(service.address, context=service.api.tls_context)
    connection.request("POST", "/v1/jobs", body, {"Authorization": f"Bearer {service.api.token}"})
    assert 400 <= connection.getresponse().status < 500
    connection.close()
    assert service.list_jobs() == []


def test_credentials_of_another_cluster_are_refused(service, tmp_path):
    cluster = service.cluster
    other_config_path = Path(shutil.copy(cluster.config_path, tmp_path))
    run_command("init", "--config", other_config_path)
    other_api = ApiClient(other_config_path)
    with pytest.raises(ssl.SSLCertVerificationError):
        http.client.HTTPSConnection(service.address, context=other_api.tls_context).connect()
    other_api.tls_context = service.api.tls_context
    assert other_api.call("POST", "/v1/jobs", {"k": 5}).status == 401
    shutil.copy(cluster.directory / "credentials/ca.crt", tmp_path / "credentials")
    assert try_command("list", "--config", other_config_path)["exit_status"] == 10
    assert service.list_jobs() == []


def test_site_with_another_sites_certificate_blocks_the_job_by_name(service):
    certificates = {path.name[:4]: path for path in service.cluster.directory.glob("credentials/nodes/*_*.pem")}
    original = certificates["west"].read_bytes()
    certificates["west"].write_bytes(certificates["east"].read_bytes())
    service.cluster.send_signal("west/b", signal.SIGKILL)
    job = service.wait_for_job(service.submit_job(site_timeout_seconds=1))
    assert job["state"] == "refused"
    assert "west/b" in job["error"]["message"]
    certificates["west"].write_bytes(original)
    assert service.run_job()["result"]["point_count"] == 2 * SITE_ROW_COUNT


@pytest.fixture
def small_disk(tmp_path):
    directory = tmp_path / "disk"
    directory.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "none", directory], capture_output=True).returncode:
        pytest.skip("mounting a small tmpfs needs CAP_SYS_ADMIN")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


def test_full_disk_refuses_ingest_and_submit_and_loses_nothing(small_disk):
    with LocalCluster(small_disk / "cluster", SITES, ["--threads", 2]) as cluster:
        service = load_service(cluster)
        job = service.wait_for_job(service.run_job()["job_id"], lambda job: job["is_released"])
        usage = os.statvfs(small_disk)
        (small_disk / "filler").write_bytes(bytes(usage.f_bavail * usage.f_frsize))
        assert service.ingest_batch("east/a", index=1)["exit_status"] == 4
        # SQLite reuses allocated pages, so the first jobs may still be accepted.
        while (response := service.try_submit(site_timeout_seconds=1)).status == 200:
            service.wait_for_job(
                response.parse_json()["job_id"], lambda job: job["state"] in FINAL_STATES or job["blocking_nodes"]
            )
            assert len(service.list_jobs()) < 50
        assert response.parse_json()["error"]["code"] == "resource_exhausted"
        assert service.api.call("GET", f"/v1/jobs/{job['job_id']}/centers.npy").status == 200
        (small_disk / "filler").unlink()
        wait_until(lambda: all(job["state"] in FINAL_STATES for job in service.list_jobs()), "all jobs")
        assert service.run_job()["result"]["digest"] == job["result"]["digest"]
        assert service.ingest_batch("east/a", index=1)["output"]["row_count"] == 2 * SITE_ROW_COUNT


def test_full_disk_is_reported_and_deleting_a_job_frees_its_space(small_disk):
    def fill_disk():
        with (small_disk / "filler").open("ab") as filler:
            filler.write(bytes(shutil.disk_usage(small_disk).free))

    def get_response(path):
        return service.api.send_request("coordinator-0", "GET", path, None, timeout_seconds=120)

    with LocalCluster(small_disk / "cluster", SITES, ["--threads", 2]) as cluster:
        service = load_service(cluster)
        job_ids = [service.run_job(seed=seed)["job_id"] for seed in range(3)]
        wait_until(lambda: all(job["is_released"] for job in service.list_jobs()), "the releases")
        fill_disk()
        wait_until(lambda: get_response("/v1/ready").status == 503, "the failure of the readiness check")
        assert b"coreset_job_store_up 0" in get_response("/metrics").body
        cluster.restart_node("coordinator-0")
        for job_id in job_ids[:2]:
            assert service.api.call("DELETE", f"/v1/jobs/{job_id}").status == 200
        with closing(sqlite3.connect(f"file:{cluster.directory}/jobs.sqlite?mode=ro", uri=True)) as store:
            wait_until(
                lambda: store.execute("SELECT DISTINCT job_id FROM chunks").fetchall() == [(job_ids[2],)], "the erasure"
            )
        (small_disk / "filler").unlink()
        wait_until(lambda: get_response("/v1/ready").status == 200, "readiness")
        assert service.api.call("GET", f"/v1/jobs/{job_ids[2]}/coreset_points.npy").status == 200


def test_ingests_of_a_site_hold_at_most_one_connection_while_they_read_rows(service, tmp_path):
    """The coordinator has room for one idle connection of each site, however many of its commands are running."""
    subprocess.run(
        build_command("generate", on_read=True, sites=1, rows=10**9, output_directory=tmp_path / "input"), check=True
    )
    (rows_path,) = (tmp_path / "input").rglob("rows.synthetic")
    targets = []
    with ExitStack() as stack:
        for dataset in ("first", "second", "third"):
            index_paths = set(tmp_path.rglob("*.index"))
            command = build_command(
                "ingest", rows_path, config=service.cluster.config_path, site=SITES[0], dataset=dataset
            )
            ingest = stack.enter_context(subprocess.Popen(command))
            stack.callback(ingest.kill)
            wait_until(lambda paths=index_paths: set(tmp_path.rglob("*.index")) - paths, "the first segment")
            ingest.send_signal(signal.SIGSTOP)
            os.waitpid(ingest.pid, os.WUNTRACED)
            targets += [os.readlink(path) for path in Path(f"/proc/{ingest.pid}/fd").iterdir() if int(path.name) > 2]
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        established_sockets = {f"socket:[{fields[9]}]" for fields in sockets if fields[3] == "01"}
    assert targets
    assert len(established_sockets.intersection(targets)) <= 1
