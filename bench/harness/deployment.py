"""Deploys a generated workload on a list of hosts, and measures it: bench/deploy. Needs only the standard library.

`plan` runs once. Its directory is then copied to every host, where `start`, `ingest` and `monitor` run.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.process_usage import read_process_usage, read_received_bytes

BINARY_DIRECTORY = Path(os.environ.get("CORESET_BINARY_DIRECTORY", Path(__file__).parents[2] / "build" / "bin"))
COORDINATOR_PORT = 7400
RELAY_PORTS = range(7401, 7500)
SITE_PORTS = range(7500, 16000)
SAMPLE_INTERVAL_SECONDS = 0.1
SAMPLES_PER_RECORD = 5


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    region: str
    host: str
    port: int
    row_count: int = 0

    def format_entry(self, state_directory: Path) -> str:
        entry = f'name = "{self.name}", address = "{self.host}:{self.port}"'
        if self.role == "site":
            entry += f', directory = "{state_directory / self.name}", thread_count = 1'
        return f"{{ {entry} }}"


def assign_sites(row_counts: dict[str, int], region: str, hosts: list[str], first_port: int) -> list[Node]:
    """Gives each site, largest first, to the host with the fewest rows that is below its share of the site count."""
    max_site_count = -(-len(row_counts) // len(hosts))
    host_row_counts: dict[str, list[int]] = {host: [] for host in hosts}
    nodes = []
    for port, name in enumerate(sorted(row_counts, key=row_counts.__getitem__, reverse=True), first_port):
        # Empty slots count as the smallest site, so a host with a large site receives the small ones.
        host = min(
            (host for host in hosts if len(host_row_counts[host]) < max_site_count),
            key=lambda host: sum(host_row_counts[host]) - len(host_row_counts[host]) * min(row_counts.values()),
        )
        host_row_counts[host].append(row_counts[name])
        nodes.append(Node(name, "site", region, host, port, row_counts[name]))
    return nodes


def plan_deployment(directory: Path, hosts_path: Path, state_directory: Path) -> None:
    sites = json.loads((directory / "input" / "dataset.json").read_text())["sites"]
    hosts = [line.split() for line in hosts_path.read_text().splitlines()]
    (coordinator,) = (
        Node("coordinator", role, region, host, COORDINATOR_PORT)
        for host, role, region in hosts
        if role == "coordinator"
    )
    nodes = [coordinator]
    lines = [
        f'job_store.sqlite_path = "{state_directory / "jobs.sqlite"}"',
        f"coordinators = [{coordinator.format_entry(state_directory)}]",
    ]
    for index, region in enumerate(sorted({site["region"] for site in sites})):
        (relay_host,) = (host for host, *placement in hosts if placement == ["relay", region])
        relay = Node(f"{region}-relay", "relay", region, relay_host, RELAY_PORTS[index])
        row_counts = {site["site"]: site["row_count"] for site in sites if site["region"] == region}
        site_hosts = [host for host, *placement in hosts if placement == ["site", region]]
        site_nodes = assign_sites(row_counts, region, site_hosts, SITE_PORTS[len(nodes)])
        nodes += [relay, *site_nodes]
        lines += ["[[regions]]", f'name = "{region}"', f"is_local = {str(region == coordinator.region).lower()}"]
        lines += [f"relays = [{relay.format_entry(state_directory)}]", "sites = ["]
        lines += [*(f"  {node.format_entry(state_directory)}," for node in site_nodes), "]"]
    (directory / "cluster.toml").write_text("\n".join(lines) + "\n")
    (directory / "nodes.json").write_text(json.dumps([asdict(node) for node in nodes]))
    subprocess.run([BINARY_DIRECTORY / "coreset", "init", "--config", directory / "cluster.toml"], check=True)
    host_row_counts: Counter[str] = Counter()
    for node in nodes:
        host_row_counts[node.host] += node.row_count
    print(f"{len(nodes)} nodes on {len(host_row_counts)} hosts, at most {max(host_row_counts.values()):,} rows a host")


def read_nodes(directory: Path) -> list[Node]:
    return [Node(**node) for node in json.loads((directory / "nodes.json").read_text())]


def start_nodes(directory: Path, nodes: list[Node], state_directory: Path) -> None:
    state_directory.mkdir(parents=True, exist_ok=True)
    for node in nodes:
        command = [BINARY_DIRECTORY / "coresetd", node.role, "--config", directory / "cluster.toml"]
        with (state_directory / f"{node.name}.log").open("a") as log:
            process = subprocess.Popen([*map(str, command), "--name", node.name], stdout=log, stderr=log)
        (state_directory / f"{node.name}.pid").write_text(f"{process.pid}\n")


def ingest_sites(directory: Path, nodes: list[Node], state_directory: Path, should_write_rows: bool) -> None:
    def get_rows_path(node: Node) -> Path:
        if should_write_rows:
            return state_directory / f"{node.name}.npy"
        return directory / "input" / node.region / node.name / "rows.synthetic"

    def run_coreset(*arguments: str | Path) -> None:
        subprocess.run([BINARY_DIRECTORY / "coreset", *arguments], check=True, stdout=subprocess.DEVNULL)

    def ingest_site(node: Node) -> None:
        config_path = directory / "cluster.toml"
        run_coreset("ingest", "--config", config_path, "--site", node.name, "--register", get_rows_path(node))

    sites = [node for node in nodes if node.role == "site"]
    if should_write_rows:
        for node in sites:
            options = ("--part=site-rows", f"--site={node.name}", f"--output={get_rows_path(node)}")
            run_coreset("generate", "export", directory / "input", *options)
    start_time = time.monotonic()
    with ThreadPoolExecutor(os.cpu_count()) as executor:
        list(executor.map(ingest_site, sites))
    print(f"ingest: {time.monotonic() - start_time:.1f} s, free: {shutil.disk_usage(state_directory).free >> 20} MiB")


def monitor_nodes(nodes: list[Node], state_directory: Path) -> None:
    """Prints a JSON line whenever a counter has changed, until a signal ends the process."""
    process_ids = {node.name: int((state_directory / f"{node.name}.pid").read_text()) for node in nodes}
    socket_bytes: dict[tuple[str, str], int] = {}
    last_record: object = None
    while True:
        usages: dict[str, tuple[float, int]] = {}
        for _ in range(SAMPLES_PER_RECORD):
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            for name, process_id in process_ids.items():
                if usage := read_process_usage(process_id):
                    usages[name] = (usage.cpu_seconds, max(usage.anonymous_bytes, usages.get(name, (0, 0))[1]))
        socket_bytes |= read_received_bytes(range(RELAY_PORTS.start, SITE_PORTS.stop))
        received_bytes: Counter[str] = Counter()
        for addresses, size_bytes in socket_bytes.items():
            port = min(int(address.rpartition(":")[2]) for address in addresses)
            received_bytes[f"relay-{RELAY_PORTS.index(port)}" if port in RELAY_PORTS else "sites"] += size_bytes
        record = {"usages": usages, "received_bytes": received_bytes}
        if record != last_record:
            print(json.dumps({"unix_seconds": round(time.time(), 2), **record}, separators=(",", ":")), flush=True)
        last_record = record


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/deploy", description=__doc__)
    parser.add_argument("command", choices=["plan", "start", "ingest", "monitor"])
    parser.add_argument("directory", type=Path, help="its subdirectory `input` is from `coreset generate --on-read`")
    parser.add_argument("--state-directory", type=Path, required=True, help="each host's stores and logs")
    parser.add_argument("--hosts", type=Path, help="for plan: one line `HOST coordinator|relay|site REGION` a host")
    parser.add_argument("--host", help="for the other commands: this host's name in that file")
    parser.add_argument("--write-rows", action="store_true", help="for ingest: writes and registers .npy files")
    arguments = parser.parse_args()
    directory, state_directory = arguments.directory, arguments.state_directory.absolute()
    if arguments.command == "plan":
        if not arguments.hosts:
            parser.error("plan requires --hosts")
        plan_deployment(directory, arguments.hosts, state_directory)
        return
    nodes = [node for node in read_nodes(directory) if node.host == arguments.host]
    if not nodes:
        parser.error(f"--host={arguments.host} has no node in {directory / 'nodes.json'}")
    if arguments.command == "start":
        start_nodes(directory, nodes, state_directory)
    elif arguments.command == "ingest":
        ingest_sites(directory, nodes, state_directory, arguments.write_rows)
    else:
        monitor_nodes(nodes, state_directory)


if __name__ == "__main__":
    main()
