"""A local cluster and its connectors, as processes that can be killed, paused and restarted."""

import contextlib
import http.client
import json
import os
import select
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from verify_receipt import compute_network_id

from ledger_model import OPERATOR, FaultBounds, TransferKey
from record import ConnectorAnswer, JsonObject, Record

Body = JsonObject | bytes | None

WAIT_TIMEOUT_S = 90
# Shorter than a quorum outage, so that clients get `unknown` and must retry.
CLIENT_TIMEOUT_S = 3
# Low enough that every sealed segment moves to the archive.
MAX_HOT_BYTES = 1 << 20
CONNECTION_ERRORS = (OSError, http.client.HTTPException)
FAKETIME_LIBRARY = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline_s = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {WAIT_TIMEOUT_S} s until {description}")
        time.sleep(0.05)


def raise_task_errors(tasks: list[Future[None]]) -> None:
    for task in tasks:
        if task.done():
            task.result()


def build_clock_environment(offset: str | Path) -> dict[str, str]:
    """Shifts a process's wall clock by `offset`, such as `-660`, or by the content of that file."""
    name = "FAKETIME_TIMESTAMP_FILE" if isinstance(offset, Path) else "FAKETIME"
    return {
        "LD_PRELOAD": str(FAKETIME_LIBRARY),
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_CACHE_DURATION": "1",
        name: str(offset),
    }


def remove_faketime_files(pid: int) -> None:
    """libfaketime leaves these, and a later `faketime` command with the same pid fails on them."""
    for name in ("faketime_shm", "sem.faketime_sem"):
        Path(f"/dev/shm/{name}_{pid}").unlink(missing_ok=True)


def create_connection(url: str) -> http.client.HTTPConnection:
    return http.client.HTTPConnection(urlsplit(url).netloc, timeout=WAIT_TIMEOUT_S)


class Process:
    """Signals go through a pidfd, so they never reach a process that reuses the pid."""

    def __init__(self, pid: int, child: "subprocess.Popen[bytes] | None" = None) -> None:
        self.pid = pid
        self.pidfd = os.pidfd_open(pid)
        self.child = child

    def send_signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def has_exited(self) -> bool:
        poller = select.poll()
        poller.register(self.pidfd, select.POLLIN)
        return bool(poller.poll(0))

    def wait_for_exit(self) -> None:
        wait_until(self.has_exited, "a signaled process exits")
        os.close(self.pidfd)
        if self.child:
            self.child.wait()
            remove_faketime_files(self.pid)


class Cluster:
    def __init__(self, program: Path, directory: Path, validator_count: int) -> None:
        self.program = program
        self.directory = directory
        self.archive_directory = directory / "archive"
        self.bounds = FaultBounds(validator_count)
        self.indexes = range(validator_count)
        self.validators: dict[int, Process] = {}
        self.status_urls: dict[int, str] = {}

    def get_member_directory(self, member: int) -> Path:
        return self.directory / ("operator" if member == OPERATOR else f"members/{member}")

    def run_command(
        self, *arguments: object, environment: Mapping[str, str] | None = None
    ) -> subprocess.CompletedProcess[str]:
        with subprocess.Popen(
            [str(self.program), *map(str, arguments), "--json"],
            env={**os.environ, **(environment or {})},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as child:
            try:
                stdout, stderr = child.communicate(timeout=2 * WAIT_TIMEOUT_S)
            finally:
                child.kill()
                remove_faketime_files(child.pid)
        return subprocess.CompletedProcess(child.args, child.returncode, stdout, stderr)

    def run_client_command(
        self, member: int, *arguments: object, environment: Mapping[str, str] | None = None
    ) -> subprocess.CompletedProcess[str]:
        config = self.get_member_directory(member) / "client.toml"
        return self.run_command(*arguments, "--config", config, environment=environment)

    def run_watch(self, member: int, *options: object) -> list[str]:
        """Returns the lines of `pelham watch`. Its duration grows with the ledger, so the timeout
        applies to each line."""
        config = self.get_member_directory(member) / "client.toml"
        command = [self.program, "watch", *options, "--config", config, "--json"]
        with (
            tempfile.NamedTemporaryFile(dir=self.directory) as output,
            subprocess.Popen(
                list(map(str, command)), stdout=output, stderr=subprocess.DEVNULL
            ) as child,
        ):
            path = Path(output.name)

            def has_progress(byte_count: int) -> bool:
                return child.poll() is not None or path.stat().st_size > byte_count

            try:
                while child.poll() is None:
                    wait_until(partial(has_progress, path.stat().st_size), f"{command} prints")
            finally:
                child.kill()
            return path.read_text().splitlines()

    def start_cluster(self, *options: str) -> None:
        """Starts all validators with `pelham cluster start`. None may be running."""
        network = ("--directory", self.directory, "--validators", len(self.indexes))
        result = self.run_command("cluster", "start", *network, *options)
        if result.returncode != 0:
            raise RuntimeError(f"cluster start failed: {result}")
        for status in json.loads(result.stdout)["validators"]:
            self.validators[status["index"]] = Process(status["pid"])
            self.status_urls[status["index"]] = status["status_url"]

    def start_validator(
        self, index: int, *options: str, environment: Mapping[str, str] | None = None
    ) -> None:
        directory = self.get_member_directory(index)
        command = [str(self.program), "validator", "run", "--config", f"{directory}/validator.toml"]
        with (directory / "validator.log").open("ab") as log:
            child = subprocess.Popen(
                [*command, *options],
                env={**os.environ, **(environment or {})},
                stdout=log,
                stderr=log,
            )
        self.validators[index] = Process(child.pid, child)

    def signal_validators(self, indexes: Iterable[int], number: signal.Signals) -> None:
        for index in indexes:
            self.validators[index].send_signal(number)

    def stop_validators(self, indexes: Sequence[int], number: signal.Signals) -> None:
        self.signal_validators(indexes, number)
        for index in indexes:
            self.validators.pop(index).wait_for_exit()

    def stop_cluster(self) -> None:
        self.stop_validators(list(self.validators), signal.SIGKILL)
        self.run_command("cluster", "stop", "--directory", self.directory)

    def fetch_status(self, index: int, path: str, expected_status: int = 200) -> str | None:
        """Returns the body of a monitoring endpoint if its status is `expected_status`."""
        if self.validators[index].has_exited():
            raise RuntimeError(f"validator {index} exited; see its validator.log")
        with (
            contextlib.closing(create_connection(self.status_urls[index])) as connection,
            contextlib.suppress(*CONNECTION_ERRORS),
        ):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == expected_status else None
        return None

    def wait_until_ready(self) -> None:
        wait_until(
            lambda: all(self.fetch_status(index, "/readyz") for index in self.indexes),
            "all validators are ready",
        )

    def wait_for_reason(self, index: int, text: str) -> None:
        wait_until(
            lambda: text in (self.fetch_status(index, "/readyz", 503) or ""),
            f"/readyz of validator {index} contains {text!r}",
        )

    def wait_until_repaired(self) -> None:
        def is_repaired(index: int) -> bool:
            return "\npelham_unrepaired_batches 0\n" in (self.fetch_status(index, "/metrics") or "")

        for index in self.indexes:
            wait_until(partial(is_repaired, index), f"validator {index} has repaired all chunks")

    def configure_archive(self) -> None:
        """Gives all validators one directory as their archive, from their next start."""
        # No validator can recreate the directory behind a dangling link.
        (target := self.directory / "objects").mkdir()
        self.archive_directory.symlink_to(target)
        for index in self.indexes:
            with (self.get_member_directory(index) / "validator.toml").open("a") as config:
                config.write(f'archive_url = "{self.archive_directory.as_uri()}"\n')
                config.write(f"max_hot_bytes = {MAX_HOT_BYTES}\n")

    def count_log_messages(self, message: str, index: int) -> int:
        return (self.get_member_directory(index) / "validator.log").read_text().count(message)

    def wait_for_log_message(self, message: str, index: int, earlier_count: int) -> None:
        wait_until(
            lambda: self.count_log_messages(message, index) > earlier_count,
            f"validator {index} logs {message!r}",
        )

    def copy_data_directory(self, index: int) -> Path:
        """Copies the data directory of a stopped validator, and returns the copy's path."""
        directory = self.get_member_directory(index)
        shutil.rmtree(directory / "backup", ignore_errors=True)
        return Path(shutil.copytree(directory / "data", directory / "backup"))

    def remove_mirror(self, index: int) -> None:
        """Removes a stopped validator's sequence mirror and clock record, as a reboot does."""
        network_id = compute_network_id(json.loads((self.directory / "genesis.json").read_bytes()))
        for suffix in ("mirror", "clock"):
            Path(f"/dev/shm/pelham-{os.geteuid()}/{network_id.hex()}-{index}.{suffix}").unlink()

    def replace_data_directory(self, index: int, backup: Path | None) -> None:
        data_directory = self.get_member_directory(index) / "data"
        shutil.rmtree(data_directory)
        if backup:
            backup.rename(data_directory)
        else:
            data_directory.mkdir()


class Connector:
    def __init__(self, cluster: Cluster, member: int) -> None:
        self.cluster = cluster
        self.member = member
        self.start_process()

    def start_process(self) -> None:
        directory = self.cluster.get_member_directory(self.member)
        command = [str(self.cluster.program), "connector", "--config", f"{directory}/client.toml"]
        options = ["--listen", "127.0.0.1:0", "--timeout", str(CLIENT_TIMEOUT_S), "--json"]
        with (directory / "connector.log").open("ab") as log:
            child = subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=log)
        self.process = Process(child.pid, child)
        assert child.stdout is not None
        with child.stdout:
            listening = json.loads(child.stdout.readline())
        self.token = Path(listening["token_file"]).read_text().strip()
        self.url: str | None = listening["url"]

    def kill_process(self) -> None:
        if self.url is not None:
            # The port is free after the kill, so no later request may use it.
            self.url = None
            self.process.send_signal(signal.SIGKILL)
            self.process.wait_for_exit()

    def open_response(
        self, path: str, body: Body = None, headers: dict[str, str] | None = None
    ) -> http.client.HTTPResponse:
        if (url := self.url) is None:
            raise ConnectionRefusedError(f"connector {self.member} is not running")
        connection = create_connection(url)
        headers = {"Authorization": f"Bearer {self.token}", "Connection": "close"} | (headers or {})
        encoded_body = body if isinstance(body, bytes) else json.dumps(body) if body else None
        connection.request("GET" if body is None else "POST", path, encoded_body, headers)
        return connection.getresponse()

    def send_request(self, path: str, body: Body = None) -> tuple[int | None, bytes]:
        """Returns the status and the body. The status is None if no complete response arrived."""
        try:
            with self.open_response(path, body) as response:
                return response.status, response.read()
        except CONNECTION_ERRORS:
            return None, b""

    @contextlib.contextmanager
    def record_answers(self, record: Record, *, is_read: bool) -> Iterator[list[int | TransferKey]]:
        """Records the heights and absent keys that the caller appends for one request."""
        pid, started_s = self.process.pid, time.monotonic()
        values: list[int | TransferKey] = []
        yield values
        answer = ConnectorAnswer(pid, started_s, time.monotonic(), is_read)
        if self.process.pid == pid:
            record.connector_answers += [
                replace(answer, height=value)
                if isinstance(value, int)
                else replace(answer, absent_key=value)
                for value in values
            ]
