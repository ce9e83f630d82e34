"""The checks and the table row of one night."""

from collections.abc import Iterator

from harness.arrays import FloatArray
from harness.evaluation import check_output
from harness.nightly import check_accuracy
from harness.product import JobOutput
from harness.workload import ReferenceSample


def check_night(
    output: JobOutput, reference: ReferenceSample, previous_centers: FloatArray | None
) -> tuple[dict[str, str], list[str]]:
    """Prints the accuracy estimates. Returns the night's cells by column title, and its violations."""
    report = output.report
    violations = check_output(output, reference.row_count, report["parameters"]["k"])
    violations += check_accuracy(output, reference, report["parameters"]["epsilon"])
    row_count = report["coreset_row_count"]
    print(f"coreset: {row_count:,} rows, weight sum {output.weights.sum():,.3f}, digest {report['digest']}")
    for role, seconds in sorted(report.get("role_cpu_seconds", {}).items()):
        print(f"CPU time of role={role}: {seconds:.1f} s")
    sample = reference.measure_costs(output.centers)
    cells = {
        "Ingest, s": "" if report["ingest_seconds"] is None else f"{report['ingest_seconds']:.2f}",
        "Ingest between regions, MB": f"{report['ingest_bytes'] / 1e6:.2f}" if "ingest_bytes" in report else "",
        "Job, s": f"{report['job_seconds']:.2f}",
        "CPU s": f"{report['cpu_seconds']:.0f}" if "cpu_seconds" in report else "",
        "Between regions, MB": f"{report['bytes']['cross_region'] / 1e6:.2f}",
        "All links, MB": f"{report['bytes']['total'] / 1e6:.0f}",
        "Reused rows": f"{report['reuse']['row_count'] / report['coreset_row_count']:.1%}",
        "Cost ratio": f"{reference.estimate_cost_ratio(sample).value:.4f}",
        "Changed labels": "",
    }
    if previous_centers is not None:
        cells["Changed labels"] = f"{reference.estimate_changed_share(sample, previous_centers):.3%}"
    for role, size_bytes in report.get("peak_memory_bytes", {}).items():
        cells[f"{role.capitalize()}, MiB"] = f"{size_bytes / 2**20:.0f}"
    return cells, violations


def format_table(rows: list[dict[str, str]]) -> Iterator[str]:
    """Yields the lines of a Markdown table. All rows have the same keys."""
    widths = {title: max(len(title), *(len(row[title]) for row in rows)) for title in rows[0]}
    for row in ({title: title for title in widths}, {title: "-" * width for title, width in widths.items()}, *rows):
        yield f"| {' | '.join(row[title].rjust(width) for title, width in widths.items())} |"
