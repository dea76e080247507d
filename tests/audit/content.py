"""File contents that identify the write that produced each byte."""

import hashlib
import itertools
import struct

CELL_SIZE = 512
ZERO_CELL = 0
CORRUPT = -1
INCOMPLETE = -2
_HEADER = struct.Struct("<QQ")


def generate_bytes(seed: int, size: int) -> bytes:
    return hashlib.shake_128(seed.to_bytes(16, "little")).digest(size)


def compute_digest(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=8).hexdigest()


def encode_cell(write_id: int, index: int) -> bytes:
    return _HEADER.pack(write_id, index) + generate_bytes(write_id << 32 | index, CELL_SIZE - _HEADER.size)


def decode_cells(content: bytes) -> list[tuple[int | str, int]]:
    """Returns runs of (value, cell count). A value is a write id, ZERO_CELL, or the cell's bytes in hexadecimal."""

    def decode_cell(index: int) -> int | str:
        cell = content[index * CELL_SIZE : (index + 1) * CELL_SIZE]
        write_id = int.from_bytes(cell[:8], "little")
        if cell == bytes(CELL_SIZE):
            return ZERO_CELL
        return write_id if cell == encode_cell(write_id, index) else cell.hex()

    values = map(decode_cell, range(-(-len(content) // CELL_SIZE)))
    return [(value, len(list(run))) for value, run in itertools.groupby(values)]


def is_mixture(cell: bytes, index: int, write_ids: set[int]) -> bool:
    """Returns whether each byte is from one of `write_ids`. Linux does not make a read atomic against a write."""
    sources = [bytes(CELL_SIZE) if key == ZERO_CELL else encode_cell(key, index) for key in write_ids]
    return len(cell) == CELL_SIZE and all(any(s[offset] == byte for s in sources) for offset, byte in enumerate(cell))


def encode_record(write_id: int, payload_size: int) -> bytes:
    return _HEADER.pack(write_id, payload_size) + generate_bytes(write_id, payload_size)


def decode_records(content: bytes) -> list[int]:
    """Returns the write ids of appended records. A last value of CORRUPT or INCOMPLETE stands for the remainder."""
    write_ids: list[int] = []
    offset = 0
    while offset + _HEADER.size <= len(content):
        write_id, payload_size = _HEADER.unpack_from(content, offset)
        offset += _HEADER.size
        payload = content[offset : offset + payload_size]
        if payload != generate_bytes(write_id, len(payload)) or write_id == 0:
            return [*write_ids, CORRUPT]
        if len(payload) < payload_size:
            return [*write_ids, INCOMPLETE]
        write_ids.append(write_id)
        offset += payload_size
    return write_ids if offset == len(content) else [*write_ids, INCOMPLETE]
