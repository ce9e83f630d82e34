"""Reports where the processes of a test hang, and ends them.

CTest starts each test program as `process_stacks.py TIMEOUT_SECONDS PROGRAM [ARGUMENT...]`.
"""

import shutil
import subprocess
import sys
from contextlib import suppress

import psutil

MAX_TRACED_PROCESS_COUNT = 16
DEBUGGER_TIMEOUT_SECONDS = 20


def read_stacks(process):
    """Returns the command line and state of `process`, and with gdb the stack of each thread."""
    text = f"process_id={process.pid}"
    with suppress(psutil.Error, subprocess.TimeoutExpired):
        text += f" ({process.status()}): {' '.join(process.cmdline())}\n"
        if shutil.which("gdb"):
            command = ["gdb", "--batch", "--nx", f"--pid={process.pid}", "--eval-command=thread apply all backtrace 16"]
            output = subprocess.run(
                command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=DEBUGGER_TIMEOUT_SECONDS
            ).stdout
            text += "".join(line[:200] + "\n" for line in output.splitlines() if line.startswith(("Thread", "#")))
    return text


def kill_descendants():
    """Sends SIGKILL to every descendant of this process, and returns the stacks that they had."""
    processes = psutil.Process().children(recursive=True)
    stacks = "\n".join(map(read_stacks, processes[:MAX_TRACED_PROCESS_COUNT]))
    for process in {*processes, *psutil.Process().children(recursive=True)}:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    return stacks


def run_program(timeout_seconds, command):
    try:
        return subprocess.Popen(command).wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        sys.exit(f"\nThe last case above did not end within timeout_seconds={timeout_seconds}\n{kill_descendants()}")


if __name__ == "__main__":
    sys.exit(run_program(float(sys.argv[1]), sys.argv[2:]))
