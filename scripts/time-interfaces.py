#!/usr/bin/env python3
"""Times each interface of PROGRAM on a new development cluster, and prints a Markdown table.

Every step checks its result. Payments go from member 0 to member 1.
"""

import argparse
import http.client
import json
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

BATCH_LIMIT = 10_000
MESSAGE_TEMPLATE = """<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>{id}</MsgId><CreDtTm>2027-01-04T09:15:00Z</CreDtTm><NbOfTxs>{count}</NbOfTxs>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
{transactions}</FIToFICstmrCdtTrf></Document>"""
ADDRESS = (
    "<PstlAdr><StrtNm>Mill Lane</StrtNm><BldgNb>12</BldgNb><PstCd>60311</PstCd>"
    "<TwnNm>Frankfurt</TwnNm><Ctry>DE</Ctry></PstlAdr>"
)
TRANSACTION_TEMPLATE = f"""<CdtTrfTxInf>
<PmtId><EndToEndId>E{{id.hex}}</EndToEndId><TxId>T{{id.hex}}</TxId><UETR>{{id}}</UETR></PmtId>
<IntrBkSttlmAmt Ccy="EUR">0.01</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr>
<Dbtr><Nm>Example Exports</Nm>{ADDRESS}</Dbtr>
<DbtrAcct><Id><IBAN>DE89370400440532013000</IBAN></Id></DbtrAcct>
<DbtrAgt><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BKABZZ00</BICFI></FinInstnId></CdtrAgt>
<Cdtr><Nm>Harbor Supplies</Nm>{ADDRESS}</Cdtr>
<CdtrAcct><Id><IBAN>FR1420041010050500013M02606</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>{"Invoice 4471 " * 10}</Ustrd></RmtInf></CdtTrfTxInf>
"""


@dataclass
class Connector:
    address: str
    token: str
    pid: int

    def send_request(self, path: str, body: bytes | None = None) -> http.client.HTTPResponse:
        connection = http.client.HTTPConnection(self.address)
        headers = {"Authorization": f"Bearer {self.token}"}
        connection.request("GET" if body is None else "POST", path, body, headers)
        response = connection.getresponse()
        if response.status != 200:
            raise RuntimeError(f"{path} got {response.status}: {response.read(500)!r}")
        return response

    def post_payments(self, path: str, body: bytes, marker: bytes, count: int) -> int:
        check_count(path, self.send_request(path, body).read().count(marker), count)
        return read_peak_bytes(self.pid)

    def read_stream(self, height: int, count: int) -> int:
        path = f"/v1/stream?direction=incoming&payloads=true&cursor={height}"
        marker, tail = b"\ndata: ", b""
        with self.send_request(path) as response:
            while count > 0:
                text = tail + response.read1(1 << 20)
                if text == tail:
                    raise RuntimeError(f"{path} ended {count} payments early")
                count, tail = count - text.count(marker), text[1 - len(marker) :]
        return read_peak_bytes(self.pid)


@dataclass
class Cluster:
    program: Path
    directory: Path

    def get_config(self, member: int) -> Path:
        return self.directory / f"members/{member}/client.toml"

    def run_command(self, *arguments: object) -> int:
        """Runs the program, which must succeed, and returns its peak memory."""
        command = [str(argument) for argument in (self.program, *arguments)]
        peak_bytes = 0
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            # ru_maxrss would include the memory of this script.
            while process.returncode is None:
                peak_bytes = max(peak_bytes, read_peak_bytes(process.pid))
                with suppress(subprocess.TimeoutExpired):
                    process.wait(0.01)
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, command)
        return peak_bytes

    def submit_file(self, name: str, content: bytes) -> Callable[[], int]:
        """Returns the step. Its exit code shows that every payment has settled."""
        path = self.directory / name
        path.write_bytes(content)
        return partial(self.run_command, "submit", "--config", self.get_config(0), path)

    def write_statement(self, form: str, heights: range, marker: bytes, count: int) -> int:
        path = self.directory / "statement"
        peak_bytes = self.run_command(
            *("statement", "--config", self.get_config(1), "--format", form, "--output", path),
            *("--from-height", heights[0], "--to-height", heights[-1]),
        )
        with path.open("rb") as file:
            check_count(form, sum(marker in line for line in file), count)
        path.unlink()
        return peak_bytes

    @contextmanager
    def start_connector(self, member: int) -> Iterator[Connector]:
        config = self.get_config(member)
        command = [self.program, "connector", "--config", config, "--listen", "127.0.0.1:0"]
        with subprocess.Popen(
            [*map(str, command), "--json"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        ) as process:
            try:
                assert process.stdout is not None
                address = json.loads(process.stdout.readline())["url"].removeprefix("http://")
                token = config.with_name("connector.token").read_text().strip()
                yield Connector(address, token, process.pid)
            finally:
                process.terminate()


def read_peak_bytes(pid: int) -> int:
    """Returns 0 for a process that has ended."""
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return sum(1024 * int(line.split()[1]) for line in lines if line.startswith("VmHWM:"))


def check_count(subject: str, actual: int, expected: int) -> None:
    if actual != expected:
        raise RuntimeError(f"{subject} has {actual} payments instead of {expected}")


def build_batch(count: int) -> bytes:
    values = {"creditor": "BKABZZ00", "amount": "0.01", "currency": "EUR"}
    transfers = [{"id": str(uuid.uuid4()), **values} for _ in range(count)]
    return json.dumps({"transfers": transfers}).encode()


def build_message(count: int) -> bytes:
    items = "".join(TRANSACTION_TEMPLATE.format(id=uuid.uuid4()) for _ in range(count))
    return MESSAGE_TEMPLATE.format(id=uuid.uuid4().hex, count=count, transactions=items).encode()


def build_table(count: int) -> bytes:
    rows = (f"INV-{count}-{index},BKABZZ00,0.01,EUR\n" for index in range(count))
    return ("id,creditor,amount,currency\n" + "".join(rows)).encode()


def print_timing(name: str, count: int, step: Callable[[], int]) -> None:
    """Runs `step`, which handles `count` payments and returns its peak memory."""
    started_at = time.monotonic()
    peak_bytes = step()
    seconds = time.monotonic() - started_at
    figures = f"{count:,} | {seconds:.2f} | {count / seconds:,.0f} | {peak_bytes >> 20}"
    print(f"| {name} | {figures} |", flush=True)


def time_size(cluster: Cluster, transaction_count: int, row_count: int) -> int:
    """Times each interface once, and returns the number of payments made."""
    with cluster.start_connector(0) as debtor, cluster.start_connector(1) as creditor:

        def read_height() -> int:
            return int(json.load(debtor.send_request("/v1/status"))["height"])

        first_height, batch_count = read_height() + 1, min(row_count, BATCH_LIMIT)
        batch, marker = build_batch(batch_count), b'"already_settled":false,"transfer"'
        step = partial(debtor.post_payments, "/v1/batches", batch, marker, batch_count)
        print_timing("JSON batch", batch_count, step)
        message, marker = build_message(transaction_count), b"<TxSts>ACSC<"
        step = partial(debtor.post_payments, "/v1/iso20022", message, marker, transaction_count)
        print_timing("pacs.008, connector", transaction_count, step)
        submit = cluster.submit_file("message.xml", build_message(transaction_count))
        print_timing("pacs.008, `submit`", transaction_count, submit)
        submit = cluster.submit_file("rows.csv", build_table(row_count))
        print_timing("CSV, `submit`", row_count, submit)
        count = batch_count + 2 * transaction_count + row_count
        heights = range(first_height, read_height() + 1)
        print_timing("event stream", count, partial(creditor.read_stream, first_height, count))
    watch = ("watch", "--config", cluster.get_config(1), "--from", first_height, "--count", count)
    print_timing("`watch`", count, partial(cluster.run_command, *watch))
    for form, marker in [("csv", b",0.01,"), ("camt053", b"<Ntry>")]:
        step = partial(cluster.write_statement, form, heights, marker, count)
        print_timing(f"statement, {form}", count, step)
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the pelham program")
    parser.add_argument("--transactions", type=int, default=100_000, help="in the large message")
    parser.add_argument("--rows", type=int, default=1_000_000, help="in the large CSV file")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.program.resolve(), Path(directory) / "cluster")
        cluster.run_command("cluster", "start", "--directory", cluster.directory)
        try:
            print("| interface | payments | seconds | a second | peak MiB |")
            print("| --- | --- | --- | --- | --- |")
            total_count = 0
            for sizes in [(1, 1), (arguments.transactions, arguments.rows)]:
                total_count += time_size(cluster, *sizes)
                audit = ("audit", "--config", cluster.directory / "members/0/validator.toml")
                print_timing("audit", total_count, partial(cluster.run_command, *audit))
        finally:
            cluster.run_command("cluster", "stop", "--directory", cluster.directory)


if __name__ == "__main__":
    main()
