"""Lower bounds on each step's time, from the links and from this host's peak rates."""

import os
from pathlib import Path
from typing import Any

# Peak rates of one core at 3.3 GHz: two 512-bit VNNI instructions a cycle or, with AVX2, 32 int8 products a cycle; and
# its share of memory bandwidth.
INT8_PRODUCTS_PER_CYCLE = 128 if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else 32
INT8_PRODUCTS_PER_CORE_SECOND = INT8_PRODUCTS_PER_CYCLE * 3.3e9
MEMORY_BYTES_PER_CORE_SECOND = 6e9
SKETCH_DIMENSION = 16
# The solver sees about this many rows per center, and makes about this many unpruned passes' worth of products.
SOLVER_ROWS_PER_CENTER = 80
SOLVER_PASS_COUNT = 6
# Solving and refining can run entirely during the coreset's transfer.
OVERLAPPED_STEPS = ("solve", "refine")


def compute_roofline(report: dict[str, Any], link_mbit: float, link_rtt_ms: float) -> dict[str, float]:
    """Returns seconds by step, and for the whole job under "job". The job's own byte counts are taken as given."""
    core_count = len(os.sched_getaffinity(0))
    round_trip = link_rtt_ms / 1000
    k, dimension = report["center_count"], report["dimension"]

    def time_products(product_count: float) -> float:
        return product_count / (core_count * INT8_PRODUCTS_PER_CORE_SECOND)

    def time_rows(row_count: float) -> float:
        return float(row_count * dimension * 4 / (core_count * MEMORY_BYTES_PER_CORE_SECOND))

    def time_transfer(*steps: str, directions: tuple[str, ...] = ("downstream_bytes", "upstream_bytes")) -> float:
        """Of the slowest link."""
        sizes = {"": 0}
        for link in report["links"]:
            if link["is_cross_region"] and link["step"] in steps:
                sizes[link["region"]] = sizes.get(link["region"], 0) + sum(link[key] for key in directions)
        return max(sizes.values()) * 8 / (link_mbit * 1e6) if link_mbit else 0.0

    seeding, reservoir_row_count = report["seeding"], report["reservoir_row_count"]
    reservoir_pass = time_products(reservoir_row_count * k * dimension)
    # Seeding applies about half of the seeds, and counting the rest.
    half_scan = time_products(report["point_count"] * seeding["seed_count"] * SKETCH_DIMENSION) / 2
    steps = {
        "pin": 3 * round_trip + time_transfer("pin"),  # TCP, TLS and the request.
        "seed": seeding["round_count"] * round_trip + time_transfer("seed") + half_scan,
        "count": round_trip + time_transfer("count") + half_scan,
        "sample": round_trip + time_transfer("sample") + 2 * time_rows(reservoir_row_count),
        "coreset": round_trip
        + reservoir_pass
        + time_transfer("anchors", "coreset", "refine", directions=("upstream_bytes",)),
        "solve": SOLVER_PASS_COUNT * time_products(SOLVER_ROWS_PER_CENTER * k * k * dimension),
        "refine": 2 * round_trip + reservoir_pass + time_transfer("refine"),
        "check": 2 * time_rows(report["coreset_row_count"]),
        "store": 0.0,
    }
    serial_seconds = sum(seconds for step, seconds in steps.items() if step not in OVERLAPPED_STEPS)
    exposed_seconds = round_trip + reservoir_pass + sum(steps[step] for step in OVERLAPPED_STEPS) - steps["coreset"]
    return steps | {"job": serial_seconds + max(0.0, exposed_seconds)}
