#!/usr/bin/env python3
"""Writes trace.csv and balances.csv for `pelham-bench`, with two-phase, queued or linked payments.

silent-creditor  two-phase payments, of which one creditor receives 40% and answers none
tight-day        queued payments; each bank holds its net debit plus 1% of its outflow
cycles           one gridlock of 2 to 10 banks without funds every 100 ms
mixed            all modes, answers and links at random, with scarce funds
"""

import argparse
import collections
import csv
import itertools
import pathlib
import random
from collections.abc import Iterator
from typing import Any

Row = dict[str, Any]

HEADER = (
    "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes,"
    "mode,timeout_ms,answer,answer_after_ms,priority,link"
)


def draw_payment(time_us: int, **fields: object) -> Row:
    debtor = generator.choices(members, cum_weights=cumulative_weights)[0]
    creditor = (debtor + generator.randrange(1, options.members)) % options.members
    amount = 1 + int(generator.lognormvariate(10, 2))
    return dict(submit_at_us=time_us, debtor=debtor, creditor=creditor, amount=amount) | fields


def generate_silent_creditor() -> Iterator[Row]:
    silent = options.members // 2
    for time_us in times_us:
        row = draw_payment(time_us, mode="two_phase", timeout_ms=options.timeout_ms)
        if row["debtor"] != silent and generator.random() < 0.4:
            row["creditor"] = silent
        yield row | {"answer": "none" if row["creditor"] == silent else "accept"}


def generate_tight_day() -> Iterator[Row]:
    return (draw_payment(time_us, mode="queued") for time_us in times_us)


def generate_cycles() -> Iterator[Row]:
    for index in range(options.duration * 10):
        banks = generator.sample(members, min(2 + index % 9, options.members))
        for debtor, creditor in zip(banks, banks[1:] + banks[:1], strict=True):
            fields = dict(debtor=debtor, creditor=creditor, amount=10**9 + index)
            yield draw_payment(index * 100_000, mode="queued", **fields)


def generate_mixed() -> Iterator[Row]:
    for time_us in times_us:
        mode = generator.choice(["immediate", "two_phase", "queued"])
        terms = dict(
            mode=mode,
            timeout_ms=generator.randrange(1, options.timeout_ms),
            answer=generator.choice(["accept", "accept", "reject", "none"]),
            answer_after_ms=generator.choice([0, generator.randrange(options.timeout_ms)]),
            priority=generator.randrange(2),
        )
        first = draw_payment(time_us, **terms)
        if mode == "queued" or generator.random() < 0.8:
            yield first
            continue
        for _ in range(generator.randrange(2, 5)):
            leg = draw_payment(time_us, link=time_us, **terms)
            if mode == "immediate":
                yield leg | {"debtor": first["debtor"]}
            else:
                yield leg | {"submit_at_us": time_us + generator.randrange(300_000)}


SCENARIOS = {
    "silent-creditor": (generate_silent_creditor, lambda outflow, inflow: outflow),
    "tight-day": (
        generate_tight_day,
        lambda outflow, inflow: max(outflow - inflow, 0) + outflow // 100,
    ),
    "cycles": (generate_cycles, lambda outflow, inflow: 1),
    "mixed": (generate_mixed, lambda outflow, inflow: outflow // 5),
}

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
parser.add_argument("scenario", choices=SCENARIOS)
parser.add_argument("output_directory", type=pathlib.Path)
parser.add_argument("--members", type=int, default=120)
parser.add_argument("--rate", type=int, default=30_000, help="payments/s")
parser.add_argument("--duration", type=int, default=6, help="in seconds")
parser.add_argument("--timeout-ms", type=int, default=2000, help="of a reservation")
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()

generator = random.Random(options.seed)
members = range(options.members)
# Member 0 of 120 sends 27%.
cumulative_weights = list(itertools.accumulate((member + 1) ** -1.2 for member in members))
times_us = [index * 10**6 // options.rate for index in range(options.rate * options.duration)]
generate_rows, compute_balance = SCENARIOS[options.scenario]
outflows, inflows = collections.Counter[int](), collections.Counter[int]()

options.output_directory.mkdir(parents=True, exist_ok=True)
with open(options.output_directory / "trace.csv", "w", newline="") as file:
    writer = csv.DictWriter(file, HEADER.split(","))
    writer.writeheader()
    for index, row in enumerate(generate_rows()):
        writer.writerow(row | {"id": index, "currency": "EUR", "payload_bytes": 2048})
        outflows[row["debtor"]] += row["amount"]
        inflows[row["creditor"]] += row["amount"]
with open(options.output_directory / "balances.csv", "w") as file:
    print("member,currency,balance", file=file)
    for member in members:
        print(f"{member},EUR,{compute_balance(outflows[member], inflows[member])}", file=file)
