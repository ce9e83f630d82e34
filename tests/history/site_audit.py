"""Records what a node holds after all jobs have been released. It runs on the node's host."""

import time
import tomllib
from dataclasses import asdict
from pathlib import Path

from history.api import ApiClient
from history.labels import try_export_labels
from history.operations import HistoryWriter, read_operations
from history.partitions import Catalog, fetch_catalog, find_markers, list_registered_files, make_partition, should_purge
from history.programs import run_command
from history.workload import REVISION_COUNT, Workload

PURGE_SECONDS = 90  # Covers the longest interval between retries of a release, or of a purge at another holder.


def find_store_directory(config_path: Path, site: str) -> Path:
    regions = tomllib.loads(config_path.read_text())["regions"]
    node = next(node for region in regions for node in region["sites"] if node["name"] == site)
    return config_path.parent / str(node["directory"])


def list_purged_markers(workload: Workload, catalog: Catalog) -> set[int]:
    """Returns the markers of the contents that the random clients have removed with a purge, if they ever existed."""
    return {
        workload.make_marker(batch)
        for site, batches in catalog.items()
        for day in range(1 + max(batch.day for batch in batches))
        for revision in range(REVISION_COUNT)
        if (batch := make_partition(workload, site, day, revision)) not in batches and should_purge(workload, batch)
    }


def search_store(workload: Workload, config_path: Path, holder: str, history: HistoryWriter) -> None:
    """Waits for the purges at other holders to arrive, and runs no command that would apply them."""
    sites, store_directory = workload.list_held_sites(holder), find_store_directory(config_path, holder)
    with history.record_operation("search", holder=holder, sites=sites) as result:
        catalog = fetch_catalog(workload, ApiClient(config_path))
        purged_markers, deadline = list_purged_markers(workload, catalog), time.monotonic() + PURGE_SECONDS
        while purged_markers.intersection(find_markers(store_directory)) and time.monotonic() < deadline:
            time.sleep(0.5)
        result["markers"] = find_markers(store_directory)
        result["registered_markers"] = find_markers(store_directory, list_registered_files)
        result["catalog"] = {
            site: [{"batch": asdict(batch), "holders": holders} for batch, holders in catalog[site].items()]
            for site in sites
        }


def audit_site(workload: Workload, config_path: Path, holder: str, history: HistoryWriter) -> None:
    """Tries to export every `assign` job, done or not, and counts the pins and label files of the node's own site."""
    if workload.has_nights:
        search_store(workload, config_path, holder, history)
    for job in ApiClient(config_path).list_jobs():
        for site in workload.list_held_sites(holder) if job["kind"] == "assign" else ():
            with history.record_operation("export", job_id=job["job_id"], site=site, holder=holder) as result:
                command_result, labels = try_export_labels(config_path, job["job_id"], site, holder)
                result |= command_result | ({"digest": labels.compute_digest()} if labels else {})
    with history.record_operation("inventory", site=holder) as result:
        versions = run_command("site-versions", "--config", config_path, "--site", holder, "--json")["versions"]
        result["pin_count"] = sum(version["pin_count"] for version in versions)
        result["label_file_count"] = len(list(find_store_directory(config_path, holder).glob("labels/*.labels")))


def erase_affected_jobs(config_path: Path, history_directory: Path, history: HistoryWriter) -> None:
    """Deletes the jobs that this host's purges listed, and their dependents. Run it after every other audit."""
    api = ApiClient(config_path)
    changes = [change for change in read_operations(history_directory.glob("*.history")) if change.kind == "change"]
    pending = {job_id for change in changes for job_id in change.result.get("output", {}).get("affected_job_ids", ())}
    with history.record_operation("erase") as result:
        result["job_ids"] = []
        while pending := pending.difference(result["job_ids"]):
            result["job_ids"].append(job_id := pending.pop())
            pending.update(api.call("DELETE", f"/v1/jobs/{job_id}").parse_json()["dependent_job_ids"])
