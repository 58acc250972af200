#!/usr/bin/env python3
"""Runs `pelham-bench run` without and with observers, and prints one JSON line for each run.

Each observer has a member's key, and serves `pelham watch --all`. Both write to /dev/shm, so that
they share no disk with the validators. Options after `--` go to the benchmark.
"""

import argparse
import contextlib
import json
import os
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_S = 0.1
RUN_OPTIONS = "--validators 6 --rate 30000 --duration 10 --random-ids --drain-timeout 5"


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


def fetch_status(address: str) -> dict[str, Any]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/status", timeout=5) as response:
        status: dict[str, Any] = json.load(response)
        return status


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def start_process(output: Path, *arguments: str | Path) -> Iterator[int]:
    with (
        output.open("w") as file,
        subprocess.Popen(arguments, stdout=file, stderr=subprocess.DEVNULL) as process,
    ):
        try:
            yield process.pid
        finally:
            process.kill()


def start_observer(
    stack: contextlib.ExitStack, program: Path, config: Path, output: Path
) -> tuple[int, str]:
    """Starts an observer, and a reader that writes to `output`.

    Returns the observer's process id and status address.
    """
    listen_address, status_address = find_free_address(), find_free_address()
    reader_config = config.with_name("reader.toml")
    reader_config.write_text(f'observer_address = "{listen_address}"\n{config.read_text()}')
    options = ["--listen", listen_address, "--status-address", status_address]
    directory = output.with_suffix(".data")
    pid = stack.enter_context(
        start_process(
            Path(os.devnull),
            program,
            "observer",
            "--config",
            config,
            "--directory",
            directory,
            *options,
        )
    )
    watch = ["watch", "--all", "--observer", "--from", "1", "--json"]
    stack.enter_context(start_process(output, program, *watch, "--config", reader_config))
    return pid, status_address


def measure_run(programs: Path, observer_count: int, options: list[str]) -> dict[str, Any]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        memory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        output, log = directory / "report.json", directory / "log"
        command = [str(programs / "pelham-bench"), "run", "--no-namespace", "--json"]
        bench = subprocess.Popen(
            [*command, "--directory", str(directory), *options],
            stdout=stack.enter_context(output.open("w")),
            stderr=stack.enter_context(log.open("w")),
        )
        stack.callback(bench.kill)
        while "starting" not in log.read_text() and bench.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
        configs = sorted(directory.glob("*/cluster/members/*/client.toml"))[:observer_count]
        streams = [memory / f"stream-{index}" for index in range(observer_count)]
        observers = [
            start_observer(stack, programs / "pelham", config, stream)
            for config, stream in zip(configs, streams, strict=True)
        ]
        # Each sample has the time, the first observer's CPU time and its status.
        samples: list[tuple[float, float, dict[str, Any]]] = []
        while "checking the ledger" not in log.read_text() and bench.poll() is None:
            time.sleep(SAMPLE_INTERVAL_S)
            for pid, address in observers[:1]:
                with contextlib.suppress(OSError):
                    samples.append((time.time(), read_cpu_seconds(pid), fetch_status(address)))
        streamed_count = min((path.read_bytes().count(b"\n") for path in streams), default=0)
        if bench.wait() != 0:
            raise SystemExit(log.read_text() + output.read_text()[:2000])
        report = json.loads(output.read_text())
    result = {
        "observer_count": observer_count,
        "p50_ms": report["latency_ms"]["p50"],
        "p99_ms": report["latency_ms"]["p99"],
        "cluster_cores": report["resources"]["cpu_cores"],
    }
    loaded = [sample for sample in samples if sample[2]["entry_count"] > 1000]
    if loaded:
        ages_ms = [1000 * at - status["ledger_time_ms"] for at, _, status in loaded]
        result |= {
            "observed_share": round(loaded[-1][2]["entry_count"] / report["certified_count"], 3),
            "streamed_share": round(streamed_count / report["certified_count"], 3),
            "max_lag_heights": max(status["lag_heights"] for _, _, status in loaded),
            "median_age_ms": round(statistics.median(ages_ms)),
            "max_age_ms": round(max(ages_ms)),
            "observer_cores": round(
                (loaded[-1][1] - loaded[0][1]) / (loaded[-1][0] - loaded[0][0]), 2
            ),
        }
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--programs", type=Path, default=Path("target/release"))
    parser.add_argument("--observers", type=int, nargs="+", default=[0, 1], metavar="COUNT")
    parser.add_argument("run_options", nargs="*", default=RUN_OPTIONS.split())
    arguments = parser.parse_args()
    for count in arguments.observers:
        print(json.dumps(measure_run(arguments.programs, count, arguments.run_options)), flush=True)


if __name__ == "__main__":
    main()
