"""Requests that compete for references, their documents, and the answers of every interface."""

import base64
import csv
import io
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from uuid import UUID, uuid5
from xml.etree import ElementTree

from messages import CREATION_TIMES, encode_agent, encode_document
from record import JsonObject, format_amount

Cursor = tuple[int, int]

TRANSFER, RETURN = "transfer", "pacs.004.001.10"
CUSTOMER_TRANSFER, BANK_TRANSFER = "pacs.008.001.08", "pacs.009.001.08"
BODY_NAMES = {CUSTOMER_TRANSFER: "FIToFICstmrCdtTrf", BANK_TRANSFER: "FICdtTrf", RETURN: "PmtRtr"}
CURRENCY = "EUR"
ID_NAMESPACE = UUID("7c1e5a0e-52b1-4d0b-9f43-70656c68616d")
# By member.
ID_ELEMENTS = ("UETR", "TxId", "EndToEndId", "UETR")
# This member sets `unique_transaction_id = false`.
REUSING_MEMBER = 3
UNKNOWN_MEMBER = 25
# The status or reason for each outcome of JSON and CSV.
CODES = {
    "settled": "ACSC",
    "unknown": "PDNG",
    "insufficient_funds": "AM04",
    "expired": "AB03",
    "conflict": "AM05",
    "duplicate": "AM05",
    "excess_return": "AM09",
}


def derive_id(reference: str) -> str:
    try:
        return str(UUID(reference))
    except ValueError:
        return str(uuid5(ID_NAMESPACE, reference))


def encode_element(name: str, text: str | None) -> str:
    return f"<{name}>{text}</{name}>" if text else ""


@dataclass(frozen=True)
class Request:
    """One transaction, CSV row or JSON transfer. The latter two have only `end_to_end_id`, the id.

    A return names the payment `original_id` of its creditor by the XML in `selector`.
    """

    message_type: str
    debtor: int
    creditor: int
    amount: int
    text: str
    message_id: str
    end_to_end_id: str = ""
    transaction_id: str = ""
    uetr: str = ""
    deadline_ms: int | None = None
    is_postdated: bool = False
    return_id: str = ""
    original_id: str = ""
    selector: str = ""

    @property
    def references(self) -> dict[str, str]:
        return {"EndToEndId": self.end_to_end_id, "TxId": self.transaction_id, "UETR": self.uetr}

    @property
    def id_element(self) -> str:
        return "EndToEndId" if self.message_type == TRANSFER else ID_ELEMENTS[self.debtor]

    @property
    def id_reference(self) -> str:
        """What determines the transfer id. It is empty if the registered element is missing."""
        if self.message_type == RETURN:
            return f"RtrId {self.return_id or (self.message_id, self.selector)}"
        return self.references[self.id_element]

    @property
    def deadline(self) -> str:
        if self.deadline_ms is None:
            return ""
        time = datetime.fromtimestamp(self.deadline_ms / 1000, UTC)
        return time.isoformat(timespec="milliseconds")

    def list_keys(self) -> set[str]:
        references = {self.uetr, "" if self.debtor == REUSING_MEMBER else self.transaction_id}
        return set(map(derive_id, references - {"", self.id_reference}))

    @property
    def copy_key(self) -> tuple[str | int, ...] | None:
        """What a payment shares with a copy that has another `UETR`. The hash is unspecified."""
        if ID_ELEMENTS[self.debtor] != "UETR" or not self.transaction_id:
            return None
        return (
            self.transaction_id,
            self.end_to_end_id,
            self.message_id,
            self.creditor,
            self.amount,
        )

    def encode_amount(self, name: str) -> str:
        return f'<{name} Ccy="{CURRENCY}">{format_amount(self.amount, CURRENCY)}</{name}>'

    def encode_transaction(self) -> str:
        agents = encode_agent("InstgAgt", self.debtor) + encode_agent("InstdAgt", self.creditor)
        if self.message_type == RETURN:
            return (
                f"<TxInf>{encode_element('RtrId', self.return_id)}{self.selector}"
                f"{self.encode_amount('RtrdIntrBkSttlmAmt')}{agents}"
                f"<RtrRsnInf><AddtlInf>{self.text}</AddtlInf></RtrRsnInf></TxInf>"
            )
        references = "".join(encode_element(*item) for item in self.references.items())
        date = encode_element("IntrBkSttlmDt", "2099-01-05" if self.is_postdated else None)
        return (
            f"<CdtTrfTxInf><PmtId>{references}</PmtId>{self.encode_amount('IntrBkSttlmAmt')}"
            f"{date}{agents}<RmtInf><Ustrd>{self.text}</Ustrd></RmtInf></CdtTrfTxInf>"
        )

    def encode_query(self) -> str:
        element = "InstrId" if "OrgnlClrSysRef" in self.selector else "TxId"
        references = {element: self.return_id} if self.return_id else self.references
        return (
            f"<TxInf><OrgnlGrpInf><OrgnlMsgId>NOTPROVIDED</OrgnlMsgId>"
            f"<OrgnlMsgNmId>{self.message_type}</OrgnlMsgNmId></OrgnlGrpInf>"
            + "".join(encode_element(f"Orgnl{name}", text) for name, text in references.items())
            + f"{encode_agent('InstdAgt', self.creditor)}"
            f"<OrgnlTxRef>{self.encode_amount('IntrBkSttlmAmt')}</OrgnlTxRef></TxInf>"
        )

    def to_row(self) -> dict[str, str]:
        row = {
            "id": self.end_to_end_id,
            "creditor": str(self.creditor),
            "amount": format_amount(self.amount, CURRENCY),
            "currency": CURRENCY,
        }
        return row | ({"deadline": self.deadline} if self.deadline else {})

    def to_json(self) -> JsonObject:
        return self.to_row() | {"payload_base64": base64.b64encode(self.text.encode()).decode()}


@dataclass(frozen=True)
class Reply:
    """`code` is ACSC, PDNG or a reason. `original` is the payment that has the id or a key."""

    code: str
    cursor: Cursor | None = None
    original: "Reply | None" = None
    transfer_id: str | None = None
    is_new: bool = False


PENDING = Reply("PDNG")
# The answer to a query that has read the ledger, and found no match. PENDING is a timeout.
ABSENT = Reply("absent")


@dataclass(frozen=True)
class Answer:
    """`action` is `pay`, `resolve` or `query`, and `interface` is `connector` or `command`.

    `pid` is that of a connector that ran throughout. `phase` is `unregistered`, `load`, or `final`
    once no fault is active and no request is pending.
    """

    request: Request
    action: str
    interface: str
    phase: str
    pid: int | None
    started_ms: int
    finished_ms: int
    reply: Reply


def encode_message(requests: Sequence[Request]) -> bytes:
    first = requests[0]
    header = (
        f"<GrpHdr><MsgId>{first.message_id}</MsgId><CreDtTm>{CREATION_TIMES[0]}</CreDtTm>"
        f"{encode_element('XpryDtTm', first.deadline)}<NbOfTxs>{len(requests)}</NbOfTxs>"
        "<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
    )
    content = header + "".join(request.encode_transaction() for request in requests)
    return encode_document(first.message_type, BODY_NAMES[first.message_type], content)


def encode_status_request(requests: Sequence[Request]) -> bytes:
    header = f"<GrpHdr><MsgId>QUERY</MsgId><CreDtTm>{CREATION_TIMES[0]}</CreDtTm></GrpHdr>"
    content = header + "".join(request.encode_query() for request in requests)
    return encode_document("pacs.028.001.04", "FIToFIPmtStsReq", content)


def encode_csv(requests: Sequence[Request]) -> bytes:
    rows = [request.to_row() | {"payload": request.text} for request in requests]
    return "".join(f"{','.join(row)}\n" for row in [rows[0], *map(dict.values, rows)]).encode()


def parse_cursor(text: str | None) -> Cursor | None:
    match = re.fullmatch(r"(\d+)-(\d+)", text or "")
    return (int(match[1]), int(match[2])) if match else None


def parse_report(report: bytes) -> list[Reply]:
    replies = []
    for item in ElementTree.fromstring(report).iterfind(".//{*}TxInfAndSts"):
        code = item.findtext(".//{*}Rsn/{*}Cd") or item.findtext("{*}TxSts", "")
        original, transfer_id = None, item.findtext("{*}AcctSvcrRef")
        for reason in item.iterfind("{*}StsRsnInf"):
            if text := reason.findtext("{*}Rsn/{*}Prtry"):
                original = Reply(text[-4:], parse_cursor(reason.findtext("{*}AddtlInf")))
        detail = "".join(element.text or "" for element in item.iterfind(".//{*}AddtlInf"))
        if code == "PDNG" and detail and "the ledger cannot be read" not in detail:
            code = ABSENT.code
        is_new = code == "ACSC" and "already settled" not in detail
        cursor = parse_cursor(item.findtext("{*}ClrSysRef"))
        replies.append(
            Reply(code, cursor, original, transfer_id and derive_id(transfer_id), is_new)
        )
    return replies


def parse_transfer(transfer: JsonObject) -> Reply:
    return Reply(CODES[transfer["outcome"]], (transfer["height"], transfer["position"]))


def parse_lookup(response: JsonObject) -> Reply:
    return ABSENT if "error" in response else parse_transfer(response)


def parse_result(result: JsonObject) -> Reply:
    code = CODES[result["outcome"]]
    entry = parse_transfer(result["transfer"]) if "transfer" in result else None
    if code == "AM05":
        return Reply(code, None, entry, result["id"])
    is_new = code == "ACSC" and not result["already_settled"]
    return Reply(code, entry.cursor if entry else None, None, result["id"], is_new)


def parse_outcomes(outcomes: bytes) -> list[Reply]:
    return [
        Reply(
            code=CODES[row["outcome"]],
            cursor=parse_cursor(f"{row['height']}-{row['position']}"),
            transfer_id=row["transfer_id"],
            is_new=row["outcome"] == "settled" and not row["detail"],
        )
        for row in csv.DictReader(io.StringIO(outcomes.decode()))
    ]
