"""The ledger's rules, written from docs/concepts/ledger.md. Amounts are minor units."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

OPERATOR = 65535
# The currency of an operation, a key, a marker and a close.
NO_CURRENCY = "XXX"
MAX_BALANCE = 2**63 - 1

TransferKey = tuple[int, str]
Account = tuple[int, str]


@dataclass(frozen=True)
class FaultBounds:
    """The default bounds of a network with `validator_count` validators."""

    validator_count: int

    @property
    def silenced_count(self) -> int:
        return max(1, self.validator_count // 12)

    @property
    def byzantine_count(self) -> int:
        return (self.validator_count - 1 - 2 * self.silenced_count) // 3

    @property
    def quorum(self) -> int:
        return (self.validator_count + self.byzantine_count) // 2 + 1

    @property
    def holder_count(self) -> int:
        """The fewest holders of a certified batch: q - k, and 2 more than f + k where q allows."""
        fault_count = self.byzantine_count + self.silenced_count
        return min(self.quorum, max(self.quorum - self.silenced_count, fault_count + 2))


@dataclass(frozen=True)
class Instruction:
    debtor: int
    id: str
    creditor: int
    currency: str
    amount: int
    payload_length: int
    payload_hash: str

    @property
    def key(self) -> TransferKey:
        return (self.debtor, self.id)


class LedgerModel:
    def __init__(self, member_count: int, currencies: Collection[str]) -> None:
        self.member_count = member_count
        self.currencies = currencies
        self.balances: defaultdict[Account, int] = defaultdict(int)

    def execute_instruction(self, instruction: Instruction, *, is_expired: bool) -> str:
        """Returns the outcome of an ID's first instruction, and applies it if it settles."""
        is_operator = instruction.debtor == OPERATOR
        if is_expired:
            return "expired"
        if instruction.currency == NO_CURRENCY:
            return "applied"
        if instruction.creditor >= self.member_count:
            return "unknown_creditor"
        if instruction.currency not in self.currencies:
            return "unknown_currency"
        if instruction.amount == 0 or (instruction.amount < 0 and not is_operator):
            return "invalid_amount"
        if instruction.creditor == instruction.debtor:
            return "self_transfer"
        changes = {(instruction.creditor, instruction.currency): instruction.amount}
        if not is_operator:
            changes[instruction.debtor, instruction.currency] = -instruction.amount
        results = {account: self.balances[account] + change for account, change in changes.items()}
        if min(results.values()) < 0:
            return "insufficient_funds"
        if max(results.values()) > MAX_BALANCE:
            return "balance_overflow"
        self.balances.update(results)
        return "settled"
