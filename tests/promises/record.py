"""Everything that clients sent and received in one cluster run. Times are monotonic seconds."""

from dataclasses import dataclass, field
from typing import Any
from uuid import UUID

from ledger_model import OPERATOR, Account, Instruction, TransferKey
from upgrade_records import UPGRADE_RECORD_IDS

JsonObject = dict[str, Any]

CURRENCY_EXPONENTS = {"EUR": 2, "GBP": 2, "JPY": 0, "USD": 2}
# An id that is derived from a bank's text has another version.
MARKER_UUID_VERSION = 7
# The genesis lacks it.
ADDED_CURRENCY = "CHF"
ALL_CURRENCY_EXPONENTS = CURRENCY_EXPONENTS | {ADDED_CURRENCY: 2}


@dataclass(frozen=True)
class Entry:
    instruction: Instruction
    outcome: str
    height: int
    position: int
    # The payment of a key or slot, or the used id of a duplicate.
    related_id: str | None = None

    @property
    def cursor(self) -> tuple[int, int]:
        return (self.height, self.position)

    @property
    def is_upgrade_record(self) -> bool:
        """Whether this is a migration's marker, or a marker or record of a release before 0.7.0."""
        if self.outcome == "recorded":
            return self.related_id is None
        item = self.instruction
        is_record = (item.creditor, item.amount, item.payload_length) == (OPERATOR, 0, 0)
        is_rejected = self.outcome in ("unknown_creditor", "expired")
        is_random = UUID(item.id).version == MARKER_UUID_VERSION
        return is_record and is_rejected and (is_random or item.id in UPGRADE_RECORD_IDS)


@dataclass(frozen=True)
class Block:
    header: JsonObject
    entries: list[Entry]


@dataclass(frozen=True)
class Submission:
    """One attempt. `entry` is None if the outcome is unknown, and the original for a conflict.

    `is_expired` marks the close that resolves an ID.
    """

    instruction: Instruction
    is_expired: bool
    started_s: float
    finished_s: float
    outcome: str
    entry: Entry | None


@dataclass(frozen=True)
class ReadOptions:
    """`validator` is None for a read through a connector, which chooses one."""

    validator: int | None
    min_height: int


@dataclass(frozen=True)
class Lookup:
    """`entry` is None if the ID was reported absent up to `height`."""

    options: ReadOptions
    key: TransferKey
    height: int
    entry: Entry | None


@dataclass(frozen=True)
class BalanceRead:
    options: ReadOptions
    started_s: float
    height: int
    balances: dict[Account, int]


@dataclass(frozen=True)
class ConnectorAnswer:
    """The height of a receipt or a read from the connector process with the pid `pid`.

    An absence has no height, but the key of the transfer that it omits.
    """

    pid: int
    started_s: float
    finished_s: float
    is_read: bool
    height: int = 0
    absent_key: TransferKey | None = None


@dataclass(frozen=True)
class BlockRead:
    options: ReadOptions
    block: Block


@dataclass(frozen=True)
class PayloadRead:
    member: int
    key: TransferKey
    payload_hash: str


@dataclass
class Stream:
    """The incoming and outgoing entries of `member`, over all connections of one consumer."""

    name: str
    member: int
    entries: list[Entry] = field(default_factory=list)


@dataclass(frozen=True)
class Statement:
    """The (height, position) of each credit and debit in a statement of the blocks in `heights`."""

    options: ReadOptions
    member: int
    heights: range
    cursors: list[tuple[int, int]]


@dataclass(frozen=True)
class Outage:
    """An interval that is outside the latency promise: validators or a connector are down.

    If `is_quorum_lost` is true, fewer than q validators ran during the whole interval.
    """

    started_s: float
    finished_s: float
    is_quorum_lost: bool
    is_pause: bool


@dataclass(frozen=True)
class Restart:
    validator: int
    started_s: float


@dataclass
class Record:
    """Threads only append to the lists. `blocks` is the whole ledger, read after the load."""

    genesis: JsonObject
    opening_height: int = 0
    finished_unix_ms: int = 0
    operation_count: int = 0
    # How often each submitting member has rotated its key.
    rotation_count: int = 0
    # Whether the members have registered an element for their messages.
    is_registered: bool = False
    # The entries that `identity_checks.py` must explain, because no submission does.
    contended_keys: set[TransferKey] = field(default_factory=set)
    # Transfers that an earlier release sent. Those of 0.1.0 are not encrypted.
    pre_upgrade_keys: set[TransferKey] = field(default_factory=set)
    blocks: list[Block] = field(default_factory=list)
    submissions: list[Submission] = field(default_factory=list)
    receipts: list[JsonObject] = field(default_factory=list)
    lookups: list[Lookup] = field(default_factory=list)
    balance_reads: list[BalanceRead] = field(default_factory=list)
    connector_answers: list[ConnectorAnswer] = field(default_factory=list)
    # Resolutions that were refused because the id is the UETR of an incoming payment.
    uetr_refusals: list[ConnectorAnswer] = field(default_factory=list)
    # Resolutions that were refused because the id may be another reference of a message.
    ambiguity_refusals: list[ConnectorAnswer] = field(default_factory=list)
    # The outcomes of resolutions without `transfer_id=true`.
    unqualified_outcomes: list[str] = field(default_factory=list)
    block_reads: list[BlockRead] = field(default_factory=list)
    payload_reads: list[PayloadRead] = field(default_factory=list)
    payloads: dict[TransferKey, bytes] = field(default_factory=dict)
    streams: list[Stream] = field(default_factory=list)
    statements: list[Statement] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    restarts: list[Restart] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)

    @property
    def member_count(self) -> int:
        return len(self.genesis["members"])

    def list_entries(self) -> list[Entry]:
        return [entry for block in self.blocks for entry in block.entries]

    def index_entries(self) -> dict[TransferKey, Entry]:
        return {entry.instruction.key: entry for entry in self.list_entries()}

    def list_transfer_entries(self) -> list[Entry]:
        """Omits the records of an upgrade. A new network has none."""
        keys = {submission.instruction.key for submission in self.submissions}
        is_upgraded = bool(self.pre_upgrade_keys)
        return [
            entry
            for entry in self.list_entries()
            if entry.instruction.key in keys or not (is_upgraded and entry.is_upgrade_record)
        ]

    def list_member_entries(self, member: int) -> list[Entry]:
        """Returns the payments and closes of `member`, without keys and operations."""
        return [
            entry
            for entry in self.list_transfer_entries()
            if member in (entry.instruction.debtor, entry.instruction.creditor)
            and entry.outcome not in ("recorded", "applied")
        ]


def format_amount(amount: int, currency: str) -> str:
    exponent = ALL_CURRENCY_EXPONENTS[currency]
    major, minor = divmod(amount, 10**exponent)
    return f"{major}.{minor:0{exponent}}" if exponent else str(major)


def parse_amount(text: str, currency: str) -> int:
    major, _, minor = text.partition(".")
    # Operations and records have codes that are no currencies.
    if len(minor) != ALL_CURRENCY_EXPONENTS.get(currency, 0):
        raise ValueError(f"amount {text} does not have the decimal digits of {currency}")
    return int(major + minor)


def parse_entry(value: JsonObject) -> Entry:
    instruction = Instruction(
        debtor=value["debtor"],
        id=value["id"],
        creditor=value["creditor"],
        currency=value["currency"],
        amount=parse_amount(value["amount"], value["currency"]),
        payload_length=value["payload_length"],
        payload_hash=value["payload_hash"],
    )
    cursor = (value["height"], value["position"])
    return Entry(instruction, value["outcome"], *cursor, value.get("related_id"))


def parse_balances(members: list[JsonObject]) -> dict[Account, int]:
    return {
        (member["member"], currency): parse_amount(amount, currency)
        for member in members
        for currency, amount in member["balances"].items()
    }
