"""A pytest plugin that ends hanging cases, and prints each failure with its nodes' logs as soon as it occurs.

It replaces pytest-timeout's timer, which leaves child processes running and omits the teardown of a failed case.
"""

import faulthandler
import gc
import signal
import sys
import threading
import time
import traceback
from contextlib import suppress

import pytest

from process_stacks import DEBUGGER_TIMEOUT_SECONDS, MAX_TRACED_PROCESS_COUNT, kill_descendants

TEARDOWN_TIMEOUT_SECONDS = 60
MAX_LOG_COUNT = 20
MAX_LOG_LINE_COUNT = 15
START_TIME = pytest.StashKey[float]()


def is_log(path):
    return "log" in path.name.split(".") and path.is_file()


def format_thread_stacks():
    names = {thread.ident: thread.name for thread in threading.enumerate()}
    return "".join(
        f"Thread {names.get(identifier)}\n{''.join(traceback.format_stack(frame, limit=12))}"
        for identifier, frame in sys._current_frames().items()
    )


@pytest.hookimpl(tryfirst=True)
def pytest_timeout_set_timer(item, settings):
    def fail_case(_signal_number, _frame):
        stacks = format_thread_stacks() + kill_descendants()
        signal.setitimer(signal.ITIMER_REAL, TEARDOWN_TIMEOUT_SECONDS)
        pytest.fail(f"{item.nodeid} did not end within timeout_seconds={settings.timeout}\n{stacks}", pytrace=False)

    signal.signal(signal.SIGALRM, fail_case)
    signal.setitimer(signal.ITIMER_REAL, settings.timeout)
    # A signal handler does not run while native code blocks. pytest-xdist names the case of a worker that exits.
    exit_seconds = settings.timeout + MAX_TRACED_PROCESS_COUNT * DEBUGGER_TIMEOUT_SECONDS + TEARDOWN_TIMEOUT_SECONDS
    faulthandler.dump_traceback_later(exit_seconds, exit=True, file=sys.__stderr__)
    return True


@pytest.hookimpl(tryfirst=True)
def pytest_timeout_cancel_timer():
    return True


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    if item.get_closest_marker("filterwarnings"):
        gc.collect()  # The finalizers of an earlier case's objects must not warn in this one.
    item.stash[START_TIME] = time.time() - 1  # File times come from a coarser clock.
    try:
        return (yield)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        faulthandler.cancel_dump_traceback_later()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.skipped and not hasattr(report, "wasxfail") and item.config.getoption("forbid_skips"):
        report.outcome, report.longrepr = "failed", f"skipped under --forbid-skips: {report.longrepr}"
    if report.failed:
        with suppress(OSError):
            paths = sorted(filter(is_log, item.config._tmp_path_factory.getbasetemp().rglob("*log*")))
            for path in [path for path in paths if path.stat().st_mtime >= item.stash[START_TIME]][:MAX_LOG_COUNT]:
                lines = path.read_text(errors="replace").splitlines()[-MAX_LOG_LINE_COUNT:]
                report.sections.append((f"end of {path}", "\n".join(lines)))
    return report


class FailurePrinter:
    def __init__(self, config):
        self.config = config

    def pytest_runtest_logreport(self, report):
        if report.failed:
            terminal = self.config.pluginmanager.get_plugin("terminalreporter")
            terminal.write_sep("_", f"FAILED in {report.when}: {report.nodeid}")
            terminal.write_line(report.longreprtext)
            for title, text in report.sections:
                terminal.write_sep("-", title)
                terminal.write_line(text)
            terminal.flush()


def pytest_addoption(parser):
    parser.addoption("--forbid-skips", action="store_true", help="fail each case that lacks a package or a capability")


def pytest_configure(config):
    if not hasattr(config, "workerinput"):
        config.pluginmanager.register(FailurePrinter(config))
