"""Deploys a generated workload on a list of hosts, and runs nights on it: bench/deploy.

`plan` runs once, and its directory is copied to every host. There, `configure` writes the state directory that the
other commands take. Needs only the standard library.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from dataclasses import asdict, dataclass
from pathlib import Path

from harness.commands import BINARY_DIRECTORY, run_command
from harness.deployment_plan import RELAY_PORTS, SITE_PORTS, Node, Plan, assign_stores, write_plan
from harness.host_timeline import RequestLogReader, read_host_counters
from harness.process_usage import read_process_usage, read_received_bytes
from harness.windows import Window, generate_window, ingest_window

SAMPLE_INTERVAL_SECONDS = 0.05
SAMPLES_PER_RECORD = 5


@dataclass(frozen=True)
class Host:
    directory: Path
    plan: Plan
    nodes: list[Node]
    store_directories: list[str]

    @staticmethod
    def read_state(directory: Path) -> "Host":
        state = json.loads((directory / "host.json").read_text())
        plan = Plan.read_file(directory)
        return Host(directory, plan, [node for node in plan.nodes if node.host == state["host"]], state["stores"])

    @property
    def config_path(self) -> Path:
        return self.directory / "cluster.toml"

    def get_night_path(self, name: str) -> Path:
        return self.directory / f"night-{name}.json"

    def find_process(self, node: Node) -> int | None:
        """Returns the ID of the node's process if it is running."""
        try:
            process_id = int((self.directory / f"{node.file_name}.pid").read_text())
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
        except (FileNotFoundError, ProcessLookupError, ValueError):
            return None
        return process_id if {str(self.config_path), node.name} <= set(arguments) else None


def plan_deployment(arguments: argparse.Namespace) -> None:
    options = {name: getattr(arguments, name) for name in ("workload", "rows", "k", "sites", "region_shares", "seed")}
    plan = write_plan(arguments.directory, arguments.hosts.read_text(), arguments.max_host_sites, options)
    row_counts: Counter[str] = Counter()
    for node in plan.list_nodes("site"):
        row_counts[node.host] += node.row_count
    print(f"{len(plan.nodes)} nodes; {min(row_counts.values()):,} to {max(row_counts.values()):,} rows a site host")


def configure_host(directory: Path, plan_directory: Path, host_name: str, store_options: list[str]) -> None:
    shutil.copytree(plan_directory, directory, dirs_exist_ok=True)
    pairs = (option.rpartition(":") for option in store_options or [f"{directory / 'stores'}:1"])
    capacities = {Path(path).absolute(): float(capacity) for path, _, capacity in pairs}
    (directory / "host.json").write_text(json.dumps({"host": host_name, "stores": list(map(str, capacities))}))
    host = Host.read_state(directory)
    stores = assign_stores(host.nodes, capacities)
    for path in (*capacities, *stores.values()):
        path.mkdir(parents=True, exist_ok=True)
    host.config_path.write_text(host.plan.format_config(directory / "credentials", stores))
    os.sync()


def start_nodes(host: Host) -> None:
    """Starts the nodes that are not running."""
    stopped_nodes = [node for node in host.nodes if not host.find_process(node)]
    environment = os.environ | {"SPDLOG_LEVEL": "debug"}  # For the requests in the output of `monitor`.
    for node in stopped_nodes:
        command = [
            str(BINARY_DIRECTORY / "coresetd"),
            node.role,
            "--config",
            str(host.config_path),
            "--name",
            node.name,
        ]
        with (host.directory / f"{node.file_name}.log").open("a") as log:
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
        (host.directory / f"{node.file_name}.pid").write_text(f"{process.pid}\n")
    print(f"started {len(stopped_nodes)} of {len(host.nodes)} nodes")


def stop_nodes(host: Host) -> None:
    for node in host.nodes:
        if process_id := host.find_process(node):
            os.kill(process_id, signal.SIGTERM)
    while any(map(host.find_process, host.nodes)):
        time.sleep(SAMPLE_INTERVAL_SECONDS)


def ingest_sites(host: Host, window: Window) -> None:
    if site_names := ",".join(node.file_name for node in host.nodes if node.role == "site"):
        options = host.plan.generate_options | {"only_sites": site_names}
        seconds = ingest_window(host.config_path, generate_window(host.directory / "input", window, options))
        free_sizes = (f"{shutil.disk_usage(path).free / 2**30:.1f}" for path in host.store_directories)
        print(f"ingest {seconds:.1f} s, free {' + '.join(free_sizes)} GiB")


def drop_caches() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")


def submit_night(host: Host, name: str, window: Window, previous_name: str | None) -> None:
    """Runs one job, and records it for bench/check-deployment."""
    options = {key: host.plan.generate_options[key] for key in ("k", "seed")}
    if previous_name:
        options["warm_start"] = json.loads(host.get_night_path(previous_name).read_text())["job"]["job_id"]
    job = json.loads(run_command("submit", config=host.config_path, wait=True, json=True, retry_seconds=300, **options))
    host.get_night_path(name).write_text(json.dumps({"window": asdict(window), "previous": previous_name, "job": job}))
    print(", ".join("{step} {start_seconds:.1f}-{end_seconds:.1f}".format(**step) for step in job["steps"]))
    result = job["result"]
    print(f"bytes {job['bytes']}, seeding {result['seeding']}")
    print(f"{result['coreset_row_count']:,} rows, {result['reuse']['row_count']:,} reused, digest {result['digest']}")
    print(f"night {name}: job_id {job['job_id']}, job time {job['job_seconds']:.2f} s")


def monitor_nodes(host: Host) -> None:
    """Prints JSON lines until a signal ends the process."""
    socket_bytes: dict[tuple[str, str], int] = {}
    log_readers = [RequestLogReader(host.directory / f"{node.file_name}.log") for node in host.nodes]
    while True:
        usages: dict[str, tuple[float, int]] = {}
        process_ids = {node.name: host.find_process(node) for node in host.nodes}
        counters = []
        for _ in range(SAMPLES_PER_RECORD):
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            counters.append(read_host_counters(list(filter(None, process_ids.values()))))
            for name, process_id in process_ids.items():
                if process_id and (usage := read_process_usage(process_id)):
                    usages[name] = (usage.cpu_seconds, max(usage.anonymous_bytes, usages.get(name, (0, 0))[1]))
        socket_bytes |= read_received_bytes(range(RELAY_PORTS.start, SITE_PORTS.stop))
        received_bytes: Counter[str] = Counter()
        for addresses, size_bytes in socket_bytes.items():
            port = min(int(address.rpartition(":")[2]) for address in addresses)
            received_bytes[f"relay-{RELAY_PORTS.index(port)}" if port in RELAY_PORTS else "sites"] += size_bytes
        record = {
            "host": host.nodes[0].host,
            "core_count": os.cpu_count(),
            "unix_seconds": round(time.time(), 2),
            "usages": usages,
            "received_bytes": received_bytes,
            "counters": counters,
            "requests": [request for reader in log_readers for request in reader.read_new_requests()],
        }
        print(json.dumps(record, separators=(",", ":")), flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/deploy", description=__doc__)
    subparsers = parser.add_subparsers(dest="command", required=True)
    names = ("plan", "configure", "start", "stop", "ingest", "submit", "monitor")
    commands = {name: subparsers.add_parser(name) for name in names}
    for name, command in commands.items():
        command.add_argument("directory", type=Path, help="a new directory" if name == "plan" else "this host's state")
    subparsers.add_parser("drop-caches", help="empties this host's page cache; requires root")
    plan, configure = commands["plan"], commands["configure"]
    plan.add_argument("--hosts", type=Path, required=True, help="lines of `HOST coordinator|relay|site REGION`")
    plan.add_argument("--max-host-sites", type=int, default=8, help="the cores of a site host")
    plan.add_argument("--workload", default="full")
    plan.add_argument("--seed", type=int, default=1, help="of the data and the jobs")
    for option in ("--rows", "--k", "--sites"):
        plan.add_argument(option, type=int, help="overrides the workload's")
    plan.add_argument("--region-shares", help="overrides the workload's")
    configure.add_argument("--plan", type=Path, required=True, help="the directory of `plan`")
    configure.add_argument("--host", required=True, help="its name in the plan; any other name makes a client")
    configure.add_argument(
        "--stores", nargs="+", metavar="DIRECTORY:CAPACITY", help="the first has the job store and relays"
    )
    for name in ("ingest", "submit"):
        commands[name].add_argument("--first-day", type=int, default=0, help="of the window of 28 days")
        commands[name].add_argument("--revision", type=int, default=0, help="1 changes a tenth of every file's rows")
    commands["submit"].add_argument("name", help="of the night")
    commands["submit"].add_argument("--warm-start", metavar="NAME", help="an earlier night")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "plan":
        plan_deployment(arguments)
    elif arguments.command == "drop-caches":
        drop_caches()
    elif arguments.command == "configure":
        configure_host(arguments.directory.absolute(), arguments.plan, arguments.host, arguments.stores)
    else:
        host = Host.read_state(arguments.directory.absolute())
        if arguments.command == "ingest":
            ingest_sites(host, Window(arguments.first_day, arguments.revision))
        elif arguments.command == "submit":
            submit_night(host, arguments.name, Window(arguments.first_day, arguments.revision), arguments.warm_start)
        else:
            {"start": start_nodes, "stop": stop_nodes, "monitor": monitor_nodes}[arguments.command](host)


if __name__ == "__main__":
    main()
