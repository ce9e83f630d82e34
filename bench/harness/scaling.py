"""Measures one job's time, bytes, CPU time and memory on a local cluster, beside its estimate: bench/scaling."""

import argparse
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from harness.process_usage import ProcessUsage, read_process_usage
from harness.product import build_command, run_command

ROLES = ("site", "relay", "coordinator")
IDLE_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 0.05
MAX_SAMPLED_SITE_COUNT = 16  # Memory is sampled during the job at this many sites, which include the largest.


def read_usages(nodes: list[dict[str, Any]]) -> dict[str, ProcessUsage]:
    return {node["name"]: usage for node in nodes if (usage := read_process_usage(node["process_id"]))}


def measure_job(config_path: Path, nodes: list[dict[str, Any]], k: int) -> None:
    sites = sorted((node for node in nodes if node["role"] == "site"), key=lambda node: node["name"].split("/")[1])
    sampled_nodes = sites[:MAX_SAMPLED_SITE_COUNT] + [node for node in nodes if node["role"] != "site"]
    estimate = json.loads(run_command("estimate", config=config_path, k=k, json=True))
    before = read_usages(nodes)
    peak_bytes = dict.fromkeys(before, 0)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_command, "submit", config=config_path, k=k, seed=1, wait=True, json=True)
        while not future.done():
            for name, usage in read_usages(sampled_nodes).items():
                peak_bytes[name] = max(peak_bytes[name], usage.anonymous_bytes)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    job, after = json.loads(future.result()), read_usages(nodes)

    print(f"job time: {job['job_seconds']:.1f} s (estimate {estimate['seconds']['total']:.1f})")
    print("steps:", ", ".join("{step} {start_seconds:.1f}-{end_seconds:.1f}".format(**step) for step in job["steps"]))
    for key in ("total", "cross_region"):
        print(f"bytes.{key}: {job['bytes'][key] / 1e6:,.1f} MB (estimate {estimate['bytes'][key] / 1e6:,.1f})")
    for role in ROLES:
        names = [node["name"] for node in nodes if node["role"] == role]
        seconds = [after[name].cpu_seconds - before[name].cpu_seconds for name in names]
        peak_mib = max(max(peak_bytes[name], after[name].anonymous_bytes) for name in names) / 2**20
        line = f"{role}: CPU {sum(seconds):.1f} s in all, {max(seconds):.1f} s largest; memory {peak_mib:,.0f} MiB"
        print(line if role == "site" else f"{line} (estimate {estimate['memory_bytes'][role] / 2**20:,.0f})")


def measure_cluster(directory: Path, k: int) -> None:
    input_directory, cluster_directory = directory / "input", directory / "cluster"
    config_path = cluster_directory / "cluster.toml"
    options = {"directory": cluster_directory, "layout": input_directory, "link_mbit": 20, "link_rtt_ms": 150}
    start_time = time.monotonic()
    command = build_command("cluster", "up", json=True, threads=8, **options)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as cluster:
        try:
            assert cluster.stdout
            nodes = json.loads(cluster.stdout.readline())["nodes"]
            print(f"cluster start: {time.monotonic() - start_time:.1f} s")
            sites = [node for node in nodes if node["role"] == "site"]
            before = read_usages(nodes)
            time.sleep(IDLE_SECONDS)
            after = read_usages(nodes)
            cpu_seconds = sum(after[name].cpu_seconds - usage.cpu_seconds for name, usage in before.items())
            site_mib = max(after[site["name"]].anonymous_bytes for site in sites) / 2**20
            print(f"idle: CPU {cpu_seconds:.2f} s in {IDLE_SECONDS} s; site memory {site_mib:.1f} MiB", flush=True)

            def ingest_site(name: str) -> None:
                run_command("ingest", input_directory / name / "rows.synthetic", config=config_path, site=name)

            with ThreadPoolExecutor(8) as executor:
                list(executor.map(ingest_site, (site["name"] for site in sites)))
            measure_job(config_path, nodes, k)
        finally:
            cluster.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(prog="bench/scaling", description="Rows are generated on read.")
    for name, default in {"sites": 100, "rows": 5_000_000, "k": 500, "dimension": 64}.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default {default}")
    arguments = parser.parse_args()
    print(vars(arguments), flush=True)
    with TemporaryDirectory(prefix="coreset-scaling-") as directory:
        run_command("generate", on_read=True, seed=1, output_directory=Path(directory) / "input", **vars(arguments))
        measure_cluster(Path(directory), arguments.k)


if __name__ == "__main__":
    main()
