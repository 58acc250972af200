"""Measures the machine's own stalls, so that a late transfer can be attributed to it or not."""

import os
import tempfile
import threading
import time
from pathlib import Path

PROBE_INTERVAL_S = 0.05
REPORTED_STALL_S = 0.25


def report_stalls(directory: Path, stop_event: threading.Event) -> None:
    """Prints each sleep and each 1-byte fsync in `directory` that the machine delays."""
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        started_s = time.monotonic()
        while not stop_event.wait(PROBE_INTERVAL_S):
            woken_s = time.monotonic()
            file.write(b"0")
            os.fsync(file.fileno())
            synced_s = time.monotonic()
            delays_s = {"wake-up": woken_s - started_s, "fsync": synced_s - woken_s}
            for name, delay_s in delays_s.items():
                if delay_s > REPORTED_STALL_S:
                    print(f"  machine stall: one {name} took {delay_s:.2f} s until {synced_s:.1f}")
            started_s = synced_s
