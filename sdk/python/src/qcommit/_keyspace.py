"""The hashes that select a session's partition."""

from xxhash import xxh64_intdigest

HASH_COUNT = 1 << 64
ALL_HASHES = range(HASH_COUNT)
# A routing key determines the high 14 bits of a hash.
_KEY_RANGE_SIZE = 1 << 50

# The hash without and with routing keys, so that `has_routing_keys` is the index.
Hashes = tuple[int, int]


def hash_session_id(session_id: str) -> int:
    return xxh64_intdigest(session_id.encode())


def get_key_range(prefix: str) -> range:
    """Return the hashes that the sessions with `prefix` have in a cluster with routing keys."""
    if not prefix.startswith("{") or (end_index := prefix.find("}")) < 2:
        return ALL_HASHES
    first_hash = hash_session_id(prefix[1:end_index]) & -_KEY_RANGE_SIZE
    return range(first_hash, first_hash + _KEY_RANGE_SIZE)


def compute_hashes(session_id: str) -> Hashes:
    plain_hash = xxh64_intdigest(session_id.encode())
    if session_id[:1] != "{":
        return plain_hash, plain_hash
    hashes = get_key_range(session_id)
    return plain_hash, hashes.start + plain_hash % (hashes.stop - hashes.start)
