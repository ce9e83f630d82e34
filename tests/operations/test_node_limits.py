"""A node stays reachable beside a peer with many connections, and a process stops when it is told to."""

import fcntl
import os
import re
import signal
import socket
import ssl
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from deployment import Deployment

from harness.product import BINARY_DIRECTORY, build_command
from polling import wait_until

CLIENT_CONNECTION_COUNT = 512
SITE_COUNT = 2


@pytest.fixture
def deployment(tmp_path, rows):
    with Deployment(tmp_path) as deployment:
        deployment.start_nodes(rows)
        yield deployment


def connect_to_node(deployment, name, source_host):
    host, port = deployment.get_address(name).split(":")
    return socket.create_connection((host, int(port)), timeout=120, source_address=(source_host, 0))


def test_coordinator_has_a_connection_for_each_site_besides_those_of_clients(deployment):
    context = ssl.create_default_context(cafile=deployment.directory / "credentials/ca.crt")
    host = deployment.get_address("main").split(":")[0]

    def is_last_connection_served():
        with ExitStack() as stack, suppress(ConnectionError, ssl.SSLError):
            for _ in range(CLIENT_CONNECTION_COUNT + 2 * SITE_COUNT):
                connection = stack.enter_context(connect_to_node(deployment, "main", host))
            last = stack.enter_context(context.wrap_socket(connection, server_hostname=host))
            last.sendall(b"GET /v1/health HTTP/1.1\r\nhost: coordinator\r\n\r\n")
            return last.recv(4096).startswith(b"HTTP/1.1 200")
        return False

    # The sites' own connections count until the coordinator has seen them close.
    for site in ("a", "b"):
        deployment.stop_node(site)
    wait_until(is_last_connection_served)


def test_host_that_fills_the_connections_without_a_handshake_does_not_exclude_another(deployment):
    with ExitStack() as stack:
        for _ in range(CLIENT_CONNECTION_COUNT + 2 * SITE_COUNT + 1):
            stack.enter_context(connect_to_node(deployment, "main", "127.0.0.2"))
        deployment.wait_for_log("main", "max_connection_count")
        assert deployment.send_request("/v1/jobs", "api_token")[0] == 200


def catches_signal(process, signal_number):
    mask = re.search(r"SigCgt:\s*(\w+)", Path(f"/proc/{process.pid}/status").read_text())[1]
    return int(mask, 16) >> (signal_number - 1) & 1


def start_blocked_process(deployment, *command):
    """Starts `command` with an API token that blocks its reader, as a hung file system does."""
    deployment.stop_node("main")
    directory = deployment.get_host_directory("main")
    (directory / "credentials/api_token").unlink()
    os.mkfifo(directory / "credentials/api_token", 0o600)
    process = deployment.processes["main"] = subprocess.Popen([*command, "--config", directory / "cluster.toml"])
    wait_until(lambda: catches_signal(process, signal.SIGTERM))
    return process


def test_sigterm_stops_a_node_that_blocks_while_it_starts(deployment):
    process = start_blocked_process(deployment, BINARY_DIRECTORY / "coresetd", "coordinator", "--name=main")
    process.terminate()
    assert process.wait(60) == 0


def test_sigterm_stops_a_node_whose_log_pipe_is_full(deployment):
    deployment.stop_node("a")
    reader, writer = os.pipe()
    with open(reader, "rb"), open(writer, "wb", buffering=0) as log:
        log.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        config_path = deployment.get_host_directory("a") / "cluster.toml"
        command = [BINARY_DIRECTORY / "coresetd", "site", "--name=a", "--config", config_path]
        process = deployment.processes["a"] = subprocess.Popen(command, stderr=log)
        wait_until(lambda: catches_signal(process, signal.SIGTERM))
        process.terminate()
        assert process.wait(60) == 0


def test_sigterm_ends_a_command_that_blocks_in_a_read(deployment, tmp_path):
    process = start_blocked_process(deployment, *build_command("fetch", "job", output_directory=tmp_path / "output"))
    process.terminate()
    assert process.wait(5) == 128 + signal.SIGTERM


def test_second_sigint_ends_a_command_that_cannot_react_to_the_first(deployment, tmp_path):
    process = start_blocked_process(deployment, *build_command("fetch", "job", output_directory=tmp_path / "output"))
    wait_until(lambda: process.send_signal(signal.SIGINT) or process.poll())
    assert process.returncode == -signal.SIGINT


def test_sigterm_ends_cost_curve_without_a_coordinator(deployment):
    deployment.stop_node("main")
    command = build_command("cost-curve", "job", config=deployment.config_path, retry_seconds=600, k="1,2")
    process = deployment.processes["main"] = subprocess.Popen(command)
    wait_until(lambda: catches_signal(process, signal.SIGTERM))
    process.terminate()
    assert process.wait(5) == 128 + signal.SIGTERM
