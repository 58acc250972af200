"""Runs `pelham-bench run` on a seeded trace of edge cases, and parses its output files."""

import csv
import json
import random
import subprocess
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import astuple, dataclass, replace
from pathlib import Path

from ledger_model import MAX_BALANCE, Account, FaultBounds, Instruction
from record import JsonObject

TRACE_HEADER = "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes"
OUTCOMES_HEADER = (
    "id,debtor,creditor,amount,currency,submit_at_us,certified_at_us,height,position,outcome,"
    "final_at_us,final_height,final_position,final_outcome"
)
CURRENCIES = ("CHF", "EUR", "JPY")
ROW_INTERVAL_US = 2_500
TRACE_DURATION_US = 4_000_000
OUTAGE_START_MS, OUTAGE_END_MS = 1_500, 3_000
RUN_TIMEOUT_S = 300


@dataclass(frozen=True)
class BenchScenario:
    """`faults` names a script in `list_fault_rows`."""

    validator_count: int
    strategy: str | None
    faults: str
    attacker: str | None = None
    silence_by: str | None = None


@dataclass(frozen=True)
class TraceRow:
    submit_at_us: int
    id: str
    debtor: int
    creditor: int
    amount: int
    currency: str
    payload_bytes: int

    def to_instruction(self) -> Instruction:
        """The payload is a function of the other fields, so the hash adds nothing."""
        fields = (self.debtor, self.id, self.creditor, self.currency, self.amount)
        return Instruction(*fields, self.payload_bytes, payload_hash="")


@dataclass(frozen=True)
class BenchRecord:
    scenario: BenchScenario
    opening_balances: dict[Account, int]
    trace: list[TraceRow]
    outcomes: list[dict[str, str]]
    report: JsonObject


def create_balances(generator: random.Random, member_count: int) -> dict[Account, int]:
    choices = [0, 1000, 10**6, MAX_BALANCE - 1000, MAX_BALANCE]
    return {
        (member, currency): generator.choice(choices)
        for member in range(member_count)
        for currency in CURRENCIES
        if member == 0 or generator.random() < 0.9
    }


def create_row(generator: random.Random, submit_at_us: int, member_count: int) -> TraceRow:
    ids = [str(submit_at_us), str(uuid.UUID(int=generator.getrandbits(128))), f"T-{submit_at_us}"]
    amounts = [generator.randint(1, 2000), generator.randint(1, 10**6), 0, 1, MAX_BALANCE]
    creditors = [generator.randrange(member_count), member_count, 65535]
    return TraceRow(
        submit_at_us=submit_at_us,
        id=generator.choice(ids),
        debtor=generator.randrange(member_count),
        creditor=generator.choices(creditors, [96, 3, 1])[0],
        amount=generator.choices(amounts, [60, 25, 4, 4, 7])[0],
        currency=generator.choices([*CURRENCIES, "XTS"], [32, 32, 32, 4])[0],
        payload_bytes=generator.choices([0, 1, 2048, 65536], [20, 10, 68, 2])[0],
    )


def create_trace(generator: random.Random, member_count: int) -> list[TraceRow]:
    """Every row has its own `submit_at_us`, which identifies its row in the outcomes."""
    rows = [create_row(generator, 0, member_count)]
    for submit_at_us in range(ROW_INTERVAL_US, TRACE_DURATION_US, ROW_INTERVAL_US):
        row = create_row(generator, submit_at_us, member_count)
        original = generator.choice(generator.choice([rows, rows[-3:]]))
        retry = replace(original, submit_at_us=submit_at_us)
        variants = [
            retry,
            replace(retry, amount=row.amount),
            replace(retry, creditor=row.creditor),
            replace(retry, currency=row.currency),
            replace(retry, payload_bytes=row.payload_bytes),
            replace(retry, debtor=row.debtor),
        ]
        rows.append(generator.choices([row, *variants], [75, 13, 2, 2, 2, 3, 3])[0])
    return rows


def list_fault_rows(scenario: BenchScenario) -> list[tuple[int, str, str]]:
    bounds = FaultBounds(scenario.validator_count)

    def join_indexes(count: int) -> str:
        return " ".join(map(str, range(count)))

    def list_crash_rows(action: str) -> list[tuple[int, str, str]]:
        """Crashes the same k validators twice, and starts them 300 ms after each crash."""
        crashes = [(at_ms, action, silenced) for at_ms in (1000, 2700)]
        return sorted(crashes + [(at_ms + 300, "start", silenced) for at_ms, _, _ in crashes])

    silenced, everyone = join_indexes(bounds.silenced_count), join_indexes(bounds.validator_count)
    blocking = join_indexes(bounds.validator_count - bounds.quorum + 1)
    return {
        "none": [],
        "holders": [],
        "fewest-holders": [],
        "kill": list_crash_rows("kill"),
        "power-loss": list_crash_rows("power-loss"),
        "loss": [(0, "loss", everyone), (1500, "cut", silenced), (2500, "heal", silenced)],
        "cut": [(1000, "cut", silenced), (3000, "heal", silenced)],
        "disk": [(500, "snapshot", "0"), (1500, "restore", "0"), (3000, "wipe", "0")],
        "damage": [(0, "loss", everyone), (800, "corrupt", "0"), (2500, "full-disk", "0")],
        "quorum": [(OUTAGE_START_MS, "cut", blocking), (OUTAGE_END_MS, "heal", blocking)],
        "restart": [(1500, "power-loss", everyone), (2000, "start", everyone)],
    }[scenario.faults]


def write_csv(path: Path, header: str, rows: Iterable[Sequence[object]]) -> Path:
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header.split(","), *rows])
    return path


def record_bench_run(
    program: Path, directory: Path, scenario: BenchScenario, seed: int
) -> BenchRecord:
    generator = random.Random(f"{seed} {scenario}")
    balances = create_balances(generator, scenario.validator_count)
    trace = create_trace(generator, scenario.validator_count)
    balance_rows = [(*account, balance) for account, balance in balances.items()]
    directory.mkdir()
    options: dict[str, object] = {
        "--validators": scenario.validator_count,
        "--seed": seed,
        "--trace": write_csv(directory / "trace.csv", TRACE_HEADER, map(astuple, trace)),
        "--balances": write_csv(
            directory / "balances.csv", "member,currency,balance", balance_rows
        ),
        "--outcomes": directory / "outcomes.csv",
        "--logs": directory / "logs",
        "--directory": directory,
    }
    if fault_rows := list_fault_rows(scenario):
        header = "at_ms,action,validators"
        options["--faults"] = write_csv(directory / "faults.csv", header, fault_rows)
    bounds = FaultBounds(scenario.validator_count)
    if scenario.faults.endswith("holders"):
        lost_count = bounds.byzantine_count + bounds.silenced_count
        options["--deleted-holders"] = f"0-{bounds.byzantine_count - 1}"
        options["--silenced-holders"] = f"{bounds.byzantine_count}-{lost_count - 1}"
    if scenario.faults == "fewest-holders":
        options["--non-holders"] = f"{bounds.holder_count}-{bounds.validator_count - 1}"
    if scenario.strategy:
        options["--byzantine"] = bounds.byzantine_count
        options["--strategy"] = scenario.strategy
    if scenario.attacker:
        options["--attacker"] = scenario.attacker
    if scenario.silence_by:
        options["--silence-by"] = scenario.silence_by
    command = [str(program), "run", "--json", *(f"{key}={value}" for key, value in options.items())]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=RUN_TIMEOUT_S, check=False
    )
    (directory / "report.json").write_text(result.stdout)
    if not result.stdout:
        raise RuntimeError(f"pelham-bench printed no report: {result}")
    report = json.loads(result.stdout)
    if result.returncode != int(bool(report["violations"])):
        raise ValueError(f"exit code {result.returncode} with violations {report['violations']}")
    lines = (directory / "outcomes.csv").read_text().splitlines()
    if lines[0] != OUTCOMES_HEADER:
        raise ValueError(f"the outcomes file has the header {lines[0]}")
    return BenchRecord(scenario, balances, trace, list(csv.DictReader(lines)), report)
