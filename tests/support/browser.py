"""Drives headless Chromium through the DevTools protocol on a pipe."""

import itertools
import json
import os
import subprocess
from contextlib import contextmanager

from polling import wait_until

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-sync",
    "--disable-component-update",
    "--remote-debugging-pipe",
    "--no-proxy-server",
    "--hide-scrollbars",
]


class Page:
    def __init__(self, process):
        self.process = process
        self.message_ids = itertools.count(1)
        self.received = b""
        self.events = []
        self.session = {}
        target = self.send_command("Target.createTarget", url="about:blank")
        self.session = self.send_command("Target.attachToTarget", flatten=True, **target)
        # The cluster's CA is not in the browser's trust store.
        self.send_command("Security.setIgnoreCertificateErrors", ignore=True)
        for domain in ("Network", "Log", "Runtime"):
            self.send_command(f"{domain}.enable")

    def send_command(self, method, **parameters):
        message_id = next(self.message_ids)
        command = {"id": message_id, "method": method, "params": parameters, **self.session}
        self.process.stdin.write(json.dumps(command).encode() + b"\0")
        self.process.stdin.flush()
        while (message := self.read_message()).get("id") != message_id:
            self.events.append(message)
        assert "error" not in message, message
        return message["result"]

    def read_message(self):
        while b"\0" not in self.received:
            chunk = self.process.stdout.read1()
            assert chunk, "Chromium has exited"
            self.received += chunk
        message, self.received = self.received.split(b"\0", 1)
        return json.loads(message)

    def list_events(self, method):
        return [event["params"] for event in self.events if event["method"] == method]

    def evaluate_script(self, script):
        reply = self.send_command("Runtime.evaluate", expression=script, returnByValue=True, awaitPromise=True)
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def get_text(self, selector):
        """Returns the text of the visible elements that match."""
        elements = f"[...document.querySelectorAll({json.dumps(selector)})].filter(e => e.checkVisibility())"
        return self.evaluate_script(elements + ".map(e => e.innerText).join('\\n')")

    def wait_for_text(self, selector, text):
        wait_until(lambda: text in self.get_text(selector))

    def click_element(self, selector):
        self.evaluate_script(f"document.querySelector({json.dumps(selector)}).click()")

    def sign_in(self, token):
        self.wait_for_text("#sign-in", "API token")
        self.evaluate_script("document.getElementById('token').focus()")
        self.send_command("Input.insertText", text=token)
        self.click_element("#sign-in button")


@contextmanager
def open_page(chromium_path, profile_directory):
    # Chromium reads commands from descriptor 3, answers on 4, and exits when they close.
    command = ["sh", "-c", 'exec "$@" 3<&0 4>&1 >/dev/null', "sh", chromium_path, *FLAGS]
    command += [f"--user-data-dir={profile_directory}", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
    if os.geteuid() == 0:
        command.append("--no-sandbox")
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            yield Page(process)
        finally:
            process.kill()
