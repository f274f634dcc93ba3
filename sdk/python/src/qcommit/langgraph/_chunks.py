"""Deduplicates the serialized values of one thread by content-defined chunking.

A large value is replaced by the concatenated IDs of its chunks, repeatedly, until the result is small. A change
therefore adds only the chunks around it, at each level. IDs are random, so they reveal nothing of encrypted content.
"""

import base64
import contextlib
import secrets
from collections.abc import Iterable
from typing import Any

from langgraph.checkpoint.serde.base import CipherProtocol

FORMAT_VERSION = 2
_MAX_INLINE_SIZE = 1024
_MIN_CHUNK_SIZE = 128
_MAX_CHUNK_SIZE = 2048
_CHUNK_ID_LENGTH = 12
_MAX_RECORD_CHUNK_COUNT = 512
# A chunk ends where the two low bits of four consecutive bytes match, which bytes.find locates without a Python loop.
_LOW_BITS = bytes(byte & 3 for byte in range(256))
_BOUNDARY = bytes([1, 3, 0, 2])

# A JSON object. A stored value has `type`, `depth` (the number of chunk ID expansions) and encoded bytes.
Record = dict[str, Any]
SerializedValue = tuple[str, bytes]


class ChunkIndex:
    """The stored chunks of a thread. With a `cipher`, bytes are encrypted after their deduplication."""

    def __init__(self, cipher: CipherProtocol | None) -> None:
        self.ids: dict[bytes, bytes] = {}
        self._contents: dict[bytes, bytes] = {}
        self._cipher = cipher

    def add_record(self, record: Record) -> None:
        contents = self._decode_bytes(record)
        start = 0
        for chunk_id, size in zip(_split_ids(record["ids"].encode()), record["sizes"], strict=True):
            content = contents[start : start + size]
            self._contents[chunk_id] = content
            self.ids[content] = chunk_id
            start += size

    def decode_value(self, value: Record, used_chunks: dict[bytes, bytes] | None = None) -> bytes:
        """Add the content of each chunk of `value` to `used_chunks`, by its ID."""
        data = self._decode_bytes(value)
        for _ in range(value["depth"]):
            chunk_ids = _split_ids(data)
            try:
                contents = [self._contents[chunk_id] for chunk_id in chunk_ids]
            except KeyError as error:
                raise ValueError(f"chunk {error} is missing; the thread's log was trimmed or restored") from None
            if used_chunks is not None:
                used_chunks.update(zip(chunk_ids, contents, strict=True))
            data = b"".join(contents)
        return data

    def has_chunks(self, value: Record) -> bool:
        levels = (self.decode_value(value | {"depth": depth}) for depth in range(value["depth"]))
        return all(chunk_id in self._contents for level in levels for chunk_id in _split_ids(level))

    def export_chunks(self, values: Iterable[Record]) -> list[Record]:
        """Return records with only the chunks of `values`."""
        used_chunks: dict[bytes, bytes] = {}
        for value in values:
            self.decode_value(value, used_chunks)
        return self.create_records(list(used_chunks), list(used_chunks.values()))

    def create_records(self, chunk_ids: list[bytes], contents: list[bytes]) -> list[Record]:
        starts = range(0, len(chunk_ids), _MAX_RECORD_CHUNK_COUNT)
        return [
            {
                "formatVersion": FORMAT_VERSION,
                "kind": "chunks",
                "ids": b"".join(chunk_ids[group]).decode(),
                "sizes": list(map(len, contents[group])),
                **self.encode_bytes(b"".join(contents[group])),
            }
            for group in (slice(start, start + _MAX_RECORD_CHUNK_COUNT) for start in starts)
        ]

    def encode_bytes(self, data: bytes) -> Record:
        if self._cipher is not None:
            cipher_name, ciphertext = self._cipher.encrypt(data)
            return {"cipher": cipher_name, "base64": base64.b64encode(ciphertext).decode()}
        with contextlib.suppress(UnicodeDecodeError):
            return {"text": data.decode()}
        return {"base64": base64.b64encode(data).decode()}

    def _decode_bytes(self, record: Record) -> bytes:
        data: bytes = record["text"].encode() if "text" in record else base64.b64decode(record["base64"])
        if "cipher" not in record:
            return data
        if self._cipher is None:
            raise ValueError(f"the thread is encrypted with {record['cipher']!r}; pass an EncryptedSerializer as serde")
        return self._cipher.decrypt(record["cipher"], data)


class ChunkEncoder:
    """Encodes values, and collects their chunks that `index` lacks."""

    def __init__(self, index: ChunkIndex) -> None:
        self._index = index
        self._new_ids: dict[bytes, bytes] = {}

    def encode_value(self, value: SerializedValue) -> Record:
        type_name, data = value
        depth = 0
        while len(data) > _MAX_INLINE_SIZE:
            data = self._replace_chunks(data)
            depth += 1
        return {"type": type_name, "depth": depth, **self._index.encode_bytes(data)}

    def get_records(self) -> list[Record]:
        return self._index.create_records(list(self._new_ids.values()), list(self._new_ids))

    def _replace_chunks(self, data: bytes) -> bytes:
        low_bits = data.translate(_LOW_BITS)
        chunk_ids = []
        start = 0
        while start < len(data):
            end = low_bits.find(_BOUNDARY, start + _MIN_CHUNK_SIZE, start + _MAX_CHUNK_SIZE)
            if end < 0:
                end = start + _MAX_CHUNK_SIZE
            content = data[start:end]
            chunk_ids.append(self._index.ids.get(content) or self._assign_id(content))
            start = end
        return b"".join(chunk_ids)

    def _assign_id(self, content: bytes) -> bytes:
        return self._new_ids.setdefault(content, secrets.token_urlsafe(_CHUNK_ID_LENGTH * 3 // 4).encode())


def _split_ids(data: bytes) -> list[bytes]:
    return [data[start : start + _CHUNK_ID_LENGTH] for start in range(0, len(data), _CHUNK_ID_LENGTH)]
