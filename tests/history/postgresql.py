"""A temporary PostgreSQL server. Its programs must be on PATH."""

import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Self

from history.api import wait_until
from history.local_cluster import signal_children


class PostgresqlServer:
    """A context manager. The server listens only on a Unix socket in its own directory.

    With `primary`, it is a streaming replica of that server, or without `is_replica` a restored base backup of it.
    """

    def __init__(self, primary: Self | None = None, is_replica: bool = True) -> None:
        self._primary = primary
        self._is_replica = is_replica

    def __enter__(self) -> Self:
        self.directory = Path(tempfile.mkdtemp(prefix="coreset-postgresql-"))
        self.user = "nobody" if os.geteuid() == 0 else None  # The server refuses to run as root.
        if self.user:
            shutil.chown(self.directory, self.user)
        self.url = f"host={self.directory} user=coreset dbname=postgres"
        if self._primary:
            self._run_program(
                "pg_basebackup",
                f"--dbname={self._primary.url}",
                *(["--write-recovery-conf"] if self._is_replica else []),
                "--checkpoint=fast",
                "--no-sync",
            )
        else:
            self._create_database()
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.send_signal(signal.SIGCONT)
        self.crash()
        shutil.rmtree(self.directory)

    def start(self) -> None:
        self._run_program("pg_ctl", "start", "--log=server.log", f"--options=-h '' -k {self.directory}")

    def crash(self) -> None:
        """Stops the server without a checkpoint, so that the next start replays its log."""
        self._run_program("pg_ctl", "stop", "--mode=immediate")

    def write_backup(self, path: Path, is_dump: bool) -> None:
        """Writes a dump to the file `path`, or else the server's files to the directory `path`."""
        if is_dump:
            command = ["pg_dump", "--format=custom", f"--file={path}", self.url]
        else:
            command = ["pg_basebackup", f"--dbname={self.url}", f"--pgdata={path}", "--checkpoint=fast", "--no-sync"]
        # A dump fails if a job's table is dropped meanwhile.
        wait_until(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0, command[0])

    def restore_backup(self, path: Path | None) -> None:
        """Restores the output of `write_backup`, or an empty database. No client may run."""
        self.crash()
        data_directory = self.directory / "data"
        if path is None:
            shutil.rmtree(data_directory)
            self._create_database()
        elif path.is_dir():
            shutil.rmtree(data_directory)
            shutil.copytree(path, data_directory)
            if self.user:
                subprocess.run(["chown", "--recursive", self.user, data_directory], check=True)
        self.start()
        if path and path.is_file():
            subprocess.run(["pg_restore", "--clean", "--if-exists", f"--dbname={self.url}", path], check=True)

    def promote_replica(self) -> None:
        self._run_program("pg_ctl", "promote")

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signals the server and each of its child processes."""
        server_id = int((self.directory / "data/postmaster.pid").read_text().split()[0])
        os.kill(server_id, signal_number)
        signal_children(server_id, signal_number)

    def run_statement(self, statement: str) -> str:
        return subprocess.check_output(["psql", "-XAt", self.url, "-c", statement], text=True).strip()

    def set_parameter(self, name: str, value: str) -> None:
        self.run_statement(f"ALTER SYSTEM SET {name} = '{value}'")
        self._run_program("pg_ctl", "reload")

    def _create_database(self) -> None:
        self._run_program("initdb", "--username=coreset", "--auth=trust", "--no-sync")

    def _run_program(self, *command: str) -> None:
        subprocess.run(
            [*command, "--pgdata=data"], cwd=self.directory, user=self.user, stdout=subprocess.DEVNULL, check=True
        )
