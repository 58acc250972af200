"""The ISO 20022 messages about an order, and the outcome in their status report."""

from xml.etree import ElementTree

from messages import CREATION_TIMES, encode_agent, encode_document, get_bic
from record import format_amount
from scheme_record import INDIRECT_CREDITOR, INDIRECT_DEBTOR, UNPAID, Cursor, Order, parse_cursor

CREATION_TIME = f"<CreDtTm>{CREATION_TIMES[0]}</CreDtTm>"
SETTLEMENT = "<NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf>"


def encode_header(message_id: str, content: str = "") -> str:
    return f"<GrpHdr><MsgId>{message_id}</MsgId>{CREATION_TIME}{content}</GrpHdr>"


def encode_amount(name: str, amount: int, currency: str) -> str:
    return f'<{name} Ccy="{currency}">{format_amount(amount, currency)}</{name}>'


def encode_payment(order: Order, agents: str | None = None) -> bytes:
    transaction = (
        f"<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId>"
        f"<TxId>{order.transaction_id}</TxId><UETR>{order.id}</UETR></PmtId>"
        + encode_amount("IntrBkSttlmAmt", order.amount, order.currency)
        + encode_agent("InstgAgt", order.debtor)
        + (agents or encode_agent("InstdAgt", order.creditor))
        + "</CdtTrfTxInf>"
    )
    content = encode_header(order.id[:8], SETTLEMENT) + transaction
    return encode_document("pacs.008.001.08", "FIToFICstmrCdtTrf", content)


def encode_indirect_payment(order: Order) -> bytes:
    agents = (("DbtrAgt", INDIRECT_DEBTOR), ("CdtrAgt", INDIRECT_CREDITOR))
    elements = [f"<{x}><FinInstnId><BICFI>{bic}</BICFI></FinInstnId></{x}>" for x, bic in agents]
    return encode_payment(order, "".join(elements))


def encode_return(order: Order, amount: int) -> bytes:
    transaction = (
        f"<TxInf><RtrId>RETURN-{amount}</RtrId><OrgnlUETR>{order.id}</OrgnlUETR>"
        + encode_amount("RtrdIntrBkSttlmAmt", amount, order.currency)
        + f"{encode_agent('InstgAgt', order.creditor)}{encode_agent('InstdAgt', order.debtor)}"
        "</TxInf>"
    )
    content = encode_header(f"RETURN-{amount}", SETTLEMENT) + transaction
    return encode_document("pacs.004.001.10", "PmtRtr", content)


def encode_answer(order: Order, *, is_accepted: bool) -> bytes:
    status = "<TxSts>RJCT</TxSts><StsRsnInf><Rsn><Cd>AC04</Cd></Rsn></StsRsnInf>"
    transaction = (
        f"<TxInfAndSts><OrgnlUETR>{order.id}</OrgnlUETR>"
        + ("<TxSts>ACCP</TxSts>" if is_accepted else status)
        + f"{encode_agent('InstdAgt', order.debtor)}</TxInfAndSts>"
    )
    content = encode_header("ANSWER") + transaction
    return encode_document("pacs.002.001.10", "FIToFIPmtStsRpt", content)


def encode_status_request(order: Order) -> bytes:
    """Either party can send it."""
    agents = encode_agent("DbtrAgt", order.debtor) + encode_agent("CdtrAgt", order.creditor)
    transaction = (
        f"<TxInf><OrgnlUETR>{order.id}</OrgnlUETR><OrgnlTxRef>{agents}</OrgnlTxRef></TxInf>"
    )
    content = encode_header("QUERY") + transaction
    return encode_document("pacs.028.001.04", "FIToFIPmtStsReq", content)


def encode_cancellation(order: Order) -> bytes:
    parties = "".join(
        f"<{name}><Agt><FinInstnId><BICFI>{get_bic(member)}</BICFI></FinInstnId></Agt></{name}>"
        for name, member in (("Assgnr", order.debtor), ("Assgne", order.creditor))
    )
    content = (
        f"<Assgnmt><Id>{order.id[:18]}</Id>{parties}{CREATION_TIME}</Assgnmt>"
        f"<Undrlyg><TxInf><OrgnlUETR>{order.id}</OrgnlUETR></TxInf></Undrlyg>"
    )
    return encode_document("camt.056.001.09", "FIToFIPmtCxlReq", content)


def parse_outcome(report: bytes) -> tuple[str, Cursor | None] | None:
    """Returns the outcome of a pacs.002's first transaction, unless that states none."""
    root = ElementTree.fromstring(report)
    reference = root.findtext(".//{*}ClrSysRef")
    cursor = parse_cursor(reference) if reference else None
    match root.findtext(".//{*}TxSts"):
        case "ACSC":
            return ("settled", cursor)
        case "ACSP":
            return (root.findtext(".//{*}Rsn/{*}Prtry", "").lower(), cursor)
        case "RJCT":
            return (UNPAID, None)
    return None
