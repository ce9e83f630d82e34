"""Which host and directory holds each node of a deployment. Needs only the standard library."""

import json
import math
from dataclasses import asdict, dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.commands import run_command

COORDINATOR_PORT = 7400
RELAY_PORTS = range(7401, 7500)
SITE_PORTS = range(7500, 16000)


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    region: str
    host: str
    port: int
    row_count: int = 0
    thread_count: int = 1  # Of a site.

    @property
    def file_name(self) -> str:
        return self.name.rpartition("/")[2]


@dataclass(frozen=True)
class Plan:
    nodes: list[Node]  # The coordinator first.
    generate_options: dict[str, Any]
    data_directory: str  # The same absolute path on every host.

    @staticmethod
    def read_file(directory: Path) -> "Plan":
        document = json.loads((directory / "plan.json").read_text())
        return Plan(
            [Node(**node) for node in document["nodes"]], document["generate_options"], document["data_directory"]
        )

    @property
    def input_directory(self) -> Path:
        return Path(self.data_directory, "input")

    @property
    def label_directory(self) -> Path:
        return Path(self.data_directory, "labels")

    def list_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def format_config(self, credentials_directory: Path, stores: dict[str, Path]) -> str:
        """Returns cluster.toml. `stores` has the directories of one host's nodes; no host reads another's."""

        def format_entry(node: Node) -> str:
            entry = f'name = "{node.name}", address = "{node.host}:{node.port}"'
            if node.role != "coordinator":
                entry += f', directory = "{stores.get(node.name, node.file_name)}"'
            if node.role == "site":
                entry += f", thread_count = {node.thread_count}"
            return f"{{ {entry} }}"

        coordinator = self.nodes[0]
        lines = [
            f'credentials_directory = "{credentials_directory}"',
            f'input_roots = ["{self.input_directory}"]',
            f'output_roots = ["{self.label_directory}"]',
            f'job_store.sqlite_path = "{stores.get(coordinator.name, Path()) / "jobs.sqlite"}"',
            f"coordinators = [{format_entry(coordinator)}]",
        ]
        for relay in self.list_nodes("relay"):
            is_local = relay.region == coordinator.region
            lines += ["[[regions]]", f'name = "{relay.region}"', f"is_local = {str(is_local).lower()}"]
            lines += [f"relays = [{format_entry(relay)}]", "sites = ["]
            lines += [f"  {format_entry(site)}," for site in self.list_nodes("site") if site.region == relay.region]
            lines += ["]"]
        return "\n".join(lines) + "\n"


def assign_sites(row_counts: dict[str, int], host_count: int, max_site_count: int) -> list[list[str]]:
    """Returns each host's sites. Moves and swaps sites while that relieves the host with the most rows."""
    if len(row_counts) > host_count * max_site_count:
        raise ValueError(f"site_count={len(row_counts)}, expected at most {host_count} hosts x {max_site_count}")
    sizes = row_counts | {"": 0}  # The empty name is a free slot.
    names = sorted(row_counts, key=sizes.__getitem__, reverse=True)
    names += [""] * (host_count * max_site_count - len(names))
    hosts = [names[index::host_count] for index in range(host_count)]
    while True:
        totals = [sum(sizes[name] for name in host) for host in hosts]
        fullest = hosts[totals.index(max_total := max(totals))]
        new_total, source, other, destination = min(
            (
                max(max_total - sizes[name] + sizes[other_name], total + sizes[name] - sizes[other_name]),
                name,
                host,
                other_name,
            )
            for host, total in zip(hosts, totals, strict=True)
            for name in fullest
            for other_name in host
        )
        if new_total >= max_total:
            return [sorted(filter(None, host), key=sizes.__getitem__, reverse=True) for host in hosts]
        fullest[fullest.index(source)], other[other.index(destination)] = destination, source


def assign_stores(nodes: list[Node], capacities: dict[Path, float]) -> dict[str, Path]:
    """Fills directories in proportion to their capacities, largest site first. Other nodes use the first."""
    row_counts, stores = dict.fromkeys(capacities, 0), {}
    for node in sorted(nodes, key=lambda node: -node.row_count):
        loads = {path: (row_counts[path] + node.row_count) / capacity for path, capacity in capacities.items()}
        directory = min(loads, key=loads.__getitem__) if node.role == "site" else next(iter(capacities))
        row_counts[directory] += node.row_count
        stores[node.name] = directory / node.file_name
    return stores


def write_plan(
    directory: Path,
    hosts_text: str,
    max_site_count: int,
    core_count: int,
    data_directory: Path,
    generate_options: dict[str, Any],
) -> Plan:
    """Writes plan.json and the credentials. `hosts_text` has lines of `HOST coordinator|relay|site REGION`.

    The sites of a host share its `core_count` cores in proportion to their rows, rounded up.
    """
    with TemporaryDirectory() as input_directory:
        run_command("generate", on_read=True, output_directory=input_directory, **generate_options)
        dataset = json.loads(Path(input_directory, "dataset.json").read_text())
    hosts = [line.split() for line in hosts_text.splitlines()]
    ((host, _, region),) = (line for line in hosts if line[1] == "coordinator")
    nodes = [Node("coordinator", "coordinator", region, host, COORDINATOR_PORT)]
    for index, region in enumerate(sorted({site["region"] for site in dataset["sites"]})):
        (relay_host,) = (host for host, *placement in hosts if placement == ["relay", region])
        nodes.append(Node(f"{region}-relay", "relay", region, relay_host, RELAY_PORTS[index]))
        counts = {
            f"{region}/{site['site']}": site["row_count"] for site in dataset["sites"] if site["region"] == region
        }
        site_hosts = [host for host, *placement in hosts if placement == ["site", region]]
        for host, names in zip(site_hosts, assign_sites(counts, len(site_hosts), max_site_count), strict=True):
            for name in names:
                thread_count = math.ceil(core_count * counts[name] / sum(counts[other] for other in names))
                nodes.append(Node(name, "site", region, host, SITE_PORTS[len(nodes)], counts[name], thread_count))
    plan = Plan(nodes, generate_options | {"k": dataset["k"]}, str(data_directory.absolute()))
    directory.mkdir(parents=True)
    (directory / "plan.json").write_text(json.dumps(asdict(plan)))
    (directory / "cluster.toml").write_text(plan.format_config(Path("credentials"), {}))
    run_command("init", config=directory / "cluster.toml")
    return plan
