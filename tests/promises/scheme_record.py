"""What banks sent and received in a run with reserved, queued and linked payments."""

from dataclasses import dataclass, field
from datetime import datetime

from ledger_model import OPERATOR
from record import JsonObject, parse_amount

PaymentKey = tuple[int, str]
Cursor = tuple[int, int]
# The index and the count.
Partition = tuple[int, int]

MEMBERS = range(4)
# It has the control `acceptance`.
ACCEPTING_MEMBER = 2
# It has the limits below, in `CURRENCY`.
LIMITED_MEMBER = 3
BILATERAL_CREDITOR = 0
CURRENCY = "JPY"
PAYMENT_LIMIT = 20_000
OUTFLOW_LIMIT = 45_000
BILATERAL_LIMIT = 22_000
BALANCE_FLOOR = 20_000
WINDOW_MS = 4_000
# Two banks of the directory. One has a limit, and the other moves between `SETTLING_MEMBERS`.
INDIRECT_DEBTOR, INDIRECT_CREDITOR = "SAVEZZ00", "CREDZZ00"
INDIRECT_DEBTOR_MEMBER = 0
SETTLING_MEMBERS = (1, 3)
INDIRECT_CURRENCY = "USD"
INDIRECT_LIMIT = 10_000
OPEN_OUTCOMES = ("reserved", "queued")
# The outcome of a status report's RJCT, which does not name the ledger's outcome.
UNPAID = "unpaid"


@dataclass(frozen=True)
class Order:
    """A payment that a bank has submitted at least once. Its `id` is also its `UETR`.

    `mode` is that of the JSON API, or `link` or `funding`. Only a `message` has a `transaction_id`.
    """

    debtor: int
    id: str
    creditor: int
    currency: str
    amount: int
    mode: str = "immediate"
    timeout_ms: int | None = None
    transaction_id: str | None = None
    is_urgent: bool = False

    @property
    def key(self) -> PaymentKey:
        return (self.debtor, self.id)


@dataclass(frozen=True)
class Report:
    """The outcome of a payment in a response of the connector with `pid`, or of a command."""

    key: PaymentKey
    request: str
    outcome: str
    cursor: Cursor | None
    pid: int | None = None
    started_s: float = 0
    finished_s: float = 0


@dataclass(frozen=True)
class Row:
    """An entry as the JSON API shows it. `first_cursor` is present in a completion."""

    key: PaymentKey
    creditor: int
    currency: str
    amount: int
    outcome: str
    cursor: Cursor
    time_ms: int
    deadline_ms: int | None
    first_cursor: Cursor | None
    is_payment: bool
    # A connector omits it until it has read the first cut-over, so two reads can differ.
    business_date: str | None = field(compare=False)
    # The name and the value of the flag that a control sets.
    control: tuple[str, bool] | None

    @property
    def terms(self) -> tuple[PaymentKey, int, str, int]:
        return (self.key, self.creditor, self.currency, self.amount)

    def list_postings(self) -> list[tuple[int, int]]:
        postings = [(self.key[0], -self.amount), (self.creditor, self.amount)]
        return [item for item in postings if item[0] != OPERATOR and self.outcome == "settled"]


@dataclass(frozen=True)
class AccountRead:
    member: int
    height: int
    currency: str
    booked: int
    reserved: int


@dataclass(frozen=True)
class DayStatement:
    """`totals` are certified: the count and the sum of the credits, and those of the debits."""

    member: int
    heights: range
    cursors: list[Cursor]
    totals: dict[str, tuple[int, int, int, int]]


@dataclass(frozen=True)
class Verdict:
    """Whether `verifier` has accepted the receipt of an entry with `outcome` as final."""

    verifier: str
    outcome: str
    is_final: bool


@dataclass
class PartitionStream:
    """The rows of `partition` from `start`, and before `end` if the partition was split there."""

    member: int
    partition: Partition
    start: Cursor = (0, 0)
    end: Cursor | None = None
    rows: list[Row] = field(default_factory=list)


@dataclass(frozen=True)
class ObserverStatus:
    """`polled_s` is the start of the request, less the staleness that the observer has stated."""

    polled_s: float
    height: int
    faulty_validators: list[int]


@dataclass
class SchemeRecord:
    """Threads only add to the collections. `rows` is the whole ledger, read after the load."""

    orders: dict[PaymentKey, Order] = field(default_factory=dict)
    links: list[list[PaymentKey]] = field(default_factory=list)
    # Each return's original. No two returns have one amount, so the key is the debtor and that.
    returns: dict[tuple[int, int], PaymentKey] = field(default_factory=dict)
    # The payments for which an acceptance, a rejection or a cancellation was sent.
    decisions: set[tuple[PaymentKey, str]] = field(default_factory=set)
    reports: list[Report] = field(default_factory=list)
    account_reads: list[AccountRead] = field(default_factory=list)
    # By member, and by whether the stream has the open and the rejected payments.
    streams: dict[tuple[int, bool], list[Row]] = field(default_factory=dict)
    payloads: list[tuple[PaymentKey, bytes]] = field(default_factory=list)
    statements: list[DayStatement] = field(default_factory=list)
    verdicts: list[Verdict] = field(default_factory=list)
    # The HTTP status of each attempt to loosen a limit with the client key.
    loosening_statuses: list[int] = field(default_factory=list)
    rows: list[Row] = field(default_factory=list)
    errors: list[str] = field(default_factory=list)
    cutover_height: int = 0
    day_end_ms: int = 0
    # Only a full run fills the remaining fields. An indirect order names no member as its creditor.
    indirect_orders: dict[PaymentKey, Order] = field(default_factory=dict)
    indirect_reports: list[Report] = field(default_factory=list)
    # The ids of the controls that an administrator was asked to approve.
    approved_ids: set[str] = field(default_factory=set)
    partition_streams: list[PartitionStream] = field(default_factory=list)
    observer_stream: list[Row] = field(default_factory=list)
    observer_blocks: list[tuple[int, list[Row]]] = field(default_factory=list)
    observer_statuses: list[ObserverStatus] = field(default_factory=list)

    def index_first_rows(self) -> dict[PaymentKey, Row]:
        return {row.key: row for row in self.rows if row.is_payment and not row.first_cursor}

    def index_last_rows(self) -> dict[PaymentKey, Row]:
        return {row.key: row for row in self.rows if row.is_payment}


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_cursor(text: str) -> Cursor:
    height, position = text.split("-")
    return (int(height), int(position))


def parse_flag(control: JsonObject) -> tuple[str, bool] | None:
    for name, field_name in (("freeze", "is_frozen"), ("sign_off", "is_signed_off")):
        if name in control:
            return (name, control[name][field_name])
    return None


def parse_row(value: JsonObject) -> Row:
    is_other = "event" in value or value["outcome"] in ("recorded", "applied", "delivered")
    return Row(
        key=(value["debtor"], value["id"]),
        creditor=value["creditor"],
        currency=value["currency"],
        amount=parse_amount(value["amount"], value["currency"]),
        outcome=value["outcome"],
        cursor=(value["height"], value["position"]),
        time_ms=parse_time_ms(value["time"]),
        deadline_ms=parse_time_ms(value["deadline"]) if "deadline" in value else None,
        first_cursor=parse_cursor(value["first_entry"]) if "first_entry" in value else None,
        is_payment=not is_other,
        business_date=value.get("business_date"),
        control=parse_flag(value.get("control", {})),
    )
