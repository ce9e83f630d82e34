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
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.commands import BINARY_DIRECTORY
from harness.deployment_night import COMMAND_NAMES, Night
from harness.deployment_plan import RELAY_PORTS, SITE_PORTS, Node, Plan, assign_stores, write_plan
from harness.host_timeline import RequestLogReader, read_host_counters
from harness.process_usage import read_process_usage, read_received_bytes
from harness.windows import WINDOW_DAY_COUNT, Window, generate_window

SAMPLE_INTERVAL_SECONDS = 0.05
SAMPLES_PER_RECORD = 5
GENERATED_DAY_COUNT = 2 * WINDOW_DAY_COUNT


@dataclass(frozen=True)
class Host:
    directory: Path
    plan: Plan
    nodes: list[Node]

    @staticmethod
    def read_state(directory: Path) -> "Host":
        state = json.loads((directory / "host.json").read_text())
        plan = Plan.read_file(directory)
        return Host(directory, plan, [node for node in plan.nodes if node.host == state["host"]])

    @property
    def config_path(self) -> Path:
        return self.directory / "cluster.toml"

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
    plan = write_plan(
        arguments.directory,
        arguments.hosts.read_text(),
        arguments.max_host_sites,
        arguments.site_host_cores,
        arguments.data_directory,
        options,
    )
    row_counts: Counter[str] = Counter()
    for node in plan.list_nodes("site"):
        row_counts[node.host] += node.row_count
    print(f"{len(plan.nodes)} nodes; {min(row_counts.values()):,} to {max(row_counts.values()):,} rows a site host")


def configure_host(directory: Path, plan_directory: Path, host_name: str, store_options: list[str]) -> None:
    shutil.copytree(plan_directory, directory, dirs_exist_ok=True)
    pairs = (option.rpartition(":") for option in store_options or [f"{directory / 'stores'}:1"])
    capacities = {Path(path).absolute(): float(capacity) for path, _, capacity in pairs}
    (directory / "host.json").write_text(json.dumps({"host": host_name}))
    host = Host.read_state(directory)
    stores = assign_stores(host.nodes, capacities)
    for path in (*capacities, *stores.values()):
        path.mkdir(parents=True, exist_ok=True)
    host.config_path.write_text(host.plan.format_config(directory / "credentials", stores))
    if site_names := ",".join(node.file_name for node in host.nodes if node.role == "site"):
        options = host.plan.generate_options | {"only_sites": site_names}
        for first_day in range(0, GENERATED_DAY_COUNT, WINDOW_DAY_COUNT):
            generate_window(host.plan.input_directory, Window(first_day), options)
        host.plan.label_directory.mkdir(exist_ok=True)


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


def drop_caches() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("3")


def print_output(command_name: str, output: dict[str, Any]) -> None:
    keys = ("job_id", "job_seconds", "bytes", "added_row_count", "removed_row_count", "label_count")
    values = ", ".join(f"{key}={output[key]}" for key in keys if output.get(key))
    print(f"{command_name}: {output['command_seconds']:.2f} s, {values}")
    if steps := output.get("steps"):
        print("  " + ", ".join("{step} {start_seconds:.1f}-{end_seconds:.1f}".format(**step) for step in steps))
    if result := output.get("result"):
        print(f"  seeding {result['seeding']}")
        print(f"  {result['coreset_row_count']:,} rows, {result['reuse']['row_count']:,} reused, {result['digest']}")


def run_night(host: Host, arguments: argparse.Namespace) -> None:
    """Runs some of a night's commands, and adds their outputs to its record for bench/check-deployment."""
    try:
        night = Night.read_file(host.directory, arguments.name)
    except FileNotFoundError:
        night = Night(arguments.name, 0, None, WINDOW_DAY_COUNT)
        if arguments.after:
            first_day = Night.read_file(host.directory, arguments.after).first_day + arguments.new_days
            night = Night(arguments.name, first_day, arguments.after, arguments.new_days)
    for command_name in arguments.commands:
        if command_name == "assign":
            night.labeled_day_count = arguments.labeled_days
        output = night.run_command(command_name, host.plan, host.config_path)
        night.write_file(host.directory)
        print_output(command_name, output)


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
    names = ("plan", "configure", "start", "stop", "night", "monitor")
    commands = {name: subparsers.add_parser(name) for name in names}
    for name, command in commands.items():
        command.add_argument("directory", type=Path, help="a new directory" if name == "plan" else "this host's state")
    subparsers.add_parser("drop-caches", help="empties this host's page cache; requires root")
    plan, configure = commands["plan"], commands["configure"]
    plan.add_argument("--hosts", type=Path, required=True, help="lines of `HOST coordinator|relay|site REGION`")
    plan.add_argument("--max-host-sites", type=int, default=24)
    plan.add_argument("--site-host-cores", type=int, default=4)
    plan.add_argument("--data-directory", type=Path, required=True, help="for inputs and labels, on every site host")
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
    night = commands["night"]
    night.add_argument("name", help="of a new night, or of one to continue")
    night.add_argument("--after", metavar="NAME", help="the previous night, unless this is the first")
    night.add_argument("--new-days", type=int, default=1, help="by which the window advances; at most 28 in all")
    night.add_argument("--labeled-days", type=int, default=WINDOW_DAY_COUNT, help="`assign` labels the newest days")
    night.add_argument("--commands", nargs="+", choices=COMMAND_NAMES, default=COMMAND_NAMES)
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
        if arguments.command == "night":
            run_night(host, arguments)
        else:
            {"start": start_nodes, "stop": stop_nodes, "monitor": monitor_nodes}[arguments.command](host)


if __name__ == "__main__":
    main()
