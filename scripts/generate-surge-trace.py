#!/usr/bin/env python3
"""Prints a `pelham-bench --trace` file: a skewed load of 2 KB transfers with a surge."""

import argparse
import itertools
import random

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--members", type=int, default=120)
parser.add_argument("--rate", type=int, default=30_000, help="transfers/s without the surge")
parser.add_argument("--duration", type=int, default=12, help="in seconds")
parser.add_argument("--surge-rate", type=int, required=True, help="further transfers/s")
parser.add_argument("--surge-seconds", type=int, nargs=2, default=[4, 7], metavar=("FROM", "UNTIL"))
parser.add_argument("--surge-debtor", type=int, help="default: all members equally")
parser.add_argument("--surge-payload-bytes", type=int, default=2048)
parser.add_argument("--creditor", type=int, help="receives all transfers of the other members")
options = parser.parse_args()

generator = random.Random(1)
members = range(options.members)
# Member 0 of 120 sends 27%.
cumulative_weights = list(itertools.accumulate((member + 1) ** -1.2 for member in members))
rows = [
    (
        index * 10**6 // options.rate,
        generator.choices(members, cum_weights=cumulative_weights)[0],
        2048,
    )
    for index in range(options.rate * options.duration)
]
surge_debtors = members if options.surge_debtor is None else [options.surge_debtor]
rows += [
    (
        index * 10**6 // options.surge_rate,
        generator.choice(surge_debtors),
        options.surge_payload_bytes,
    )
    for index in range(*(second * options.surge_rate for second in options.surge_seconds))
]
print("submit_at_us,id,debtor,creditor,amount,currency,payload_bytes")
for index, (time_us, debtor, payload_bytes) in enumerate(sorted(rows)):
    creditor = (debtor + generator.randrange(1, options.members)) % options.members
    if options.creditor not in (None, debtor):
        creditor = options.creditor
    print(f"{time_us},surge-{index},{debtor},{creditor},1,EUR,{payload_bytes}")
