"""Where a deployed job's time goes: when the hosts finished each step, and what they did until then."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from harness.arrays import FloatArray
from harness.deployment_plan import Node
from harness.host_timeline import HostCounters, ServedRequest

STEP_OPERATIONS = {
    "pin": ("pin",),
    "measure": ("measure",),
    "seed": ("draw",),
    "count": ("count", "check_depth"),
    "sample": ("collect", "totals", "headers", "coded_rows", "exact_rows"),
    "anchors": ("anchors", "anchor_points"),
    "coreset": ("header", "coreset_totals", "parts", "quantize"),
    "refine": ("refine",),
    "assign": ("assign",),
    **dict.fromkeys(("ingest", "export-labels", "drop-partition"), ("site_operation",)),
}


@dataclass(frozen=True)
class HostTimeline:
    """Times count from the job's submission."""

    name: str
    core_count: int
    counters: FloatArray  # Rows of HostCounters.
    requests: list[ServedRequest]
    link_bytes: dict[str, FloatArray]  # By relay: rows of a time and the bytes received until then.

    @staticmethod
    def from_records(records: list[dict[str, Any]], report: dict[str, Any]) -> "HostTimeline":
        """`records` is the output of `bench/deploy monitor`."""
        start_time, end_time = report["submit_unix_ms"] / 1000, report["finish_unix_ms"] / 1000
        counters = np.array([sample for record in records for sample in record["counters"]])
        counters[:, 0] -= start_time
        requests = [ServedRequest(*request) for record in records for request in record["requests"]]
        requests = [
            request._replace(start_unix_seconds=request.start_unix_seconds - start_time)
            for request in requests
            if request.job_id == report["job_id"] and start_time <= request.start_unix_seconds < end_time
        ]
        link_bytes = {
            link: np.array(
                [(record["unix_seconds"] - start_time, record["received_bytes"].get(link, 0)) for record in records]
            )
            for link in records[-1]["received_bytes"]
        }
        return HostTimeline(records[0]["host"], records[0]["core_count"], counters, requests, link_bytes)

    def measure_counters(self, start: float, end: float) -> HostCounters:
        """Returns the increase of each counter."""
        times = self.counters[:, 0]
        return HostCounters(*(float(np.diff(np.interp((start, end), times, values))[0]) for values in self.counters.T))

    def measure_serving_seconds(self, start: float, end: float) -> float:
        """Returns the time during which any request was open."""
        seconds = 0.0
        for request in sorted(self.requests, key=lambda request: request.start_unix_seconds):
            request_end = min(end, request.start_unix_seconds + request.seconds)
            seconds += max(0.0, request_end - max(start, request.start_unix_seconds))
            start = max(start, request_end)
        return seconds


def describe_usage(hosts: list[HostTimeline], start: float, end: float) -> dict[str, str]:
    counters = [host.measure_counters(start, end) for host in hosts]
    host_seconds = len(hosts) * max(end - start, 1e-9)
    core_seconds = host_seconds * float(np.mean([host.core_count for host in hosts]))
    return {
        "Cores busy": f"{sum(counter.cpu_seconds for counter in counters) / core_seconds:.0%}",
        "With other processes": f"{sum(counter.host_cpu_seconds for counter in counters) / core_seconds:.0%}",
        "Disk stall": f"{sum(counter.disk_stall_seconds for counter in counters) / host_seconds:.0%}",
    }


def describe_link(
    coordinator: HostTimeline, remote_links: list[str], link_mbit: float, start: float, end: float
) -> str:
    """Returns the utilization of the busiest link toward the coordinator."""
    links = [coordinator.link_bytes[link] for link in remote_links if link in coordinator.link_bytes]
    sizes = [np.diff(np.interp((start, end), *samples.T))[0] for samples in links]
    return f"{max(sizes, default=0) * 8e-6 / link_mbit / max(end - start, 1e-9):.0%}"


def describe_role_step(hosts: list[HostTimeline], requests: dict[str, list[ServedRequest]]) -> dict[str, str]:
    """`requests` has one role's requests of one step, by host."""
    hosts = [host for host in hosts if host.name in requests]
    all_requests = [request for host_requests in requests.values() for request in host_requests]
    start = min(request.start_unix_seconds for request in all_requests)
    ends = [max(request.start_unix_seconds + request.seconds for request in requests[host.name]) for host in hosts]
    median_end, most_end, last_end = np.percentile(ends, (50, 90, 100), method="inverted_cdf")
    typical, slowest = 1000 * np.percentile([request.seconds for request in all_requests], (50, 99))
    serving_seconds = float(np.mean([host.measure_serving_seconds(start, most_end) for host in hosts]))
    last_host = hosts[int(np.argmax(ends))]
    last = last_host.measure_counters(start, last_end)
    median_cpu_seconds = np.median([host.measure_counters(start, last_end).cpu_seconds for host in hosts])
    return {
        "Start, s": f"{start:.2f}",
        "Half, 90%, last, s": f"{median_end:.2f}, {most_end:.2f}, {last_end:.2f}",
        "Request p50, p99, ms": f"{typical:.1f}, {slowest:.0f}",
        **describe_usage(hosts, start, most_end),
        "No request": f"{1 - serving_seconds / max(most_end - start, 1e-9):.0%}",
        "Last host: CPU s (median), disk stall s, s without a request": (
            f"{last.cpu_seconds:.2f} ({median_cpu_seconds:.2f}), {last.disk_stall_seconds:.2f}, "
            f"{last_end - start - last_host.measure_serving_seconds(start, last_end):.2f}"
        ),
    }


def select_requests(host: HostTimeline, step: str, roles: dict[str, str], role: str) -> list[ServedRequest]:
    operations = STEP_OPERATIONS.get(step, ())
    requests = [item for item in host.requests if roles[item.node] == role and item.operation in operations]
    if step != "assign":
        return requests
    # A node labels its rows in its longest request. Its last one arrives only when all nodes have finished.
    return list({item.node: item for item in sorted(requests, key=lambda item: item.seconds)}.values())


def build_phase_table(
    report: dict[str, Any], nodes: list[Node], hosts: list[HostTimeline], remote_links: list[str], link_mbit: float
) -> list[dict[str, str]]:
    """Returns a row for each step and role. The shares of sites and relays end when 90% of their hosts had finished."""
    roles = {node.name: node.role for node in nodes}
    (coordinator,) = (host for host in hosts if host.name == nodes[0].host)
    rows = []
    for step in report["steps"]:
        name, start, end = step["step"], step["start_seconds"], step["end_seconds"]
        for role in ("site", "relay"):
            requests = {host.name: selected for host in hosts if (selected := select_requests(host, name, roles, role))}
            if requests:
                rows.append({"Step": name, "Role": role} | describe_role_step(hosts, requests))
        rows.append(
            {"Step": name, "Role": "coordinator", "Start, s": f"{start:.2f}", "Half, 90%, last, s": f"{end:.2f}"}
            | describe_usage([coordinator], start, end)
            | {"Busiest link": describe_link(coordinator, remote_links, link_mbit, start, end)}
        )
    columns = dict.fromkeys(column for row in rows for column in row)
    return [{column: row.get(column, "") for column in columns} for row in rows]
