"""An observer that can be killed, wiped and damaged, and the reads that only it answers."""

import contextlib
import json
import random
import shutil
import signal
import subprocess
import threading
import time

from processes import (
    CLIENT_TIMEOUT_S,
    CONNECTION_ERRORS,
    Cluster,
    Process,
    create_connection,
    wait_until,
)
from reader import READ_INTERVAL_S, UNKNOWN_EXIT_CODE
from record import JsonObject
from scheme_record import ObserverStatus, SchemeRecord, parse_row

# It submits nothing, so its key is never rotated.
OBSERVER_MEMBER = 4
# No other process uses the ports of the cluster's validators on this address.
LISTEN_HOST = "127.0.0.3"


class Observer:
    def __init__(self, cluster: Cluster, genesis: JsonObject, record: SchemeRecord) -> None:
        self.cluster = cluster
        self.record = record
        self.directory = cluster.directory / "observer"
        self.watch_file = cluster.directory / "observer-watch.jsonl"
        self.config = cluster.get_member_directory(OBSERVER_MEMBER) / "client.toml"
        ports = [member["service_address"].split(":")[1] for member in genesis["members"]]
        self.address, self.status_address = (f"{LISTEN_HOST}:{port}" for port in ports[:2])
        self.config.write_text(f'observer_address = "{self.address}"\n{self.config.read_text()}')
        self.processes: dict[str, Process] = {}

    def start_command(self, name: str, *options: object) -> None:
        command = [self.cluster.program, name, *options, "--config", self.config, "--json"]
        with (
            self.watch_file.open("ab") as output,
            (self.cluster.directory / f"{name}.log").open("ab") as log,
        ):
            child = subprocess.Popen(list(map(str, command)), stdout=output, stderr=log)
        self.processes[name] = Process(child.pid, child)

    def stop_command(self, name: str, number: signal.Signals) -> None:
        process = self.processes.pop(name)
        process.send_signal(number)
        process.wait_for_exit()

    def kill_processes(self) -> None:
        for name in list(self.processes):
            self.stop_command(name, signal.SIGKILL)

    def start_observer(self) -> None:
        addresses = ("--listen", self.address, "--status-address", self.status_address)
        self.start_command("observer", "--directory", self.directory, *addresses)

    def start_watch(self) -> None:
        """Starts the one `pelham watch` that must outlast all faults."""
        self.start_command("watch", "--all", "--observer", "--from", 1)

    def fetch_status(self, path: str) -> bytes | None:
        """Returns the body of a monitoring endpoint if its status is 200."""
        with (
            contextlib.closing(create_connection(f"http://{self.status_address}")) as connection,
            contextlib.suppress(*CONNECTION_ERRORS),
        ):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read() if response.status == 200 else None
        return None

    def raise_on_exit(self) -> None:
        for name, process in self.processes.items():
            if process.has_exited():
                raise RuntimeError(f"pelham {name} exited; see {name}.log")

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            self.raise_on_exit()
            return self.fetch_status("/readyz") is not None

        wait_until(is_ready, "the observer is ready")

    def kill_observer(self) -> None:
        self.stop_command("observer", signal.SIGKILL)
        self.start_observer()

    def wipe_observer(self) -> None:
        self.stop_command("observer", signal.SIGKILL)
        shutil.rmtree(self.directory)
        self.start_observer()

    def run_reads(self, seed: int, stop_event: threading.Event) -> None:
        generator = random.Random(seed)
        while not stop_event.wait(READ_INTERVAL_S):
            started_s = time.monotonic()
            if body := self.fetch_status("/status"):
                self.record_status(json.loads(body), started_s)
            reports = generator.choice([self.record.reports, self.record.reports[-5:]])
            if reports and (cursor := generator.choice(reports).cursor):
                self.read_block(cursor[0])

    def record_status(self, status: JsonObject, started_s: float) -> None:
        if status["staleness_ms"] is not None:
            polled_s = started_s - status["staleness_ms"] / 1000
            values = (polled_s, status["certified_height"], status["faulty_validators"])
            self.record.observer_statuses.append(ObserverStatus(*values))

    def read_block(self, height: int) -> None:
        options = ("--observer", "--min-height", height, "--timeout", CLIENT_TIMEOUT_S)
        result = self.cluster.run_client_command(OBSERVER_MEMBER, "block", height, *options)
        if result.returncode == 0:
            rows = list(map(parse_row, json.loads(result.stdout)["transfers"]))
            self.record.observer_blocks.append((height, rows))
        elif result.returncode != UNKNOWN_EXIT_CODE:
            raise ValueError(f"a read failed with another exit code than 3: {result}")

    def finish_record(self, row_count: int) -> None:
        """Waits until the watch has `row_count` rows, and audits the observer's directory."""

        def has_rows() -> bool:
            self.raise_on_exit()
            return self.watch_file.read_bytes().count(b"\n") >= row_count

        wait_until(has_rows, f"the observer's stream has {row_count} rows")
        self.wait_until_ready()
        for name in ("watch", "observer"):
            self.stop_command(name, signal.SIGTERM)
        lines = self.watch_file.read_text().splitlines()
        self.record.observer_stream = [parse_row(json.loads(line)) for line in lines]
        options = ("--directory", self.directory, "--observer")
        genesis = self.cluster.directory / "genesis.json"
        result = self.cluster.run_command("audit", *options, "--genesis", genesis)
        if result.returncode != 0:
            self.record.errors.append(f"the audit of the observer failed: {result}")
