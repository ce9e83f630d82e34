"""The shell commands of docs/nightly.md, on a host that has only the CA certificate and the API token."""

import os
import re
import shutil
import subprocess
import sys

import pyarrow.parquet as pq
from interface_support import REPOSITORY

from harness.product import BINARY_DIRECTORY

# The part of jq that the recipe uses.
JQ_PROGRAM = """
import fileinput, functools, json, sys
document = json.loads("".join(fileinput.input(sys.argv[3:])))
print(functools.reduce(dict.get, sys.argv[2].split()[0].split(".")[1:], document) or "")
"""


def test_recipe_labels_each_window_keeps_the_segment_ids_and_is_safe_to_repeat(fleet, rows, tmp_path):
    recipe = (REPOSITORY / "docs/nightly.md").read_text().split("```sh")[1].split("```")[0]
    recipe = re.sub(r"(?m)^day=.*", "", recipe).replace("--k 5000", "--k 4")
    recipe = recipe.replace('"/data/', f'"{fleet.input_root}/').replace('"/labels/', f'"{fleet.output_root}/')
    host = tmp_path / "scheduler"
    (host / "credentials").mkdir(parents=True)
    for name in ("cluster.toml", "credentials/ca.crt", "credentials/api_token"):
        shutil.copy(fleet.directory / name, host / name)
    environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}", "JQ_PROGRAM": JQ_PROGRAM}

    def run_night(day):
        script = f'jq() {{ "{sys.executable}" -c "$JQ_PROGRAM" "$@"; }}\n{recipe}'
        days = {"day": f"2030-01-0{day}", "first": f"2030-01-0{max(1, day - 1)}"}
        return subprocess.run(["bash", "-c", script], env=environment | days, cwd=host, timeout=120).returncode

    segments = set()
    for day in (1, 2, 3):
        fleet.write_day(day, rows)
        assert run_night(day) == 0
        labels = pq.read_table(fleet.output_root / f"2030-01-0{day}").to_pydict()
        assert sorted(labels["id"]) == [index for index in range(1200) if day - 2 <= index % 400 // 100 < day]
        segments |= {(shopper % 4, label) for shopper, label in zip(labels["id"], labels["label"], strict=True)}
    assert len(segments) == 4
    jobs = fleet.client.list_jobs()
    assert jobs[0]["comparison_job_id"] == jobs[3]["job_id"]
    assert run_night(3) == 0
    assert len(fleet.client.list_jobs()) == 6
    assert run_night(4) == 2  # No site has that day.
    assert fleet.list_partition_names() == [["2030-01-02", "2030-01-03"]] * 3
