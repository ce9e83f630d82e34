"""The shell commands of docs/nightly.md, on a host that has only the CA certificate and the API token."""

import os
import re
import shutil
import subprocess
import sys

import pyarrow.parquet as pq
import pytest
from fleet import Fleet, write_table
from interface_support import REPOSITORY

from harness.product import BINARY_DIRECTORY

# The part of jq that the recipe uses.
JQ_PROGRAM = """
import fileinput, functools, json, sys
document = json.loads("".join(fileinput.input(sys.argv[3:])))
print(functools.reduce(dict.get, sys.argv[2].split()[0].split(".")[1:], document) or "")
"""


class OneRegionFleet(Fleet):
    A, B, C = SITES = ("east/a", "east/b", "east/c")


@pytest.fixture
def fleet(tmp_path):
    with OneRegionFleet(tmp_path) as fleet:
        yield fleet


def test_recipe_labels_each_window_with_late_rows_and_a_dead_node_and_is_safe_to_repeat(fleet, rows, tmp_path):
    text = re.sub(r"(?m)^day=.*", "", (REPOSITORY / "docs/nightly.md").read_text()).replace("--k 5000", "--k 4")
    text = text.replace('"/data/', f'"{fleet.input_root}/').replace('"/labels/', f'"{fleet.output_root}/')
    setup, recipe, late_ingest = re.findall(r"(?s)```sh(.*?)```", text)
    runbook = re.findall(r"(?s)## A site is down.*?```sh(.*?)```", (REPOSITORY / "docs/runbooks.md").read_text())[0]
    host = tmp_path / "scheduler"
    (host / "credentials").mkdir(parents=True)
    for name in ("cluster.toml", "credentials/ca.crt", "credentials/api_token"):
        shutil.copy(fleet.directory / name, host / name)
    environment = os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}", "JQ_PROGRAM": JQ_PROGRAM}

    def run_script(commands, day=1):
        script = f'jq() {{ "{sys.executable}" -c "$JQ_PROGRAM" "$@"; }}\n{commands}'
        days = {"day": f"2030-01-0{day}", "first": f"2030-01-0{max(1, day - 1)}"}
        return subprocess.run(["bash", "-c", script], env=environment | days, cwd=host, timeout=120).returncode

    assert run_script(setup) == 0
    fleet.client.set_copies(dead_node_seconds=2)
    segments = set()
    for day in (1, 2, 3):
        fleet.write_day(day, rows, fleet.SITES)
        if day == 3:
            for batch in (0, 1):
                for site in fleet.SITES:
                    (fleet.input_root / "late" / site / f"2030-01-02/{batch}").mkdir(parents=True)
                late_path = fleet.input_root / "late" / fleet.A / f"2030-01-02/{batch}/part-0.parquet"
                write_table(late_path, shopper=[1200 + batch], embedding=rows[batch : batch + 1].tolist())
                assert run_script(f"batch={batch}{late_ingest}", 2) == 0
            assert run_script(runbook) == 0
            fleet.set_node_state(fleet.A, "cut")
        assert run_script(recipe, day) == 0
        labels = pq.read_table(fleet.output_root / f"2030-01-0{day}").to_pydict()
        expected_ids = [index for index in range(1200) if day - 2 <= index % 400 // 100 < day]
        expected_ids += [1200, 1201] * (day == 3)
        assert sorted(labels["id"]) == expected_ids
        segments |= {(shopper % 4, label) for shopper, label in zip(labels["id"], labels["label"], strict=True)}
    assert len(segments) == 4
    assert run_script(runbook) == 0
    fleet.set_node_state(fleet.A, "up")
    jobs = fleet.client.list_jobs()
    assert jobs[0]["comparison_job_id"] == jobs[3]["job_id"]
    assert run_script(recipe, 3) == 0
    assert len(fleet.client.list_jobs()) == 6
    assert run_script(recipe, 4) == 2  # No site has that day.
    assert fleet.list_partition_names()[1:] == [["2030-01-02", "2030-01-03"]] * 2
