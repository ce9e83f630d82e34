"""A case that hangs fails by name, and leaves no process."""

import os
import subprocess
import sys
from pathlib import Path

import psutil

from polling import wait_until

TEST_DIRECTORY = Path(__file__).parents[1]
HANGING_CASES = """
import subprocess
from pathlib import Path

import pytest


@pytest.fixture
def child(tmp_path):
    with subprocess.Popen(["sleep", "1000"]) as process:
        Path("process_id").write_text(str(process.pid))
        (tmp_path / "log.jsonl").write_text("last log line")
        yield process


def test_hangs(child):
    child.wait()


def test_fails_and_hangs_in_teardown(child):
    raise ValueError("first failure")
"""
LEAKING_CASES = """
import gc
import socket

import pytest


def test_leaks():
    gc.disable()
    cycle = [socket.socket()]
    cycle.append(cycle)


@pytest.mark.filterwarnings("error")
def test_collects():
    gc.collect()
"""


def run_cases(directory, source, *options):
    (directory / "test_cases.py").write_text(source)
    command = [sys.executable, "-m", "pytest", "-p", "failure_reporting", f"--basetemp={directory}/cases", *options]
    environment = os.environ | {"PYTHONPATH": str(TEST_DIRECTORY)}
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def has_ended(process_id):
    try:
        return psutil.Process(process_id).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_hanging_case_and_teardown_fail_by_name_with_stacks_and_logs(tmp_path):
    process = run_cases(tmp_path, HANGING_CASES, "--timeout=3")

    assert process.returncode == 1
    output = process.stdout.partition("= ERRORS =")[0]  # What precedes the summary.
    for text in ("FAILED in call: test_cases.py::test_hangs", "child.wait()", "sleep 1000", "first failure"):
        assert text in output
    assert "FAILED in teardown: test_cases.py::test_fails_and_hangs_in_teardown" in output
    wait_until(lambda: has_ended(int((tmp_path / "process_id").read_text())))
    assert "last log line" in output


def test_garbage_of_one_case_does_not_fail_the_next(tmp_path):
    process = run_cases(tmp_path, LEAKING_CASES)
    assert process.returncode == 0, process.stdout


def test_forbid_skips_fails_a_skipped_case_but_not_an_expected_failure(tmp_path):
    source = "import pytest\ndef test_skips(): pytest.skip()\n@pytest.mark.xfail\ndef test_fails(): assert False\n"
    assert "1 skipped, 1 xfailed" in run_cases(tmp_path, source).stdout
    assert "1 failed, 1 xfailed" in run_cases(tmp_path, source, "--forbid-skips").stdout


def test_launcher_returns_the_exit_status_and_ends_a_program_that_hangs():
    def run_program(timeout_seconds, *command):
        launcher = [sys.executable, TEST_DIRECTORY / "process_stacks.py", str(timeout_seconds)]
        return subprocess.run([*launcher, *command], capture_output=True, text=True)

    assert run_program(600, "sh", "-c", "exit 3").returncode == 3
    assert run_program(600, "sh", "-c", "kill -ABRT $$").returncode != 0
    process = run_program(1, "sleep", "1000")
    assert process.returncode == 1
    assert "sleep 1000" in process.stderr
