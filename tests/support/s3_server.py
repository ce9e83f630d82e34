"""A SeaweedFS S3 server on loopback, and a proxy in front of it that records requests and injects faults."""

import http.client
import json
import os
import secrets
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import unquote

import pyarrow.fs
import pyarrow.parquet as pq

ACCESS_KEY = "TESTACCESSKEY4711"
SECRET_KEY = "test-secret-key-0815"
BUCKET = "bucket"
REGION = "us-east-1"
SERVER_NAMES = ("s3", "master", "volume", "filer")


def make_aws_environment(endpoint):
    """With these variables, no AWS library looks for another endpoint, for credentials or for instance metadata."""
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ENDPOINT_URL_S3": endpoint,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_REGION": REGION,
        "AWS_DEFAULT_REGION": REGION,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "NO_PROXY": "127.0.0.1",
        "no_proxy": "127.0.0.1",
    }


def find_free_ports(count):
    """They are below the ephemeral range, where an outgoing connection could take one before the server does."""
    ports = set()
    while len(ports) < count:
        with suppress(OSError), socket.create_server(("127.0.0.1", 10_000 + secrets.randbelow(20_000))) as listener:
            ports.add(listener.getsockname()[1])
    return ports


class S3Server(ExitStack):
    """The first write after the start waits up to 20 s, while the master warms up."""

    def __init__(self):
        super().__init__()
        directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="coreset-s3-")))
        identity = {
            "name": "test",
            "credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List", "Tagging"],
        }
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [f"{server}.port{kind}" for server in SERVER_NAMES for kind in ("", ".grpc")]
        ports = dict(zip(names, find_free_ports(len(names)), strict=True))
        options = ports | {
            "dir": directory,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "master.telemetry": "false",
            "master.electionTimeout": "100ms",
            "master.heartbeatInterval": "50ms",
            "volume.minFreeSpace": "0",
            "filer.localSocket": directory / "filer.sock",
            "s3": "true",
            "s3.config": directory / "s3.json",
            "s3.localSocket": directory / "s3.sock",
            "s3.port.iceberg": 0,
        }
        self.port = ports["s3.port"]
        self.endpoint = f"http://127.0.0.1:{self.port}"
        log = self.enter_context((directory / "weed.log").open("w"))
        process = subprocess.Popen(
            ["weed", "-logtostderr", "server", *(f"-{name}={value}" for name, value in options.items())],
            cwd=directory,
            env={
                "PATH": os.environ["PATH"],
                "HOME": str(directory),
                "AWS_EC2_METADATA_DISABLED": "true",
                # By default a bucket takes 7 of the 8 volumes.
                "WEED_MASTER_VOLUME_GROWTH_COPY_1": "1",
            },
            stdout=log,
            stderr=log,
        )
        for server in SERVER_NAMES:  # It removes these only on a slow, orderly exit.
            self.callback(
                Path(f"/tmp/seaweedfs-{server}-grpc-{ports[f'{server}.port.grpc']}.sock").unlink, missing_ok=True
            )
        self.callback(process.wait)
        self.callback(process.kill)
        try:
            self.file_system = self._connect(process, Path(log.name))
        except BaseException:
            self.close()
            raise

    def _connect(self, process, log_path):
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=SECRET_KEY,
            region=REGION,
            endpoint_override=self.endpoint,
            request_timeout=60,
            allow_bucket_creation=True,
            allow_delayed_open=True,
        )
        deadline = time.monotonic() + 120
        while True:
            try:
                socket.create_connection(("127.0.0.1", self.port)).close()
                file_system.create_dir(BUCKET)
                with file_system.open_output_stream(f"{BUCKET}/probe") as stream:
                    stream.write(b"ready")
                return file_system
            except OSError as error:
                if process.poll() is not None or time.monotonic() > deadline:
                    error.add_note(log_path.read_text()[-2000:])
                    raise
                time.sleep(0.1)

    def write_bytes(self, uri, contents):
        with self.file_system.open_output_stream(uri.removeprefix("s3://"), compression=None) as stream:
            stream.write(contents)

    def read_bytes(self, uri):
        with self.file_system.open_input_file(uri.removeprefix("s3://")) as stream:
            return stream.read()

    def write_table(self, uri, table, **options):
        pq.write_table(table, uri.removeprefix("s3://"), filesystem=self.file_system, **options)

    def read_table(self, uri):
        return pq.ParquetFile(pyarrow.BufferReader(self.read_bytes(uri))).read()

    def list_objects(self, uri):
        selector = pyarrow.fs.FileSelector(uri.removeprefix("s3://"), recursive=True, allow_not_found=True)
        return sorted(f"s3://{entry.path}" for entry in self.file_system.get_file_info(selector) if entry.is_file)


@dataclass
class Request:
    method: str
    uri: str
    query: str
    response_size_bytes: int = 0

    def is_read(self):
        return self.method == "GET" and not self.query


class ProxyHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *arguments):
        pass

    def read_body(self):
        if "chunked" not in self.headers.get("Transfer-Encoding", ""):
            return self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = b""
        while True:
            line = self.rfile.readline()
            size_bytes = int(line.split(b";")[0], 16)
            body += line + self.rfile.read(size_bytes + 2)
            if size_bytes == 0:
                return body

    def forward_request(self):
        proxy, body = self.server, self.read_body()
        path, _, query = self.path.partition("?")
        request = Request(self.command, f"s3:/{unquote(path)}", query)
        with proxy.lock:
            proxy.requests.append(request)
            fault = proxy.choose_fault(request)
            proxy.active_count += request.is_read()
            proxy.max_active_count = max(proxy.max_active_count, proxy.active_count)
        try:
            time.sleep(proxy.latency_seconds)
            if fault == "stall":  # Until the client's timeout closes the connection.
                self.rfile.read(1)
                self.close_connection = True
                return
            status, headers, contents = self.fetch_response(body, fault)
        finally:
            with proxy.lock:
                proxy.active_count -= request.is_read()
        request.response_size_bytes = len(contents)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "transfer-encoding" and (self.command == "HEAD" or name.lower() != "content-length"):
                self.send_header(name, value)
        if self.command != "HEAD":
            self.send_header("Content-Length", str(len(contents)))
        self.end_headers()
        self.close_connection = fault == "truncate"
        self.wfile.write(contents[: len(contents) // 2] if fault == "truncate" else contents)

    def fetch_response(self, body, fault):
        if fault in ("throttle", "deny"):
            status, code = (503, "SlowDown") if fault == "throttle" else (403, "AccessDenied")
            # A real server's message may also quote the access key.
            document = f"<Error><Code>{code}</Code><Message>{ACCESS_KEY} at 127.0.0.1</Message></Error>".encode()
            return status, [("Content-Length", "0")], b"" if self.command == "HEAD" else document
        # The Host header stays, since the signature covers it.
        connection = http.client.HTTPConnection("127.0.0.1", self.server.upstream_port)
        try:
            headers = {name: value for name, value in self.headers.items() if name.lower() != "expect"}
            connection.request(self.command, self.path, body or None, headers)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()
        finally:
            connection.close()

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815


class S3Proxy(ThreadingHTTPServer):
    """`choose_fault` returns None, "throttle", "deny", "stall" or "truncate" for a request."""

    request_queue_size = 128

    def __init__(self, server, tls_context=None):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.endpoint = f"{'https' if tls_context else 'http'}://127.0.0.1:{self.server_port}"
        self.upstream_port = server.port
        self.lock = threading.Lock()
        self.choose_fault = lambda request: None
        self.latency_seconds = 0
        self.requests = []
        self.active_count = self.max_active_count = 0
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        self.server_close()

    def finish_request(self, request, client_address):
        with suppress(OSError):  # Clients are killed.
            super().finish_request(request, client_address)

    def take_reads(self):
        """Returns the reads of objects since the last call."""
        with self.lock:
            requests, self.requests, self.max_active_count = self.requests, [], 0
        return [request for request in requests if request.is_read()]
