"""Verifies a receipt offline, with no code from Pelham. See docs/integration/receipts.md."""

import argparse
import binascii
import hashlib
import json
import struct
import sys
import uuid
from pathlib import Path
from typing import Any

from blake3 import blake3
from eth_typing import BLSPubkey, BLSSignature
from py_ecc.bls.g2_primitives import pubkey_to_G1, signature_to_G2, subgroup_check
from py_ecc.bls.hash_to_curve import hash_to_G1
from py_ecc.bls.typing import G2Uncompressed
from py_ecc.optimized_bls12_381.optimized_curve import G2, is_inf
from py_ecc.optimized_bls12_381.optimized_pairing import pairing

JsonObject = dict[str, Any]

MALFORMED_INPUT_ERRORS = (ValueError, LookupError, TypeError, AttributeError, struct.error)
CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
MEMBER_KEYS = ("validator_key", "client_key", "ring_key", "ring_possession", "share_key")
OUTCOMES = (
    "settled",
    "insufficient_funds",
    "expired",
    "unknown_creditor",
    "unknown_currency",
    "invalid_amount",
    "self_transfer",
    "balance_overflow",
    "debtor_suspended",
    "creditor_suspended",
    "creditor_removed",
    "applied",
    "invalid_operation",
    "recorded",
    "delivered",
    "closed",
    "duplicate",
    "excess_return",
    "reserved",
    "queued",
    "rejected",
    "cancelled",
    "linked_failed",
    "limit_exceeded",
    "creditor_signed_off",
    "payment_limit_exceeded",
    "debtor_frozen",
    "too_many_open_payments",
    "acceptance_required",
    "not_open",
    "not_authorized",
    "debtor_key_revoked",
    "creditor_key_revoked",
)


class Variants(dict[str, Any]):
    """The variants of an enumeration in the order of their codes, each with its fields or None."""


# A field's type is a `struct` code, a name that `encode_field` knows, Variants, a dict of further
# fields, or a list with one type for an optional value.
CURSOR = {"height": "Q", "position": "I"}
LINK = {"digest": "32s", "leg_count": "B"}
ANSWER = {"payment_id": "uuid", "first_entry": CURSOR}
TURNOVER = {
    "debit_count": "Q",
    "debit_sum_minor_units": "decimal",
    "credit_count": "Q",
    "credit_sum_minor_units": "decimal",
}
CLOSE_REASONS = Variants(resolved=None, duplicate={"related_id": "uuid"}, excess_return=None)
CONTROLS = Variants(
    payment_limit=None,
    outflow_limit={"window_ms": "I"},
    bilateral_limit={"window_ms": "I"},
    balance_floor=None,
    low_balance_alert=None,
    freeze={"is_frozen": "?"},
    acceptance={"timeout_ms": ["I"]},
    sign_off={"is_signed_off": "?"},
)
KINDS = Variants(
    {
        "legacy": None,
        "transfer": None,
        "return": {"original_id": "uuid"},
        "notice": None,
        "operation": None,
        "marker": {"value": "16s"},
        "key": {"payment_id": "uuid"},
        "slot": {"payment_id": "uuid"},
        "close": {"reason": CLOSE_REASONS},
        "reservation": {"deadline_ms": "Q"},
        "queued_transfer": {"deadline_ms": "Q", "is_urgent": "?"},
        "linked_transfer": {"link": LINK},
        "linked_reservation": {
            "deadline_ms": "Q",
            "link": LINK,
            "leg_index": "B",
            "previous_debtor": "H",
            "next_debtor": "H",
        },
        "accept": ANSWER,
        "reject": {**ANSWER, "reason_code": "reason"},
        "cancel": ANSWER,
        "set_control": {"control": CONTROLS},
        "completion": {"first_entry": CURSOR, "reason_code": ["reason"]},
        "day_totals": {"business_date": "I", "turnover": TURNOVER},
        "day_end": {
            "business_date": "I",
            "day_number": "I",
            "first_height": "Q",
            "last_height": "Q",
        },
        "balance_alert": {"is_low": "?"},
    }
)
REFERENCE_NAMES = ("message_id", "end_to_end_id", "transaction_id", "uetr")
LATEST_FORMAT_VERSION = 3
LEAF_BYTES = 127
NO_PAYMENT_EXIT_CODE = 4

# The types of each object's fields. A tuple lists alternatives, and None permits an absent field.
HEADER_SCHEMA = {
    "height": int,
    "previous_header": str,
    "block_digest": str,
    "time_ms": int,
    "entry_count": int,
    "outcomes_root": str,
    "balances_root": str,
}
INSTRUCTION_SCHEMA = {
    "id": str,
    "creditor": int,
    "currency": str,
    "amount_minor_units": str,
    "payload_length": int,
    "payload_hash": str,
    "kind": (object, None),
    "fingerprint": ({"key_index": int, "mac": str}, None),
    "reference_hashes": (dict.fromkeys(REFERENCE_NAMES, int), None),
    "nonce": (str, None),
}
RECEIPT_SCHEMA = {
    "format_version": int,
    "entry": {"debtor": int, "instruction": INSTRUCTION_SCHEMA, "outcome": str},
    "position": int,
    "merkle_path": [str],
    "proof": {"header": HEADER_SCHEMA, "later_headers": [HEADER_SCHEMA], "certificate": str},
    "payload_opening": ({"salt": str, "body_hash": str}, None),
    "operation": (object, None),
}


class UnverifiableError(Exception):
    """The receipt may be valid, but this program cannot tell."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)


def build_unique_object(pairs: list[tuple[str, object]]) -> JsonObject:
    require_condition(len(dict(pairs)) == len(pairs), "an object has a repeated key")
    return dict(pairs)


def load_document(path: Path) -> JsonObject:
    document = json.loads(path.read_bytes(), object_pairs_hook=build_unique_object)
    require_condition(isinstance(document, dict), "the document is not an object")
    return dict(document)


def load_genesis(path: Path) -> JsonObject:
    """Raises UnverifiableError for a malformed file, which says nothing about the receipt."""
    try:
        genesis = load_document(path)
        require_condition(genesis["format_version"] in (1, 2, 3), "format_version is not 1, 2 or 3")
        min_member_count = 3 * genesis["byzantine_count"] + 2 * genesis["silenced_count"] + 1
        require_condition(len(genesis["members"]) >= min_member_count, "members is too short")
        compute_network_id(genesis)
        decode_committee_key(genesis["committee_key"])
    except MALFORMED_INPUT_ERRORS as error:
        raise UnverifiableError(f"{path} is no genesis: {error!r}") from error
    return genesis


def check_schema(value: object, schema: object, name: str) -> None:
    """Raises ValueError for an unknown field, a missing one, or a value of another type."""
    if isinstance(schema, tuple):
        if value is not None and schema[0] is not object:
            check_schema(value, schema[0], name)
    elif isinstance(schema, dict) and isinstance(value, dict):
        unknown_keys = sorted(value.keys() - schema.keys())
        require_condition(not unknown_keys, f"{name} has the unknown fields {unknown_keys!r}")
        for key, field_schema in schema.items():
            check_schema(value.get(key), field_schema, key)
    elif isinstance(schema, list) and isinstance(value, list):
        for item in value:
            check_schema(item, schema[0], name)
    else:
        require_condition(type(value) is schema, f"{name} is missing or has the wrong type")


def decode_hex(text: str, length: int = 32) -> bytes:
    data = binascii.unhexlify(text)
    require_condition(len(data) == length, f"{text!r} does not have {length} bytes")
    return data


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def encode_optional_string(text: str | None) -> bytes:
    return b"\x00" if text is None else b"\x01" + encode_string(text)


def compute_network_id(genesis: JsonObject) -> bytes:
    data = encode_string("pelham/genesis") + struct.pack("<I", genesis["format_version"])
    data += encode_string(genesis["name"])
    fields = ("is_development", "byzantine_count", "silenced_count", "max_batch_weight")
    data += struct.pack("<?HHI", *(genesis[name] for name in fields))
    data += struct.pack("<I", len(genesis["currencies"]))
    for currency in genesis["currencies"]:
        data += currency["code"].upper().encode() + struct.pack("<B", currency["exponent"])
    for name in ("operator_key", "committee_key", "election_seed"):
        data += bytes.fromhex(genesis[name])
    data += struct.pack("<I", len(genesis["members"]))
    for member in genesis["members"]:
        data += encode_string(member["name"]) + encode_optional_string(member.get("bic"))
        data += encode_optional_string(member.get("clearing_id"))
        data += b"".join(bytes.fromhex(member[name]) for name in MEMBER_KEYS)
    policy = genesis.get("operator_policy")
    if policy and policy["other_keys"]:
        data += struct.pack("<I", len(policy["other_keys"]))
        data += b"".join(map(decode_hex, policy["other_keys"])) + bytes([policy["threshold"]])
    if genesis["format_version"] >= 2:
        element = genesis.get("id_element")
        data += bytes([1, ("UETR", "TxId", "EndToEndId").index(element)] if element else [0])
        keys = genesis.get("encryption_keys", {})
        pairs = sorted(decode_hex(key) + decode_hex(value) for key, value in keys.items())
        data += struct.pack("<I", len(pairs)) + b"".join(pairs)
    return blake3(data).digest()


def decode_uuid(text: str) -> bytes:
    value = uuid.UUID(text)
    require_condition(str(value) == text.lower(), f"{text!r} is no standard UUID")
    return value.bytes


def decode_integer(text: str) -> int:
    require_condition(str(int(text)) == text, f"{text!r} is no plain integer")
    return int(text)


def split_variant(value: str | JsonObject) -> tuple[str, JsonObject | None]:
    """Returns the name and the fields of a variant, which is a name, or an object with one key."""
    if isinstance(value, str):
        return value, None
    [(name, fields)] = value.items()
    require_condition(fields is not None, f"{name} has null as its fields")
    return name, fields


def encode_variant(value: str | JsonObject, variants: Variants) -> bytes:
    name, fields = split_variant(value)
    if variants is KINDS and name not in KINDS:
        raise UnverifiableError(f"this program does not know the kind {name!r}")
    code = bytes([list(variants).index(name)])
    if variants[name] is None:
        require_condition(fields is None, f"{name} has no fields")
        return code
    return code + encode_field(fields, variants[name])


def encode_field(value: Any, field_type: Any) -> bytes:  # noqa: ANN401
    match field_type:
        case Variants():
            return encode_variant(value, field_type)
        case dict():
            has_fields = isinstance(value, dict) and value.keys() == field_type.keys()
            require_condition(has_fields, f"{value!r} must have the fields {list(field_type)}")
            return b"".join(encode_field(value[name], item) for name, item in field_type.items())
        case [item_type]:
            return b"\x00" if value is None else b"\x01" + encode_field(value, item_type)
        case "uuid":
            return decode_uuid(value)
        case "decimal":
            return struct.pack("<Q", decode_integer(value))
        case "reason":
            require_condition(len(value.encode("ascii")) == 4, f"{value!r} is no reason code")
            return bytes(value, "ascii")
        case "16s" | "32s":
            return decode_hex(value, struct.calcsize(field_type))
    is_valid = type(value) is (bool if field_type == "?" else int)
    require_condition(is_valid, f"{value!r} has the wrong type")
    return struct.pack(f"<{field_type}", value)


def encode_added_fields(instruction: JsonObject) -> bytes:
    """Returns what follows the first 68 bytes of a leaf, without padding."""
    data = encode_variant(instruction.get("kind", "legacy"), KINDS)
    if fingerprint := instruction.get("fingerprint"):
        data += struct.pack("<BH", 1, fingerprint["key_index"]) + decode_hex(fingerprint["mac"], 14)
    else:
        data += b"\x00"
    hashes, nonce = instruction.get("reference_hashes") or {}, instruction.get("nonce")
    data += struct.pack("<4I", *(hashes.get(name, 0) for name in REFERENCE_NAMES))
    require_condition(nonce != "0", "nonce is 0")
    return data + struct.pack("<Q", 0 if nonce is None else decode_integer(nonce))


def encode_entry(entry: JsonObject) -> bytes:
    instruction = entry["instruction"]
    currency = instruction["currency"].encode("ascii")
    require_condition(len(currency) == 3, "the currency does not have 3 letters")
    leaf = struct.pack(
        "<H16sH3sqI32sB",
        entry["debtor"],
        decode_uuid(instruction["id"]),
        instruction["creditor"],
        currency,
        decode_integer(instruction["amount_minor_units"]),
        instruction["payload_length"],
        decode_hex(instruction["payload_hash"]),
        OUTCOMES.index(entry["outcome"]),
    )
    added_fields = encode_added_fields(instruction)
    if len(leaf + added_fields) > LEAF_BYTES:
        added_fields = b"\xff" + blake3(added_fields).digest()
    return (leaf + added_fields).ljust(LEAF_BYTES, b"\x00") if any(added_fields) else leaf


def explain_missing_payment(entry: JsonObject) -> str | None:
    """Returns why a verified `entry` is no payment's final outcome, notice or change, if so."""
    outcome, (kind, _) = entry["outcome"], split_variant(entry["instruction"].get("kind", "legacy"))
    if kind in ("accept", "reject", "cancel"):
        return "the entry is only an answer; the payment's completion has its outcome"
    if kind in ("set_control", "day_totals", "day_end", "balance_alert"):
        return "the entry is a control or a report"
    if outcome in ("reserved", "queued"):
        return f"the payment is only {outcome}"
    if outcome in ("recorded", "closed", "duplicate", "excess_return"):
        return "the entry only uses up an id"
    return None


def hash_tree_input(kind: str, data: bytes) -> bytes:
    return blake3(data, key=f"pelham merkle tree v1 {kind} key..".encode()).digest()


def compute_outcomes_root(leaf: bytes, index: int, entry_count: int, path: list[str]) -> bytes:
    require_condition(0 <= index < entry_count, "position is outside the block")
    node = hash_tree_input("leaf", (leaf + b"\x80").ljust(128, b"\x00"))
    siblings, width = [decode_hex(sibling) for sibling in path], entry_count
    while width > 1:
        if index % 2 == 1:
            node = hash_tree_input("node", siblings.pop(0) + node)
        elif index + 1 < width:
            node = hash_tree_input("node", node + siblings.pop(0))
        index, width = index // 2, (width + 1) // 2
    require_condition(not siblings, "merkle_path is too long")
    return hash_tree_input("root", node + struct.pack("<Q", entry_count))


def compute_header_digest(network_id: bytes, header: JsonObject) -> bytes:
    encoded = struct.pack(
        "<Q32s32sQI32s32s",
        header["height"],
        decode_hex(header["previous_header"]),
        decode_hex(header["block_digest"]),
        header["time_ms"],
        header["entry_count"],
        decode_hex(header["outcomes_root"]),
        decode_hex(header["balances_root"]),
    )
    return blake3(encode_string("pelham/header") + network_id + encoded).digest()


def decode_committee_key(text: str) -> G2Uncompressed:
    # py_ecc names its decoders for Ethereum, which has keys in G1 and signatures in G2.
    key = signature_to_G2(BLSSignature(decode_hex(text, 96)))
    is_valid = subgroup_check(key) and not is_inf(key)
    require_condition(is_valid, "committee_key is not in its subgroup")
    return key


def verify_certificate(committee_key: str, message: bytes, certificate: str) -> None:
    key = decode_committee_key(committee_key)
    signature = pubkey_to_G1(BLSPubkey(decode_hex(certificate, 48)))
    require_condition(subgroup_check(signature), "the certificate is not in its subgroup")
    hashed_message = hash_to_G1(message, CIPHERSUITE, hashlib.sha256)  # type: ignore[arg-type]
    is_valid = pairing(G2, signature) == pairing(key, hashed_message)
    require_condition(is_valid, "the certificate is not this network's signature")


def verify_receipt(genesis: JsonObject, receipt: JsonObject) -> None:
    """Raises an exception unless the network of `genesis` certified the receipt's entry."""
    version = receipt["format_version"]
    if type(version) is int and version > LATEST_FORMAT_VERSION:
        raise UnverifiableError(
            f"format_version is {version}, but this program reads up to {LATEST_FORMAT_VERSION}"
        )
    check_schema(receipt, RECEIPT_SCHEMA, "the receipt")
    require_condition(version >= 1, "format_version is below 1")
    for text in (receipt.get("payload_opening") or {}).values():
        decode_hex(text)
    proof = receipt["proof"]
    header, leaf = proof["header"], encode_entry(receipt["entry"])
    root = compute_outcomes_root(
        leaf, receipt["position"], header["entry_count"], receipt["merkle_path"]
    )
    require_condition(root == decode_hex(header["outcomes_root"]), "outcomes_root differs")
    network_id = compute_network_id(genesis)
    digest = compute_header_digest(network_id, header)
    for later in proof["later_headers"]:
        require_condition(decode_hex(later["previous_header"]) == digest, "the chain is broken")
        digest = compute_header_digest(network_id, later)
    verify_certificate(genesis["committee_key"], digest, proof["certificate"])
    if receipt.get("operation") is not None:
        is_change = receipt["entry"]["instruction"]["currency"] == "XXX"
        require_condition(is_change, "the receipt of a payment has an operation")
        raise UnverifiableError(
            "only `pelham verify` checks operation; delete that field to verify the entry alone"
        )


def compute_payload_hash(opening: JsonObject | None, plaintext_hash: bytes) -> bytes:
    """Returns the `payload_hash` of a plaintext. `opening` is None if it was not encrypted."""
    if opening is None:
        return plaintext_hash
    salted_hash = decode_hex(opening["salt"]) + plaintext_hash
    commitment = blake3(salted_hash, key=b"pelham payload v1 commitment key").digest()
    envelope = commitment + decode_hex(opening["body_hash"])
    return blake3(envelope, key=b"pelham payload v1 envelope key..").digest()


def verify_payload(receipt: JsonObject, payload: bytes) -> None:
    """Raises an exception unless the receipt's entry commits to `payload`."""
    instruction = receipt["entry"]["instruction"]
    require_condition(len(payload) == instruction["payload_length"], "payload_length differs")
    actual = compute_payload_hash(receipt.get("payload_opening"), blake3(payload).digest())
    is_matching = not payload or actual == decode_hex(instruction["payload_hash"])
    require_condition(is_matching, "payload_hash differs")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("receipt", type=Path)
    parser.add_argument("--genesis", type=Path, required=True)
    parser.add_argument("--payload", type=Path, help="also check that this file is the payload")
    arguments = parser.parse_args()
    try:
        genesis, receipt = load_genesis(arguments.genesis), load_document(arguments.receipt)
        verify_receipt(genesis, receipt)
        if arguments.payload:
            verify_payload(receipt, arguments.payload.read_bytes())
    except (OSError, UnverifiableError) as error:
        print(f"cannot verify: {error}", file=sys.stderr)
        return 2
    except MALFORMED_INPUT_ERRORS as error:
        print(f"invalid: {error}")
        return 1
    if reason := explain_missing_payment(receipt["entry"]):
        print(f"no payment: {reason}: {json.dumps(receipt['entry'])}")
        return NO_PAYMENT_EXIT_CODE
    print(f"valid: {json.dumps(receipt['entry'])}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
