"""The rules for a job's reported bytes."""

import math
import re
from collections import Counter
from collections.abc import Iterator

from history.model import Model
from history.operations import Json, Violation

BYTE_COUNTERS = ("total", "cross_region")
MAX_PLAN_GROWTH = 1.25  # Of an inherited plan's reservoir.
# The renewal reasons that a job finds before it fetches a reservoir.
EARLY_RENEWAL_PATTERN = re.compile("other regions have rows|of the weight is new|stored plan is missing")
RELEASE_DELAY_SECONDS = 2
RELEASE_BYTES_PER_CONNECTION = 2048  # A TLS handshake and one call.
HEARTBEAT_BYTES_PER_SECOND = 128  # Two heartbeats on one connection, at a progress timeout of 2 s.
MAX_ENCODED_BITS_PER_VALUE = 16  # Half of float32, including every message that is not a row.


def check_reported_bytes(report: Json) -> Iterator[Violation]:
    if report["kind"] == "recluster":
        if any(report["bytes"][key] for key in BYTE_COUNTERS):
            yield Violation("byte_budget", f"bytes={report['bytes']}, expected 0 for kind=recluster")
    elif not all(0 < report["bytes"][key] <= report["budget"][key] for key in BYTE_COUNTERS):
        yield Violation("byte_budget", f"bytes={report['bytes']}, expected at most budget={report['budget']}")
    link_sums = dict.fromkeys(BYTE_COUNTERS, 0)
    for link in report["links"]:
        for key in BYTE_COUNTERS if link["is_cross_region"] else ("total",):
            link_sums[key] += link["downstream_bytes"] + link["upstream_bytes"]
    if link_sums != report["bytes"]:
        yield Violation("byte_count", f"bytes={report['bytes']}, but the links sum to {link_sums}")


def check_encodings(report: Json) -> Iterator[Violation]:
    """Divides all that the sites and the relays sent in a job without faults by the reservoir's and coreset's sizes.

    No step is left out. Cached rows count as sent, so that the row cache cannot hide a wasteful encoding.
    A job that has abandoned an inherited plan has also fetched its reservoir, except after EARLY_RENEWAL_PATTERN.
    """
    renewal_reason = (report.get("plan") or {}).get("renewal_reason")
    has_abandoned_plan = renewal_reason and not EARLY_RENEWAL_PATTERN.search(renewal_reason)
    for is_site_link, key in ((True, "reservoir_row_count"), (False, "coreset_row_count")):
        step_sizes = Counter({"reuse": 0 if is_site_link else report["reuse"]["size_bytes"]})
        for link in report["links"]:
            step_sizes[link["step"]] += link["upstream_bytes"] if link["is_site_link"] == is_site_link else 0
        if is_site_link and has_abandoned_plan:
            step_sizes["sample"] = round(step_sizes["sample"] / (1 + MAX_PLAN_GROWTH))
        bits_per_value = 8 * step_sizes.total() / (report[key] * report["dimension"])
        if bits_per_value > MAX_ENCODED_BITS_PER_VALUE:
            sizes = f"{key}={report[key]} took bits_per_value={bits_per_value:.1f} with step_sizes={dict(step_sizes)}"
            yield Violation("encodings", f"{sizes}, expected at most {MAX_ENCODED_BITS_PER_VALUE}")


def check_metered_bytes(model: Model) -> Iterator[Violation]:
    """The reported bytes equal the emulator's count without notifications and log entries, or exceed it and say so."""
    calls = [call for log in model.get_operations("notifications") for call in log.result["calls"]]
    for call in calls:  # The coordinator states these sizes itself, so they must not be able to hide a job's bytes.
        connection_bytes = RELEASE_BYTES_PER_CONNECTION + HEARTBEAT_BYTES_PER_SECOND * (call["end"] - call["start"])
        limit_bytes = int(connection_bytes * (1 + max(call["site_count"], 1)))  # To the relay, and to each site.
        if not call["is_upper_bound"] and call["bytes"]["total"] > limit_bytes:
            yield Violation("byte_count", f"notification={call}, expected at most {limit_bytes} bytes")
    for meter in model.get_operations("meter"):
        for result in model.jobs[meter.result["job_id"]].get_results()[:1]:
            report = result["report"]
            # Reports omit the release, which the emulator has counted if it was read late.
            finish = report["finish_unix_ms"] / 1000
            is_late = meter.end > finish + RELEASE_DELAY_SECONDS
            # A call that overlaps a reading of the emulator, or that failed, may have been counted in part.
            possible = [call for call in calls if call["start"] < meter.end and call["end"] > meter.start]
            certain = [
                call
                for call in possible
                if report["submit_unix_ms"] / 1000 < call["start"] < call["end"] < finish and not call["is_upper_bound"]
            ]
            # A new leader restarts the log's counters, so that they no longer bound its traffic.
            has_new_leader = any(
                fault.arguments["role"] == "coordinator" and fault.start < meter.end and fault.end > meter.start
                for fault in model.get_operations("fault")
            )
            for key in BYTE_COUNTERS:
                allowance = RELEASE_BYTES_PER_CONNECTION * meter.result["connection_counts"][key] if is_late else 0
                allowance += math.inf if has_new_leader else meter.result["log_bytes"][key]
                min_bytes, max_bytes = (sum(call["bytes"][key] for call in group) for group in (certain, possible))
                other_bytes = meter.result["bytes"][key] - report["bytes"][key]
                if other_bytes > max_bytes + allowance or (
                    other_bytes < min_bytes and not report["bytes_are_upper_bound"]
                ):
                    counts = (
                        f"{key}={report['bytes'][key]} and notifications took {min_bytes} to {max_bytes} bytes, "
                        f"but the emulator counted {meter.result['bytes'][key]}"
                    )
                    yield Violation("byte_count", f"job_id={report['job_id']}: {counts}")
