"""Commands that are suspended at their commit, so that a test can overtake or kill them there."""

import subprocess
import threading
import tomllib
import uuid
from contextlib import ExitStack

from pausing_proxy import run_pausing_proxy

from harness.product import build_command
from polling import wait_until


class PausedCommand(ExitStack):
    """Runs `coreset` until `should_pause(is_request)` holds for its traffic to the coordinator.

    Leaving the context kills the process, and discards the bytes that were not forwarded.
    """

    def __init__(self, config_path, should_pause, *arguments, **options):
        super().__init__()
        is_paused = threading.Event()
        self.is_resumed = threading.Event()

        def wait_before_forwarding(is_request):
            if not self.is_resumed.is_set() and should_pause(is_request):
                is_paused.set()
                self.is_resumed.wait()
                if self.process.returncode is not None:
                    raise ConnectionError

        config = config_path.read_text()
        address = tomllib.loads(config)["coordinators"][0]["address"]
        with ExitStack() as stack:
            proxy_address = stack.enter_context(run_pausing_proxy(address, wait_before_forwarding))
            stack.callback(self.is_resumed.set)
            proxy_config_path = config_path.with_name(f"proxy-{uuid.uuid4().hex}.toml")
            proxy_config_path.write_text(config.replace(f'"{address}"', f'"{proxy_address}"'))
            command = build_command(*arguments, config=proxy_config_path, **options)
            self.process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
            stack.callback(self.process.kill)
            wait_until(lambda: is_paused.is_set() or self.process.poll() is not None)
            assert is_paused.is_set(), self.process.stderr.read()
            self.push(stack.pop_all())

    def finish_command(self):
        """Returns the exit code, and sets `error_output`."""
        self.is_resumed.set()
        self.error_output = self.process.communicate(timeout=120)[1]
        return self.process.returncode


def pause_ingest(config_path, disk, *arguments, **options):
    """Pauses an ingest that has written a new object to `disk`, before it sends its command."""
    old_paths = set(disk.rglob("*.header"))

    def should_pause(is_request):
        return is_request and set(disk.rglob("*.header")) - old_paths

    return PausedCommand(config_path, should_pause, "ingest", *arguments, **options)
