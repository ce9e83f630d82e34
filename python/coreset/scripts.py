"""The commands `coreset` and `coresetd` that pip installs."""

import os
import signal
import sys
from typing import NoReturn

from coreset.program import BUNDLED_PROGRAM


def execute_program(name: str) -> NoReturn:
    # The interpreter ignores these, and the program would inherit that.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(BUNDLED_PROGRAM.with_name(name), [name, *sys.argv[1:]])


def run_coreset() -> NoReturn:
    execute_program("coreset")


def run_coresetd() -> NoReturn:
    execute_program("coresetd")
