"""Compresses a large commit into the payload that the nodes store; see internal/api/payload."""

import sys
from collections.abc import Sequence

if sys.version_info >= (3, 14):
    from compression import zstd
else:
    from backports import zstd

_ZSTANDARD_CODEC = b"\x03"
# A node validates frames of this size in parallel.
_FRAME_SIZE = 256 << 10
# Content that keeps more than this share of its size is sent uncompressed.
_MAX_SIZE_RATIO = 0.8


def compress_messages(messages: Sequence[bytes]) -> bytes | None:
    """Return None as soon as a prefix of the content proves to be incompressible."""
    content, compressor = memoryview(b"".join(messages)), zstd.ZstdCompressor(level=1)
    frames, compressed_size = [], 0
    for start in range(0, len(content), _FRAME_SIZE):
        end = min(start + _FRAME_SIZE, len(content))
        frames.append(compressor.compress(content[start:end], compressor.FLUSH_FRAME))
        compressed_size += len(frames[-1])
        if compressed_size > end * _MAX_SIZE_RATIO:
            return None
    return b"".join([_ZSTANDARD_CODEC, _encode_varints([len(messages), *map(len, messages)]), *frames])


def _encode_varints(numbers: Sequence[int]) -> bytearray:
    data = bytearray()
    for number in numbers:
        while number >= 0x80:
            data.append(number & 0x7F | 0x80)
            number >>= 7
        data.append(number)
    return data
