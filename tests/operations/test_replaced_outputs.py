"""An output that replaces a file is accessible to the same users."""

import os
import stat
import struct

import numpy as np
import pytest
from fleet import make_rows

from harness.product import run_command

ACL_ATTRIBUTE = "system.posix_acl_access"
OTHER_ID = 12345


def read_access_rights(directory):
    return {
        path.name: (
            stat.S_IMODE(path.stat().st_mode),
            path.stat().st_uid,
            path.stat().st_gid,
            ACL_ATTRIBUTE in os.listxattr(path) and os.getxattr(path, ACL_ATTRIBUTE),
        )
        for path in directory.iterdir()
    }


def set_private_mode(path):
    path.chmod(0o600)


def set_other_owner(path):
    if os.geteuid() != 0:
        pytest.skip("only root may change a file's owner")
    path.chmod(0o640)
    os.chown(path, OTHER_ID, OTHER_ID)


def set_reader_acl(path):
    """Sets user::rw-, user:OTHER_ID:r--, group::---, mask::r-- and other::---."""
    entries = [(1, 6, -1), (2, 4, OTHER_ID), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    os.setxattr(path, ACL_ATTRIBUTE, struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries))


@pytest.mark.parametrize("restrict_access", [set_private_mode, set_other_owner, set_reader_acl])
@pytest.mark.parametrize("output_format", ["npy", "parquet"])
def test_repeated_commands_keep_the_access_rights_of_their_outputs(fleet, tmp_path, restrict_access, output_format):
    fleet.ingest_everywhere(100)
    job_id = fleet.run_job()["job_id"]
    np.save(tmp_path / "rows.npy", make_rows(100))
    directory = tmp_path / "output"

    def write_outputs():
        fleet.run_command("fetch", job_id, output_directory=directory, format=output_format)
        run_command("predict", tmp_path / "rows.npy", model=directory / "model.cbor", output=directory / "rows.parquet")

    write_outputs()
    for path in directory.iterdir():
        restrict_access(path)
    expected_rights = read_access_rights(directory)
    write_outputs()
    assert read_access_rights(directory) == expected_rights
