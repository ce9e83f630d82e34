"""Records what a site holds after all jobs have been released. It runs on the site's host."""

import tomllib
from pathlib import Path

from history.api import ApiClient
from history.labels import try_export_labels
from history.operations import HistoryWriter
from history.programs import run_command


def find_store_directory(config_path: Path, site: str) -> Path:
    regions = tomllib.loads(config_path.read_text())["regions"]
    node = next(node for region in regions for node in region["sites"] if node["name"] == site)
    return config_path.parent / str(node["directory"])


def audit_site(config_path: Path, site: str, history: HistoryWriter) -> None:
    """Tries to export every `assign` job, done or not, and counts pins and label files."""
    for job in ApiClient(config_path).list_jobs():
        if job["kind"] == "assign":
            with history.record_operation("export", job_id=job["job_id"], site=site) as result:
                command_result, labels = try_export_labels(config_path, job["job_id"], site)
                result |= command_result | ({"digest": labels.compute_digest()} if labels else {})
    with history.record_operation("inventory", site=site) as result:
        versions = run_command("site-versions", "--config", config_path, "--site", site, "--json")["versions"]
        result["pin_count"] = sum(version["pin_count"] for version in versions)
        result["label_file_count"] = len(list(find_store_directory(config_path, site).glob("labels/*.labels")))
