"""A disk that can be listed and read, but fails its writes."""

import ctypes
import errno
import struct
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from fleet import make_rows
from restorable_deployment import with_sqlite

from polling import wait_until

PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2
SYS_PWRITE64 = 18


def fail_writes():
    """Makes pwrite fail with EIO in this thread, and in the processes that it starts."""
    instructions = [
        (0x20, 0, 0, 0),  # Load the system call's number.
        (0x15, 0, 1, SYS_PWRITE64),  # Skip the next instruction for any other.
        (0x06, 0, 0, 0x50000 | errno.EIO),  # Return SECCOMP_RET_ERRNO.
        (0x06, 0, 0, 0x7FFF0000),  # Return SECCOMP_RET_ALLOW.
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *instruction) for instruction in instructions))
    library = ctypes.CDLL(None)
    assert library.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert library.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0


@with_sqlite
def test_ingest_moves_to_another_holder(deployment, tmp_path):
    deployment.node_keys = dict.fromkeys("ab", f', input_roots = ["{tmp_path / "input"}"]')
    deployment.configure_sites("ab")
    client = deployment.create_client()
    client.set_copies(2)
    wait_until(lambda: client.get_copies()["missing_copy_count"] == 0)
    with ThreadPoolExecutor(initializer=fail_writes) as executor:
        executor.submit(deployment.restart_nodes, "a").result()
    (tmp_path / "input/a").mkdir(parents=True)
    np.save(tmp_path / "input/a/rows.npy", make_rows(50))
    operation = client.ingest_files(tmp_path / "input/{site}/rows.npy", sites=["a"], partition="day")
    wait_until(lambda: client.get_operation(operation["operation_id"])["state"] != "running")
    (site,) = client.get_operation(operation["operation_id"])["sites"]
    assert (site["holder"], site["added_row_count"]) == ("b", 50)
