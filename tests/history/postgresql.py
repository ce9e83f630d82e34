"""A temporary PostgreSQL server. Its programs must be on PATH."""

import os
import shutil
import subprocess
import tempfile
from typing import Self


class PostgresqlServer:
    """A context manager. The server listens only on a Unix socket in its own directory."""

    def __enter__(self) -> Self:
        self._directory = tempfile.mkdtemp(prefix="coreset-postgresql-")
        self._user = "nobody" if os.geteuid() == 0 else None  # The server refuses to run as root.
        if self._user:
            shutil.chown(self._directory, self._user)
        self.url = f"host={self._directory} user=coreset dbname=postgres"
        self._run_program("initdb", "--username=coreset", "--auth=trust", "--no-sync")
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.crash()
        shutil.rmtree(self._directory)

    def start(self) -> None:
        self._run_program("pg_ctl", "start", "--log=server.log", f"--options=-h '' -k {self._directory}")

    def crash(self) -> None:
        """Stops the server without a checkpoint, so that the next start replays its log."""
        self._run_program("pg_ctl", "stop", "--mode=immediate")

    def _run_program(self, *command: str) -> None:
        subprocess.run(
            [*command, "--pgdata=data"], cwd=self._directory, user=self._user, stdout=subprocess.DEVNULL, check=True
        )
