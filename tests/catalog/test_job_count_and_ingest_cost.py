"""An ingest's exchange with the coordinator does not grow with the number of stored jobs."""

import select
import socket
import socketserver
import threading

from deployment import Deployment
from fleet import make_rows

import coreset

JOB_COUNT = 200


class CountingHandler(socketserver.BaseRequestHandler):
    """Forwards a connection to the server's `target_address`, and records the size of each chunk of the replies."""

    def handle(self):
        with socket.create_connection(self.server.target_address) as target:
            while True:
                source = select.select([self.request, target], [], [])[0][0]
                if not (chunk := source.recv(65536)):
                    return
                if source is target:
                    self.server.reply_sizes.append(len(chunk))
                (self.request if source is target else target).sendall(chunk)


def measure_ingest_bytes(deployment, partition):
    address = deployment.get_address("main")
    host, port = address.split(":")
    with socketserver.ThreadingTCPServer((host, 0), CountingHandler) as proxy:
        proxy.daemon_threads, proxy.target_address, proxy.reply_sizes = True, (host, int(port)), []
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        config_path = deployment.get_host_directory("a") / "proxied.toml"
        config_path.write_text(deployment.config_path.read_text().replace(address, f"{host}:{proxy.server_address[1]}"))
        coreset.ingest_rows(make_rows(10, int(partition)), site="a", partition=partition, config_path=config_path)
        proxy.shutdown()
        return sum(proxy.reply_sizes)


def test_ingest_receives_as_many_bytes_after_many_jobs(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(make_rows(200))
        client = deployment.create_client()
        job_id = client.wait_for_job(client.submit_job(2)["job_id"])["job_id"]
        initial_bytes = measure_ingest_bytes(deployment, "1")
        for seed in range(JOB_COUNT):
            client.wait_for_job(client.recluster_job(job_id, 1, seed=seed)["job_id"])
        assert 0 < measure_ingest_bytes(deployment, "2") < initial_bytes + 2 * JOB_COUNT
