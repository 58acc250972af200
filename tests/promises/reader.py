"""Certified reads and streams. A read may fail during a fault; every answer is recorded."""

import base64
import contextlib
import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blake3 import blake3

from ledger_model import OPERATOR, Instruction, TransferKey
from processes import CLIENT_TIMEOUT_S, CONNECTION_ERRORS, Cluster, Connector
from record import (
    BalanceRead,
    Block,
    BlockRead,
    Entry,
    JsonObject,
    Lookup,
    PayloadRead,
    ReadOptions,
    Record,
    Statement,
    Stream,
    parse_balances,
    parse_entry,
)

READ_INTERVAL_S = 0.1
STATEMENT_HEIGHT_COUNT = 100
HISTORY_LOOKUP_COUNT = 4
UNAVAILABLE_STATUSES = (None, 429, 503, 504)
UNKNOWN_EXIT_CODE = 3


def list_statement_cursors(statement: JsonObject) -> list[tuple[int, int]]:
    rows = [row for row in statement["rows"] if row["type"] in ("credit", "debit")]
    return [(row["height"], row["position"]) for row in rows]


class Reader:
    def __init__(self, cluster: Cluster, connectors: list[Connector], record: Record) -> None:
        self.cluster = cluster
        self.connectors = connectors
        self.record = record

    def run_reads(self, seed: int, stop_event: threading.Event) -> None:
        """Reads recent and old submissions, with their receipt's height as `min_height`."""
        generator = random.Random(seed)
        while not stop_event.wait(READ_INTERVAL_S):
            if not (submissions := self.record.submissions):
                continue
            submission = generator.choice(generator.choice([submissions, submissions[-5:]]))
            key, height = submission.instruction.key, 0
            if submission.entry:
                height = submission.entry.height
            options = ReadOptions(generator.choice(self.cluster.indexes), height)
            connector = generator.choice(self.connectors)
            self.read_through_connector(connector, key, height)
            self.read_through_connector(generator.choice(self.connectors), key, 0)
            match generator.randrange(4):
                case 0:
                    self.lookup_transfer(options, connector.member, key)
                case 1:
                    self.read_balances(options)
                case 2 if height:
                    heights = range(max(1, height - STATEMENT_HEIGHT_COUNT), height + 1)
                    self.read_statement(options, connector.member, heights)
                case _:
                    self.read_block(options, height or None)

    def run_read(
        self, options: ReadOptions, member: int, *arguments: object
    ) -> subprocess.CompletedProcess[str]:
        return self.cluster.run_client_command(
            member,
            *arguments,
            *("--validator", options.validator, "--min-height", options.min_height),
            *("--timeout", CLIENT_TIMEOUT_S),
        )

    def read_json(self, options: ReadOptions, member: int, *arguments: object) -> JsonObject | None:
        result = self.run_read(options, member, *arguments)
        if not result.stdout and result.returncode != UNKNOWN_EXIT_CODE:
            raise ValueError(f"a read failed with another exit code than 3: {result}")
        return json.loads(result.stdout) if result.stdout else None

    def read_balances(self, options: ReadOptions) -> bool:
        started_s = time.monotonic()
        if answer := self.read_json(options, 0, "balance", "--all"):
            balances = parse_balances(answer["members"])
            read = BalanceRead(options, started_s, answer["height"], balances)
            self.record.balance_reads.append(read)
        return answer is not None

    def read_block(self, options: ReadOptions, height: int | None) -> bool:
        if answer := self.read_json(options, 0, "block", *([height] if height else [])):
            entries = [parse_entry(value) for value in answer.pop("transfers")]
            del answer["header_digest"]
            self.record.block_reads.append(BlockRead(options, Block(answer, entries)))
        return answer is not None

    def read_statement(self, options: ReadOptions, member: int, heights: range) -> bool:
        bounds = ("--from-height", heights[0], "--to-height", heights[-1])
        if answer := self.read_json(options, member, "statement", "--no-references", *bounds):
            cursors = list_statement_cursors(answer)
            self.record.statements.append(Statement(options, member, heights, cursors))
        return answer is not None

    def run_statement_reads(
        self, connectors: list[Connector], seed: int, stop_event: threading.Event
    ) -> None:
        """Reads each page of a recent statement through any connector of its member."""
        generator = random.Random(seed)
        while not stop_event.wait(READ_INTERVAL_S):
            entries = [item.entry for item in self.record.submissions[-100:] if item.entry]
            height = max((entry.height for entry in entries), default=1)
            heights = range(max(1, height - STATEMENT_HEIGHT_COUNT), height + 1)
            member = generator.choice(connectors).member
            own_connectors = [item for item in connectors if item.member == member]
            path = f"/v1/statement?from_height={heights[0]}&to_height={height}&limit=50"
            page: JsonObject = {"next_cursor": ""}
            statement = Statement(ReadOptions(None, 0), member, heights, [])
            while (cursor := page.get("next_cursor")) is not None:
                page_path = f"{path}&cursor={cursor}" if cursor else path
                status, body = self.fetch_body(generator.choice(own_connectors), page_path)
                if status == 200:
                    page = json.loads(body)
                    statement.cursors.extend(list_statement_cursors(page))
                elif stop_event.wait(READ_INTERVAL_S):
                    return
            self.record.statements.append(statement)

    def read_history(self, validator: int) -> None:
        """Reads receipts and a statement of the whole ledger, which a backfill may still lack."""
        entries = [item.entry for item in self.record.submissions if item.entry]
        options = ReadOptions(validator, max(entry.height for entry in entries))
        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(self.read_statement, options, 0, range(1, options.min_height + 1))]
            for entry in entries[:: -(len(entries) // HISTORY_LOOKUP_COUNT + 1)]:
                tasks.append(pool.submit(self.lookup_transfer, options, 0, entry.instruction.key))
        for task in tasks:
            task.result()

    def lookup_transfer(self, options: ReadOptions, member: int, key: TransferKey) -> bool:
        debtor = "operator" if key[0] == OPERATOR else key[0]
        if answer := self.read_json(options, member, "lookup", key[1], "--debtor", debtor):
            entry = None if answer["outcome"] == "unknown" else parse_entry(answer)
            height = entry.height if entry else answer["certified_height"]
            self.record.lookups.append(Lookup(options, key, height, entry))
        return answer is not None

    def fetch_body(self, connector: Connector, path: str, *refusals: int) -> tuple[int, bytes]:
        """Returns status 503 for every response that means that no validator answered."""
        status, body = connector.send_request(path)
        if status is None or status in UNAVAILABLE_STATUSES:
            return 503, b""
        if status not in (200, *refusals):
            raise ValueError(f"GET {path} got status {status} with {body!r}")
        return status, body

    def read_through_connector(self, connector: Connector, key: TransferKey, height: int) -> None:
        options, started_s = ReadOptions(None, height), time.monotonic()
        query = f"debtor={'operator' if key[0] == OPERATOR else key[0]}&min_height={height}"
        with connector.record_answers(self.record, is_read=True) as answers:
            status, body = self.fetch_body(connector, f"/v1/transfers/{key[1]}?{query}", 404)
            if status != 503:
                entry = parse_entry(json.loads(body)) if status == 200 else None
                self.record.lookups.append(Lookup(options, key, height, entry))
                answers += [] if entry else [key]
        path = f"/v1/transfers/{key[1]}/payload?{query}"
        status, body = self.fetch_body(connector, path, 403, 404)
        if status == 200:
            self.record_payload(connector.member, key, body)
        with connector.record_answers(self.record, is_read=True) as answers:
            status, body = self.fetch_body(connector, f"/v1/balances?min_height={height}")
            if status == 200:
                answer = json.loads(body)
                read = BalanceRead(options, started_s, answer["height"], parse_balances([answer]))
                self.record.balance_reads.append(read)
                answers.append(read.height)

    def fetch_block(self, height: int) -> Block:
        status, body = self.fetch_body(self.connectors[0], f"/v1/blocks/{height}")
        if status != 200:
            raise ValueError(f"block {height} is unavailable although no fault is active")
        answer = json.loads(body)
        return Block(answer["proof"]["header"], list(map(parse_entry, answer["transfers"])))

    def fetch_opening(self, instruction: Instruction) -> JsonObject | None:
        """Returns the `payload_opening` of the receipt that the instruction's debtor gets."""
        if instruction.debtor == OPERATOR:
            path = self.cluster.directory / f"{instruction.id}.json"
            self.cluster.run_client_command(OPERATOR, "lookup", instruction.id, "--receipt", path)
            body = path.read_bytes()
        else:
            connector = self.connectors[instruction.debtor]
            _, body = self.fetch_body(connector, f"/v1/transfers/{instruction.id}/receipt")
        receipt = json.loads(body)
        if "payload_opening" not in receipt and instruction.key in self.record.pre_upgrade_keys:
            return None
        return dict(receipt["payload_opening"])

    def record_payload(self, member: int, key: TransferKey, payload: bytes) -> None:
        self.record.payloads[key] = payload
        self.record.payload_reads.append(PayloadRead(member, key, blake3(payload).hexdigest()))

    def record_stream_entry(self, stream: Stream, value: JsonObject) -> None:
        entry = parse_entry(value)
        if "payload_error" in value:
            raise ValueError(f"{stream.name} of member {stream.member} lacks a payload: {value}")
        payload = base64.b64decode(value["payload_base64"])
        self.record_payload(stream.member, entry.instruction.key, payload)
        stream.entries.append(entry)

    def poll_pages(self, connector: Connector, stream: Stream, stop_event: threading.Event) -> None:
        cursor = "1"
        while not stop_event.wait(READ_INTERVAL_S):
            path = f"/v1/transfers?payloads=true&rejected=true&wait_ms=300&cursor={cursor}"
            with connector.record_answers(self.record, is_read=False) as answers:
                status, body = self.fetch_body(connector, path)
                if status == 200:
                    page = json.loads(body)
                    for value in page["transfers"]:
                        self.record_stream_entry(stream, value)
                    answers += {value["height"] for value in page["transfers"]}
                    cursor = page["next_cursor"]

    def follow_events(
        self, connector: Connector, stream: Stream, stop_event: threading.Event
    ) -> None:
        """Follows /v1/stream. It returns only once `stop_event` is set and the connector exits."""
        headers: dict[str, str] = {}
        path = "/v1/stream?payloads=true&rejected=true"
        while not stop_event.wait(READ_INTERVAL_S):
            with (
                contextlib.suppress(*CONNECTION_ERRORS),
                connector.open_response(path, headers=headers) as response,
            ):
                event: dict[str, str] = {}
                for line in map(bytes.decode, response):
                    if line != "\n":
                        name, _, value = line.partition(":")
                        event[name] = value.strip()
                        continue
                    if "data" in event:
                        self.record_stream_entry(stream, json.loads(event["data"]))
                    if "id" in event:
                        headers["Last-Event-ID"] = event["id"]
                    event = {}

    def watch_transfers(self, validator: int, member: int, entries: list[Entry]) -> None:
        """Reads as many transfers as `entries` has, with their payloads, from one validator."""
        stream = Stream(f"watch --validator {validator}", member)
        with tempfile.TemporaryDirectory(dir=self.cluster.directory) as directory:
            options = ("--from", 1, "--count", len(entries), "--payload-directory", directory)
            source = ("--validator", validator, "--timeout", CLIENT_TIMEOUT_S)
            for line in self.cluster.run_watch(member, *options, *source):
                entry = parse_entry(json.loads(line))
                payload = Path(directory, f"{entry.height}-{entry.position}").read_bytes()
                self.record_payload(member, entry.instruction.key, payload)
                stream.entries.append(entry)
        self.record.streams.append(stream)
