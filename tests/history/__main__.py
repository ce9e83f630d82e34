"""Records histories of clients under faults, and checks them against the promises. See docs/testing.md."""

import argparse
import json
import sys
from dataclasses import fields
from pathlib import Path

from history.api import ApiClient
from history.catalog.run import CatalogOptions, record_catalog_run
from history.fleet.run import FleetOptions, record_fleet_run
from history.ingest_client import IngestClient
from history.local_run import RunOptions, record_local_run
from history.night_client import get_job_client_type
from history.operations import HistoryWriter
from history.partition_client import PartitionClient
from history.site_audit import audit_site, erase_affected_jobs
from history.workload import read_workload


def add_options(
    parser: argparse.ArgumentParser, options_type: type[RunOptions | CatalogOptions | FleetOptions]
) -> None:
    choices = {"job_store": ("sqlite", "postgresql"), "workload": ("appends", "nights")}
    for option in fields(options_type):
        flag = "--" + option.name.replace("_", "-")
        if option.default is False:
            parser.add_argument(flag, action="store_true")
        else:
            value_type, values = type(option.default), choices.get(option.name)
            parser.add_argument(flag, type=value_type, default=option.default, choices=values, help="%(default)s")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("tests/check-history", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a history on this host in a new directory, then check it")
    add_options(run, RunOptions)
    catalog = commands.add_parser("catalog", help="likewise, with concurrent commands and damage to the catalog's log")
    add_options(catalog, CatalogOptions)
    fleet = commands.add_parser("fleet", help="likewise, with nights of --all-sites commands, series and copies")
    add_options(fleet, FleetOptions)
    ingest = commands.add_parser("ingest", help="load one site of a running cluster, then keep changing its data")
    ingest.add_argument("--site", required=True)
    jobs = commands.add_parser("jobs", help="run jobs on a running cluster, one at a time")
    jobs.add_argument("--name", required=True, help="unique among the job clients of a run")
    audit = commands.add_parser("audit", help="read every job again, after the clients and the faults have ended")
    audit.add_argument("--site", help="audit this site's labels and pins instead; run it on the site's host")
    audit.add_argument("--lost-node", action="store_true", help="do not wait for releases, since a node is gone")
    erase = commands.add_parser("erase", help="delete the jobs that this host's purges listed, after every audit")
    check = commands.add_parser("check", help="check the histories in and below a directory")
    for command in (ingest, jobs, audit, erase):
        command.add_argument("--config", type=Path, required=True, help="the cluster's TOML file")
    for command in (run, catalog, fleet, ingest, jobs, audit, erase, check):
        command.add_argument("directory", type=Path, help="holds workload.json and the histories")
    return parser.parse_args()


def run_client(arguments: argparse.Namespace) -> None:
    """`ingest` and `jobs` end once the file `stop` exists in the directory."""
    workload = read_workload(arguments.directory / "workload.json")
    should_stop = (arguments.directory / "stop").exists
    if arguments.command == "ingest":
        history = HistoryWriter(arguments.directory / f"site-{workload.sites.index(arguments.site)}.history")
        client_type = PartitionClient if workload.has_nights else IngestClient
        ingest_client = client_type(workload, arguments.config, arguments.site, history)
        ingest_client.load_datasets()
        ingest_client.run(should_stop)
        return
    if arguments.command == "audit" and arguments.site:
        history = HistoryWriter(arguments.directory / f"labels-{workload.sites.index(arguments.site)}.history")
        audit_site(workload, arguments.config, arguments.site, history)
        return
    if arguments.command == "erase":
        erase_affected_jobs(arguments.config, arguments.directory, HistoryWriter(arguments.directory / "erase.history"))
        return
    name = arguments.name if arguments.command == "jobs" else "audit"
    history = HistoryWriter(arguments.directory / f"{name}.history")
    job_client = get_job_client_type(workload)(workload, ApiClient(arguments.config), name, history)
    if arguments.command == "audit":
        job_client.audit_jobs(arguments.lost_node)
        return
    while not should_stop():
        job_client.run_random_job()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "run":
        options = RunOptions(**{option.name: getattr(arguments, option.name) for option in fields(RunOptions)})
        record_local_run(options, arguments.directory.resolve())
    elif arguments.command == "catalog":
        values = {option.name: getattr(arguments, option.name) for option in fields(CatalogOptions)}
        record_catalog_run(CatalogOptions(**values), arguments.directory.resolve())
    elif arguments.command == "fleet":
        values = {option.name: getattr(arguments, option.name) for option in fields(FleetOptions)}
        record_fleet_run(FleetOptions(**values), arguments.directory.resolve())
    elif arguments.command != "check":
        run_client(arguments)
        return 0
    from history.verdict import check_directory  # The clients' hosts need neither SciPy nor scikit-learn.

    verdict = check_directory(arguments.directory)
    print(json.dumps(verdict.summary, indent=2))
    for violation in verdict.violations:
        print(f"{violation.rule}: {violation.message}")
    print(f"violation_count={len(verdict.violations)}")
    return 1 if verdict.violations else 0


sys.exit(main())
