"""The ids of the records in which each member notes the state of its upgrade and migration."""

from uuid import UUID

from blake3 import blake3
from verify_receipt import encode_string


def derive_record_id(domain: str, encoded_key: bytes = b"") -> str:
    """Returns a UUID of version 8."""
    value = bytearray(blake3(encode_string(domain) + encoded_key).digest()[:16])
    value[6], value[8] = value[6] & 0x0F | 0x80, value[8] & 0x3F | 0x80
    return str(UUID(bytes=bytes(value)))


UPGRADE_RECORD_IDS = {
    *map(derive_record_id, ("pelham/upgrade", "pelham/upgrade/messages", "pelham/migration/start")),
    *(derive_record_id("pelham/upgrade/history", bytes([answer])) for answer in (False, True)),
    *(
        derive_record_id("pelham/migration", encode_string(name))
        for name in ("spellings", "references", "contents")
    ),
}
