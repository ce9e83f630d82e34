"""Lower bounds on each step's time, from the links, the disks and the cores' peak rates."""

import os
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

# Peak rates of one core at 3.3 GHz: two int8 multiplications a cycle, of 512 bits with VNNI and of 256 with AVX2; and
# its share of memory bandwidth.
INT8_PRODUCTS_PER_CYCLE = 128 if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else 64
INT8_PRODUCTS_PER_CORE_SECOND = INT8_PRODUCTS_PER_CYCLE * 3.3e9
MEMORY_BYTES_PER_CORE_SECOND = 6e9
# Measured on one Zen 5 core with AVX-512, at d = 256 and without a covariance.
QUANTIZED_VALUES_PER_CORE_SECOND, CODED_VALUES_PER_CORE_SECOND = 280e6, 380e6
STORE_BYTES_PER_SECOND = 1e9
SKETCH_DIMENSION = 16
# Every row is compared with this many seeds. How many of the others it meets depends on the data, so none is counted.
PIVOT_COUNT = 256
# The nearest-center search is assumed to compare this share of the columns.
PREFIX_SHARE = 0.25
HOST_CORE_COUNT = len(os.sched_getaffinity(0))
# These steps may run while the coreset is sent, and their replies share its link.
OVERLAPPED_STEPS = ("coreset", "solve", "refine", "centers", "calibrate", "store")


@dataclass(frozen=True)
class Hardware:
    """Core counts are sums over a role's nodes. By default, all nodes share this host, and disks are cached."""

    link_mbit: float
    link_rtt_ms: float
    site_core_count: int = HOST_CORE_COUNT
    relay_core_count: int = HOST_CORE_COUNT
    coordinator_core_count: int = HOST_CORE_COUNT
    site_disk_bytes_per_second: float = float("inf")


def compute_roofline(report: dict[str, Any], hardware: Hardware) -> dict[str, float]:
    """Returns seconds by step, and for the whole job under "job". The job's own row and byte counts are taken as given.

    Within a step, one region can compute while another transmits, so only the slowest resource counts.
    """
    k, dimension, seeding = report["center_count"], report["dimension"], report["seeding"]
    reservoir_row_count, coreset_row_count = report["reservoir_row_count"], report["coreset_row_count"]
    index_row_count = seeding.get("index_row_count") or report["point_count"]
    sites, relays, coordinator = hardware.site_core_count, hardware.relay_core_count, hardware.coordinator_core_count

    def time_pass(row_count: float, column_count: int = dimension) -> float:
        return row_count * column_count * 4 / MEMORY_BYTES_PER_CORE_SECOND

    def time_search(row_count: float) -> float:
        return float(
            max(row_count * k * dimension * PREFIX_SHARE / INT8_PRODUCTS_PER_CORE_SECOND, time_pass(row_count))
        )

    def time_transfer(*steps: str, directions: tuple[str, ...] = ("downstream_bytes", "upstream_bytes")) -> float:
        """Of the slowest link."""
        sizes: Counter[str] = Counter()
        for link in report["links"]:
            if link["is_cross_region"] and link["step"] in steps:
                sizes[link["region"]] += sum(link[key] for key in directions)
        return max(sizes.values(), default=0) * 8 / (hardware.link_mbit * 1e6) if hardware.link_mbit else 0.0

    pivot_product_count = index_row_count * min(seeding["seed_count"], PIVOT_COUNT) * SKETCH_DIMENSION
    coding_seconds = coreset_row_count * dimension / CODED_VALUES_PER_CORE_SECOND
    # The round trips of each step, then the seconds of each other resource.
    demands: dict[str, tuple[float, ...]] = {
        "pin": (1,),
        "measure": (1,),
        "seed": (
            seeding["round_count"],
            seeding.get("read_size_bytes", 0) / hardware.site_disk_bytes_per_second,
            (time_pass(index_row_count) + pivot_product_count / INT8_PRODUCTS_PER_CORE_SECOND) / sites,
        ),
        "count": (1, time_pass(index_row_count, SKETCH_DIMENSION) / sites),
        "sample": (1, time_pass(reservoir_row_count) / sites, time_pass(reservoir_row_count) / relays),
        "anchors": (1, time_search(reservoir_row_count) / relays),
        "coreset": (
            1,
            coreset_row_count * dimension / QUANTIZED_VALUES_PER_CORE_SECOND / sites,
            (coding_seconds + time_pass(coreset_row_count)) / coordinator,
        ),
        "solve": (0, time_search(coreset_row_count) / coordinator),
        "refine": (1, time_pass(reservoir_row_count) / relays),
        "centers": (1,),
        "calibrate": (0, time_pass(coreset_row_count) / coordinator),
        "store": (0, coreset_row_count * dimension * 3 / 8 / STORE_BYTES_PER_SECOND),  # At least 3 bits a value.
    }
    seconds = {}
    for step in (step["step"] for step in report["steps"]):
        round_trip_count, *resource_seconds = demands.get(step, (0,))
        seconds[step] = max([round_trip_count * hardware.link_rtt_ms / 1000 + time_transfer(step), *resource_seconds])
    overlapped_seconds = max(
        time_transfer(*OVERLAPPED_STEPS, directions=("upstream_bytes",)),
        sum(seconds.get(step, 0) for step in ("solve", "refine", "calibrate")),
        *(seconds.get(step, 0) for step in OVERLAPPED_STEPS),
    )
    serial_seconds = sum(value for step, value in seconds.items() if step not in OVERLAPPED_STEPS)
    return seconds | {"job": serial_seconds + overlapped_seconds}
