"""Lower bounds on each step's time, from the links and from this host's peak rates."""

import os
from pathlib import Path
from typing import Any

# Peak rates of one core at 3.3 GHz: two int8 multiplications a cycle, of 512 bits with VNNI and of 256 with AVX2; and
# its share of memory bandwidth.
INT8_PRODUCTS_PER_CYCLE = 128 if "avx512_vnni" in Path("/proc/cpuinfo").read_text() else 64
INT8_PRODUCTS_PER_CORE_SECOND = INT8_PRODUCTS_PER_CYCLE * 3.3e9
MEMORY_BYTES_PER_CORE_SECOND = 6e9
SKETCH_DIMENSION = 16
# Every row is compared with this many seeds. How many of the others it meets depends on the data, so none is counted.
PIVOT_COUNT = 256
# The nearest-center search compares at least this share of the columns.
PREFIX_SHARE = 0.25
# The solver's seeding compares at least this many rows per center with two candidates per center.
SOLVER_ROWS_PER_CENTER = 56
MIN_REFINEMENT_ROUND_COUNT = 2


def compute_roofline(report: dict[str, Any], link_mbit: float, link_rtt_ms: float) -> dict[str, float]:
    """Returns seconds by step, and for the whole job under "job". The job's own byte counts are taken as given.

    Within a step, one region can compute while another transmits, so only the slowest resource counts.
    """
    core_count = len(os.sched_getaffinity(0))
    round_trip = link_rtt_ms / 1000
    k, dimension = report["center_count"], report["dimension"]

    def time_products(product_count: float) -> float:
        return product_count / (core_count * INT8_PRODUCTS_PER_CORE_SECOND)

    def time_rows(row_count: float, column_count: int = dimension) -> float:
        return float(row_count * column_count * 4 / (core_count * MEMORY_BYTES_PER_CORE_SECOND))

    def time_transfer(*steps: str, directions: tuple[str, ...] = ("downstream_bytes", "upstream_bytes")) -> float:
        """Of the slowest link."""
        sizes = {"": 0}
        for link in report["links"]:
            if link["is_cross_region"] and link["step"] in steps:
                sizes[link["region"]] = sizes.get(link["region"], 0) + sum(link[key] for key in directions)
        return max(sizes.values()) * 8 / (link_mbit * 1e6) if link_mbit else 0.0

    seeding, reservoir_row_count = report["seeding"], report["reservoir_row_count"]
    sketch_pass = time_rows(report["point_count"], SKETCH_DIMENSION)
    pivot_scan = time_products(report["point_count"] * min(seeding["seed_count"], PIVOT_COUNT) * SKETCH_DIMENSION)
    # The coreset's first part needs both the plan and the assignment of the reservoir to the anchors.
    first_part = max(round_trip, time_products(reservoir_row_count * k * dimension * PREFIX_SHARE))
    solver_row_count = min(SOLVER_ROWS_PER_CENTER * k, report["coreset_row_count"])
    steps = {
        "pin": 3 * round_trip + time_transfer("pin"),  # TCP, TLS and the request.
        "seed": max(seeding["round_count"] * round_trip + time_transfer("seed"), pivot_scan, sketch_pass),
        "count": max(round_trip + time_transfer("count"), sketch_pass),
        "sample": max(round_trip + time_transfer("sample"), 2 * time_rows(reservoir_row_count)),
        "coreset": first_part + time_transfer("coreset", directions=("upstream_bytes",)),
        "solve": time_products(solver_row_count * 2 * k * dimension),
        "refine": max(
            MIN_REFINEMENT_ROUND_COUNT * round_trip + time_transfer("refine"), time_rows(reservoir_row_count)
        ),
        "check": 2 * time_rows(report["coreset_row_count"]),
        "store": 0.0,
    }
    # Solving and refining overlap the coreset's transfer, but the refinement's replies share its link.
    overlapped_seconds = first_part + max(
        time_transfer("coreset", "refine", directions=("upstream_bytes",)), steps["solve"] + steps["refine"]
    )
    serial_seconds = sum(steps[step] for step in ("pin", "seed", "count", "sample", "check"))
    return steps | {"job": serial_seconds + overlapped_seconds}
