"""Payments as ISO 20022 messages, and the answers in status reports."""

import re
from dataclasses import dataclass
from xml.etree import ElementTree

from record import format_amount

# A sender that generates a message again changes only its creation time.
CREATION_TIMES = ("2027-01-04T09:15:00Z", "2027-01-04T09:15:01Z")


@dataclass(frozen=True)
class Payment:
    """A pacs.008, or a pacs.004 that returns a part of `original`.

    No two payments have one `amount`, so the checks find their entries without Pelham's IDs.
    """

    debtor: int
    creditor: int
    currency: str
    amount: int
    uetr: str
    original: "Payment | None" = None

    @property
    def reference(self) -> str:
        return f"REF-{self.amount}"

    def encode_message(self, creation_time: str) -> bytes:
        header = (
            f"<GrpHdr><MsgId>{self.reference}</MsgId><CreDtTm>{creation_time}</CreDtTm>"
            "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>"
        )
        amount = f'Ccy="{self.currency}">{format_amount(self.amount, self.currency)}'
        agents = encode_agent("InstgAgt", self.debtor) + encode_agent("InstdAgt", self.creditor)
        if self.original:
            transaction = (
                f"<TxInf><RtrId>{self.reference}</RtrId><OrgnlUETR>{self.uetr}</OrgnlUETR>"
                f"<RtrdIntrBkSttlmAmt {amount}</RtrdIntrBkSttlmAmt>{agents}</TxInf>"
            )
            return encode_document("pacs.004.001.10", "PmtRtr", header + transaction)
        transaction = (
            f"<CdtTrfTxInf><PmtId><EndToEndId>{self.reference}</EndToEndId>"
            f"<TxId>{self.reference}</TxId><UETR>{self.uetr}</UETR></PmtId>"
            f"<IntrBkSttlmAmt {amount}</IntrBkSttlmAmt>{agents}</CdtTrfTxInf>"
        )
        return encode_document("pacs.008.001.08", "FIToFICstmrCdtTrf", header + transaction)

    def encode_status_request(self) -> bytes:
        message_type = "pacs.004.001.10" if self.original else "pacs.008.001.08"
        content = (
            f"<GrpHdr><MsgId>QUERY</MsgId><CreDtTm>{CREATION_TIMES[0]}</CreDtTm></GrpHdr>"
            f"<TxInf><OrgnlGrpInf><OrgnlMsgId>{self.reference}</OrgnlMsgId>"
            f"<OrgnlMsgNmId>{message_type}</OrgnlMsgNmId></OrgnlGrpInf>"
            + (f"<OrgnlInstrId>{self.reference}</OrgnlInstrId>" if self.original else "")
            + f"<OrgnlUETR>{self.uetr}</OrgnlUETR>{encode_agent('InstdAgt', self.creditor)}</TxInf>"
        )
        return encode_document("pacs.028.001.04", "FIToFIPmtStsReq", content)


@dataclass(frozen=True)
class Status:
    """`code` is ACSC, PDNG or the reason of a rejection. `cursor` is that of a settlement."""

    code: str
    cursor: tuple[int, int] | None = None


PENDING = Status("PDNG")


@dataclass(frozen=True)
class Answer:
    """`is_new` is true if a submission settled, and its answer does not call it a repeat."""

    payment: Payment
    interface: str
    status: Status
    is_new: bool = False


def get_bic(member: int) -> str:
    """Returns the BIC that `pelham cluster start` gives to `member`, which is below 26."""
    return f"BKA{chr(ord('A') + member)}ZZ00"


def encode_agent(name: str, member: int) -> str:
    return f"<{name}><FinInstnId><BICFI>{get_bic(member)}</BICFI></FinInstnId></{name}>"


def encode_document(message_type: str, body_name: str, content: str) -> bytes:
    namespace = f"urn:iso:std:iso:20022:tech:xsd:{message_type}"
    body = f"<{body_name}>{content}</{body_name}>"
    return f'<Document xmlns="{namespace}">{body}</Document>'.encode()


def parse_status(report: bytes) -> Status:
    """Returns the status of a pacs.002's only transaction, or else that of its group."""
    root = ElementTree.fromstring(report)
    code = root.findtext(".//{*}TxSts") or root.findtext(".//{*}GrpSts")
    if code == "PDNG":
        return PENDING
    if code == "RJCT" and (reason := root.findtext(".//{*}Rsn/{*}Cd")):
        return Status(reason)
    if code == "ACSC" and (
        match := re.fullmatch(r"(\d+)-(\d+)", root.findtext(".//{*}ClrSysRef", ""))
    ):
        return Status(code, (int(match[1]), int(match[2])))
    raise ValueError(f"the status report is malformed: {report!r}")
