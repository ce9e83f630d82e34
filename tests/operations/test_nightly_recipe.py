"""The shell commands of docs/nightly.md, at one site, apart from its ingest and export."""

import os
import re
import shutil
import subprocess
import sys

from fleet import Fleet
from interface_support import REPOSITORY

from harness.product import BINARY_DIRECTORY

PREAMBLE = f"""jq() {{ "{sys.executable}" -c "import json, sys; print(json.load(sys.stdin)['job_id'])"; }}
"""


def test_recipe_runs_on_the_first_night_and_the_next(fleet, tmp_path):
    recipe = (REPOSITORY / "docs/nightly.md").read_text().split("```sh")[1].split("```")[0]
    recipe = re.sub(r"(?m)^(day=|coreset ingest|coreset export-labels).*", "", recipe).replace("--k 5000", "--k 2")
    # A site's host has no API token.
    site_config_path = fleet.config_path.with_name("site.toml")
    shutil.copytree(
        fleet.config_path.with_name("credentials"), tmp_path / "keys", ignore=shutil.ignore_patterns("*_token")
    )
    config = re.sub(r"(?m)^credentials_directory.*", "", fleet.config_path.read_text())
    site_config_path.write_text(f'credentials_directory = "{tmp_path / "keys"}"\n{config}')
    recipe = recipe.replace("# 3.", f"CORESET_CONFIG='{site_config_path}' # 3.")
    environment = os.environ | {
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
        "CORESET_CONFIG": str(fleet.config_path),
        "SITE": Fleet.A,
        "LAST_JOB": "",
    }
    for day in (1, 2):
        fleet.ingest_everywhere(30 * day, partition=f"day{day}")
        environment |= {"day": f"day{day}", "first": f"day{day}", "expired": f"day{day - 1}"}
        command = ["bash", "-c", f"{PREAMBLE}{recipe}echo $job"]
        output = subprocess.check_output(command, env=environment, cwd=tmp_path, text=True, timeout=120)
        environment["LAST_JOB"] = output.split()[-1]
    assert (tmp_path / "moves.parquet").exists()
    command = ["bash", "-c", PREAMBLE + recipe.replace("3600", "1")]
    environment |= {"day": "day3", "first": "day3", "expired": "day2"}  # No site has that day.
    assert subprocess.run(command, env=environment, cwd=tmp_path, timeout=120).returncode == 3
    assert [partition["name"] for partition in fleet.client.list_partitions()[0]["partitions"]] == ["day2"]
