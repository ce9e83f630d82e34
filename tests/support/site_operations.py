"""Controls when a site runs its part of an operation."""

import fcntl
import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

from interface_support import REPOSITORY

from harness.product import build_command


def list_site_states(client, operation):
    return [site["state"] for site in client.get_operation(operation["operation_id"])["sites"]]


def list_child_ids(process_id):
    def is_child(path):
        try:
            return f"\nPPid:\t{process_id}\n" in path.read_text()
        except OSError:
            return False

    return [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/status") if is_child(path)]


@contextmanager
def hold_writer_lock(disk):
    descriptor = os.open(next(disk.rglob("*.header")).parent, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def run_site_process(fleet, site, operation, fields):
    """Runs the process that the daemon would start, so that its report is lost. Returns its SiteStatus as text."""

    def run_protoc(option, message):
        return subprocess.check_output(["protoc", option, "proto/operation.proto"], input=message, cwd=REPOSITORY)

    text = f'operation_id: "{operation["operation_id"]}" {fields}'
    message = run_protoc("--encode=coreset.proto.SiteOperation", text.encode())
    command = build_command("site-operation", config=fleet.config_path, site=site)
    return run_protoc("--decode=coreset.proto.SiteStatus", subprocess.check_output(command, input=message)).decode()
