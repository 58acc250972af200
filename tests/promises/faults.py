"""The faults of a cluster run. Each ends with all validators and connectors running."""

import json
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM, Signals

from ledger_model import OPERATOR
from processes import (
    CLIENT_TIMEOUT_S,
    FAKETIME_LIBRARY,
    Cluster,
    Connector,
    build_clock_environment,
    wait_until,
)
from reader import Reader
from record import Outage, ReadOptions, Record, Restart

FAULT_DURATION_S = 1.0
QUORUM_OUTAGE_DURATION_S = CLIENT_TIMEOUT_S + 0.5
ROTATION_INTERVAL_S = 0.15
CLOCK_OFFSETS = ("+3h", "-3h", "+0")
# libfaketime reads its file once a second.
CLOCK_STEP_DURATION_S = 2.5
# The operators run `restart-network` to report, to approve and to apply.
EXCHANGE_COUNT = 3
FLIPPED_BIT_COUNT = 8


class FaultInjector:
    def __init__(self, reader: Reader, seed: int) -> None:
        self.reader = reader
        self.cluster: Cluster = reader.cluster
        self.connectors: list[Connector] = reader.connectors
        self.record: Record = reader.record
        self.random = random.Random(seed)

    def list_faults(self, *, is_short: bool) -> list[Callable[[], None]]:
        faults: list[Callable[[], None]] = [
            self.wipe_validator,
            self.restore_without_recover,
            self.kill_everything,
            self.pause_below_quorum,
            self.kill_connector,
            self.restart_exact_quorum,
            self.wipe_spare_validators_and_restart,
            self.restart_network,
        ]
        if not is_short:
            faults += [
                self.kill_validator,
                self.rotate_pauses,
                self.pause_down_to_quorum,
                self.restore_with_recover,
                self.kill_during_recovery,
                self.kill_everything_and_wipe,
                self.kill_below_quorum,
                self.pause_connector,
                self.reboot_exact_quorum,
                self.withdraw_recovery,
                self.replace_every_disk,
                self.restore_after_reboot,
                self.delete_vote_log,
                self.truncate_batch_log,
                self.kill_during_backfill,
                self.reshare_key,
                self.damage_history,
                self.damage_batch_log,
            ]
            if self.cluster.archive_directory.exists():
                faults += [self.interrupt_archive, self.delete_archive_objects]
            faults += [self.step_clocks] if FAKETIME_LIBRARY else []
        self.random.shuffle(faults)
        return faults

    def choose_validators(self, count: int) -> list[int]:
        return self.random.sample(self.cluster.indexes, count)

    def choose_validator(self) -> int:
        """Returns the validator of a member that submits, which its connector prefers."""
        return self.random.choice(self.connectors).member

    def count_spare_validators(self) -> int:
        return self.cluster.bounds.validator_count - self.cluster.bounds.quorum

    def wait_for_progress(self) -> None:
        """Waits for the receipt of a new transfer, which also has a height above all earlier."""
        started_s, submissions = time.monotonic(), self.record.submissions
        first_index = len(submissions)
        height = max((item.entry.height for item in submissions if item.entry), default=0)
        wait_until(
            lambda: any(
                item.started_s > started_s and item.entry and item.entry.height > height
                for item in submissions[first_index:]
            ),
            "a new transfer is certified",
        )

    def hold_fault(self) -> None:
        time.sleep(FAULT_DURATION_S)
        self.wait_for_progress()

    @contextmanager
    def record_outage(self, *, is_quorum_lost: bool, is_pause: bool = False) -> Iterator[None]:
        started_s = time.monotonic()
        yield
        self.record.outages.append(Outage(started_s, time.monotonic(), is_quorum_lost, is_pause))

    def start_validators(self, indexes: Sequence[int], *options: str) -> None:
        """Starts the validators, and records the first read that the first of them answers."""
        for index in indexes:
            self.record.restarts.append(Restart(index, time.monotonic()))
            self.cluster.start_validator(index, *options)
        wait_until(
            lambda: self.reader.read_balances(ReadOptions(indexes[0], 0)),
            f"validator {indexes[0]} answers after its restart",
        )

    def start_wiped_validator(self, index: int) -> None:
        """Starts the validator, and reads old heights from it during its snapshot and backfill."""
        with ThreadPoolExecutor(1) as pool:
            task = pool.submit(self.reader.read_history, index)
            self.start_validators([index])
        task.result()

    def kill_validator(self) -> None:
        index = self.choose_validator()
        self.cluster.stop_validators([index], SIGKILL)
        self.hold_fault()
        self.start_validators([index])

    def rotate_pauses(self) -> None:
        for _ in range(12):
            indexes = self.choose_validators(self.cluster.bounds.silenced_count)
            self.cluster.signal_validators(indexes, SIGSTOP)
            time.sleep(ROTATION_INTERVAL_S)
            self.cluster.signal_validators(indexes, SIGCONT)

    def pause_down_to_quorum(self) -> None:
        indexes = self.choose_validators(self.count_spare_validators())
        self.cluster.signal_validators(indexes, SIGSTOP)
        self.hold_fault()
        self.cluster.signal_validators(indexes, SIGCONT)

    def replace_disk(self, index: int, backup: Path | None) -> None:
        self.cluster.stop_validators([index], SIGKILL)
        self.cluster.replace_data_directory(index, backup)

    def wipe_validator(self) -> None:
        index = self.choose_validator()
        self.replace_disk(index, None)
        self.start_wiped_validator(index)

    def delete_vote_log(self) -> None:
        index = self.choose_validator()
        self.cluster.stop_validators([index], SIGKILL)
        data_directory = self.cluster.get_member_directory(index) / "data"
        (data_directory / "votes.manifest").unlink()
        for path in data_directory.glob("votes.*"):
            path.unlink()
        self.cluster.remove_mirror(index)
        self.start_validators([index])

    def truncate_batch_log(self) -> None:
        """Removes ACKed batches from the batch log, and leaves the vote log intact."""
        index = self.choose_validator()
        self.cluster.stop_validators([index], SIGKILL)
        path = max(self.cluster.get_member_directory(index).glob("data/log.*.segment"))
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) // 2)
        self.start_wiped_validator(index)

    def flip_bits(self, data_directory: Path, series: str) -> None:
        """Damages the largest local file of the history's `series`, or of the batch `log`."""
        prefix = "log" if series == "log" else f"store.history.{series}"
        paths = [*data_directory.glob(prefix), *data_directory.glob(f"{prefix}.*.segment")]
        lengths = {path: len(path.read_bytes().rstrip(b"\0")) for path in paths}
        path = max(lengths, key=lengths.__getitem__)
        with path.open("r+b") as file:
            for offset in self.random.sample(range(lengths[path]), FLIPPED_BIT_COUNT):
                value = os.pread(file.fileno(), 1, offset)[0] ^ 1
                os.pwrite(file.fileno(), bytes([value]), offset)

    def damage_file(self, series: str) -> None:
        """Waits for the scan that follows the start. The final audit checks the repair."""
        index, message = self.choose_validator(), "scanned the local history"
        self.cluster.stop_validators([index], SIGTERM)
        self.flip_bits(self.cluster.get_member_directory(index) / "data", series)
        message_count = self.cluster.count_log_messages(message, index)
        self.start_wiped_validator(index)
        self.cluster.wait_for_log_message(message, index, message_count)
        self.cluster.wait_until_ready()

    def damage_history(self) -> None:
        for series in ("records", "summaries", "certificates", "ids"):
            self.damage_file(series)

    def damage_batch_log(self) -> None:
        self.damage_file("log")

    def delete_archive_objects(self) -> None:
        """Deletes all archived history and chunks of a running validator."""
        index, message = self.choose_validator(), "restored the history"

        def list_objects() -> list[Path]:
            return list(self.cluster.archive_directory.glob(f"*/{index}/**/*.part*"))

        wait_until(lambda: bool(list_objects()), f"validator {index} has archived a segment")
        message_count = self.cluster.count_log_messages(message, index)
        for path in list_objects():
            path.unlink()
        self.cluster.wait_for_log_message(message, index, message_count)

    def kill_during_backfill(self) -> None:
        index, message = self.choose_validator(), "backfilling the history"
        self.replace_disk(index, None)
        message_count = self.cluster.count_log_messages(message, index)
        self.cluster.start_validator(index)
        self.cluster.wait_for_log_message(message, index, message_count)
        time.sleep(self.random.uniform(0, 0.2))
        self.cluster.stop_validators([index], SIGKILL)
        self.start_wiped_validator(index)

    def kill_during_recovery(self) -> None:
        index = self.choose_validator()
        self.replace_disk(index, None)
        for _ in range(4):
            self.cluster.start_validator(index)
            time.sleep(self.random.uniform(0, 0.4))
            self.cluster.stop_validators([index], SIGKILL)
        self.start_validators([index])

    def restore_validator(
        self, stop_signal: Signals, *options: str, is_reboot: bool = False
    ) -> None:
        index = self.choose_validator()
        self.cluster.stop_validators([index], stop_signal)
        backup = self.cluster.copy_data_directory(index)
        self.start_validators([index])
        self.cluster.wait_until_ready()
        self.hold_fault()
        self.replace_disk(index, backup)
        if is_reboot:
            self.cluster.remove_mirror(index)
        self.start_validators([index], *options)

    def restore_with_recover(self) -> None:
        self.restore_validator(SIGTERM, "--recover")

    def restore_without_recover(self) -> None:
        self.restore_validator(SIGKILL)

    def restore_after_reboot(self) -> None:
        """Leaves only the peers' statements to expose the restored directory."""
        self.restore_validator(SIGKILL, is_reboot=True)

    def kill_everything(self) -> None:
        """Kills all validators and connectors, and restarts with `pelham cluster start`."""
        self.cluster.stop_validators(self.cluster.indexes, SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            for connector in self.connectors:
                connector.kill_process()
                connector.start_process()
            self.record.restarts += [
                Restart(index, time.monotonic()) for index in self.cluster.indexes
            ]
            self.cluster.start_cluster()

    def kill_everything_and_wipe(self) -> None:
        indexes = self.choose_validators(len(self.cluster.indexes))
        self.cluster.stop_validators(indexes, SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            self.cluster.replace_data_directory(indexes[0], None)
            self.start_validators(indexes)

    def pause_below_quorum(self) -> None:
        """Leaves q - 1 validators running, and then exactly q."""
        indexes = self.choose_validators(self.count_spare_validators() + 1)
        self.cluster.signal_validators(indexes, SIGSTOP)
        with self.record_outage(is_quorum_lost=True, is_pause=True):
            time.sleep(QUORUM_OUTAGE_DURATION_S)
        self.cluster.signal_validators(indexes[:1], SIGCONT)
        self.wait_for_progress()
        self.cluster.signal_validators(indexes[1:], SIGCONT)

    def kill_below_quorum(self) -> None:
        """Leaves q - 1 validators running, and then exactly q."""
        indexes = self.choose_validators(self.count_spare_validators() + 1)
        self.cluster.stop_validators(indexes, SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            with self.record_outage(is_quorum_lost=True):
                time.sleep(QUORUM_OUTAGE_DURATION_S)
            self.start_validators(indexes[:1])
        self.wait_for_progress()
        self.start_validators(indexes[1:])

    def restart_exact_quorum(self, *, is_reboot: bool = False) -> None:
        """Kills all validators and starts q. After a reboot, one needs an attestation."""
        indexes = self.choose_validators(len(self.cluster.indexes))
        quorum = self.cluster.bounds.quorum
        self.cluster.stop_validators(indexes, SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            if is_reboot:
                self.cluster.remove_mirror(indexes[0])
                for index in indexes[:quorum]:
                    self.cluster.start_validator(index)
                self.attest_validators(indexes[:1])
            else:
                self.start_validators(indexes[:quorum])
        self.wait_for_progress()
        self.start_validators(indexes[quorum:])

    def reboot_exact_quorum(self) -> None:
        self.restart_exact_quorum(is_reboot=True)

    def attest_validators(self, indexes: Sequence[int]) -> None:
        for index in indexes:
            self.cluster.wait_for_reason(index, "--attest-current")
        self.cluster.stop_validators(indexes, SIGTERM)
        self.start_validators(indexes, "--attest-current")

    def withdraw_recovery(self) -> None:
        """Starts so many intact validators with `--recover` that q - 1 can sign."""
        indexes = self.choose_validators(self.count_spare_validators() + 1)
        self.cluster.stop_validators(indexes, SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            with self.record_outage(is_quorum_lost=True):
                for index in indexes:
                    self.cluster.start_validator(index, "--recover")
                time.sleep(FAULT_DURATION_S)
            self.attest_validators(indexes)

    def wipe_spare_validators_and_restart(self) -> None:
        """Loses n - q disks, and restarts one of the q other validators."""
        restarted, *wiped = self.choose_validators(self.count_spare_validators() + 1)
        self.cluster.stop_validators([restarted, *wiped], SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            for index in wiped:
                self.cluster.replace_data_directory(index, None)
            self.start_validators([restarted, *wiped])

    def replace_every_disk(self) -> None:
        for index in self.choose_validators(len(self.cluster.indexes)):
            self.replace_disk(index, None)
            self.start_wiped_validator(index)
            self.cluster.wait_until_ready()

    def interrupt_archive(self) -> None:
        """Restarts a validator while the archive is unreachable. Retries of old IDs must wait."""
        link = self.cluster.archive_directory
        target = link.readlink()
        with self.record_outage(is_quorum_lost=False):
            offline_directory = target.rename(target.with_suffix(".offline"))
            self.kill_validator()
            offline_directory.rename(target)

    def restart_network(self) -> None:
        """Loses n - q + 1 disks, follows the runbook, and then starts only q validators."""
        # That is over f + k disks, so a payload survives only with the repaired chunks of the
        # validators that missed its batch during an earlier fault.
        self.cluster.wait_until_repaired()
        indexes = self.choose_validators(len(self.cluster.indexes))
        lost_count, quorum = self.count_spare_validators() + 1, self.cluster.bounds.quorum
        self.cluster.stop_validators(indexes[:lost_count], SIGKILL)
        with self.record_outage(is_quorum_lost=False):
            for index in indexes[:lost_count]:
                self.cluster.replace_data_directory(index, None)
            time.sleep(FAULT_DURATION_S)
            self.cluster.stop_validators(
                indexes[lost_count:], self.random.choice([SIGKILL, SIGTERM])
            )
            for path in self.cluster.get_member_directory(indexes[-1]).glob("data/epoch"):
                for index in indexes[:lost_count]:
                    shutil.copy(path, self.cluster.get_member_directory(index) / "data")
            self.exchange_restart_files()
            self.start_validators(indexes[:quorum])
        self.wait_for_progress()
        self.start_validators(indexes[quorum:])

    def exchange_restart_files(self) -> None:
        """Presents no receipt, so only the surviving disks protect the certified transfers."""
        directory = self.cluster.directory / "restart"
        for _ in range(EXCHANGE_COUNT):
            results = [
                self.cluster.run_command(
                    *(
                        "validator",
                        "restart-network",
                        "--directory",
                        directory,
                        "--incident",
                        "test",
                    ),
                    *("--config", self.cluster.get_member_directory(index) / "validator.toml"),
                )
                for index in self.cluster.indexes
            ]
        if any(json.loads(result.stdout or "{}").get("step") != "applied" for result in results):
            raise RuntimeError(f"restart-network did not apply a plan: {results}")
        shutil.rmtree(directory)

    def reshare_key(self) -> None:
        """Starts a new epoch with the same validators, by a plan and an activation."""
        result = self.cluster.run_client_command(OPERATOR, "committee", "change")
        if result.returncode != 0:
            raise RuntimeError(f"committee change failed: {result}")
        self.record.operation_count += 2

    def step_clocks(self) -> None:
        """Steps the wall clocks of q running validators by hours, and then resets the time."""
        indexes = self.choose_validators(self.cluster.bounds.quorum)
        offset_file = self.cluster.directory / "clock-offset"
        offset_file.write_text("+0")
        for index in indexes:
            self.cluster.stop_validators([index], SIGTERM)
            self.cluster.start_validator(index, environment=build_clock_environment(offset_file))
            self.cluster.wait_until_ready()
        for offset in CLOCK_OFFSETS:
            new_file = offset_file.with_suffix(".new")
            new_file.write_text(offset)
            new_file.replace(offset_file)
            time.sleep(CLOCK_STEP_DURATION_S)
            self.wait_for_progress()
        result = self.cluster.run_client_command(OPERATOR, "time", "reset")
        if result.returncode != 0:
            raise RuntimeError(f"time reset failed: {result}")
        self.record.operation_count += 1

    def kill_connector(self) -> None:
        with self.record_outage(is_quorum_lost=False):
            for connector in self.connectors:
                connector.kill_process()
                time.sleep(self.random.uniform(0, 0.3))
                connector.start_process()

    def pause_connector(self) -> None:
        process = self.random.choice(self.connectors).process
        with self.record_outage(is_quorum_lost=False):
            process.send_signal(SIGSTOP)
            time.sleep(2 * FAULT_DURATION_S)
            process.send_signal(SIGCONT)
