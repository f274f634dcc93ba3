"""Argument checks. A wrong type raises `TypeError`, and every error names its parameter.

A node validates every request. The size checks cover only what could exceed the node's batch size
limit and so close a shared stream.
"""

import json
import math
import operator
import re
from collections.abc import Iterable, Mapping, Set
from typing import NoReturn, SupportsIndex

from ._errors import InvalidArgumentError, TooLargeError

_MAX_SESSION_ID_SIZE = 1024
_MAX_COMMIT_ID_SIZE = 128
_MAX_METADATA_SIZE = 1024
# A sort key is a session ID after a sort prefix.
_MAX_SORT_KEY_SIZE = _MAX_SESSION_ID_SIZE + 16
# It precedes the sort key in the cursor of a list by recency. No session ID contains it.
RECENT_CURSOR_MARKER = "\x01"
_MAX_TTL = 3653 * 86400
MAX_MESSAGE_COUNT = 10_000
MAX_COMMIT_SIZE = 16 << 20


def create_type_error(name: str, value: object, expected: str) -> TypeError:
    return TypeError(f"{name} has type {type(value).__name__}; expected {expected}")


def check_text(name: str, value: object, max_size: int = _MAX_SESSION_ID_SIZE) -> str:
    if not isinstance(value, str):
        raise create_type_error(name, value, "str")
    try:
        size = len(value.encode())
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"{name} has a lone surrogate at index {error.start}") from None
    if size > max_size:
        raise TooLargeError(f"{name} has {size} bytes; the limit is {max_size}")
    return value


def check_session_id(session_id: object) -> None:
    if type(session_id) is str and session_id.isascii() and 0 < len(session_id) <= _MAX_SESSION_ID_SIZE:
        return
    if not check_text("session_id", session_id):
        raise InvalidArgumentError(f"session_id is empty; expected 1 to {_MAX_SESSION_ID_SIZE} bytes")


def check_control_characters(name: str, value: str) -> None:
    """For a parameter that a node receives under another name, or not at all."""
    if match := re.search(r"[\x00-\x1f\x7f-\x9f]", value):
        raise InvalidArgumentError(f"{name} has the control character {match[0]!r} at index {match.start()}")


def check_commit_id(commit_id: object) -> None:
    if commit_id is not None and not check_text("commit_id", commit_id, _MAX_COMMIT_ID_SIZE):
        raise InvalidArgumentError("commit_id is empty; pass None to generate one")


def check_metadata(metadata: object) -> bytes:
    if not isinstance(metadata, bytes):
        raise create_type_error("metadata", metadata, "the bytes of a JSON value")
    if len(metadata) > _MAX_METADATA_SIZE:
        raise TooLargeError(f"metadata has {len(metadata)} bytes; the limit is {_MAX_METADATA_SIZE}")
    return metadata


def check_json_metadata(metadata: bytes) -> None:
    """Other commits leave this check to the node, whose refusal would fail a writer."""
    try:
        value = json.loads(metadata.decode(), object_pairs_hook=list, parse_constant=_refuse_constant)
        # This fails for a lone surrogate.
        json.dumps(value, ensure_ascii=False).encode()
    except ValueError as error:
        raise InvalidArgumentError(f"metadata {metadata[:60]!r} is not a JSON value: {error}") from None
    if value is None:
        raise InvalidArgumentError("metadata is null; expected any other JSON value")


def _refuse_constant(name: str) -> NoReturn:
    raise ValueError(f"{name} is not a JSON number")


def check_unsigned(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, (int, SupportsIndex)):
        raise create_type_error(name, value, "int")
    number = operator.index(value)
    if not 0 <= number < 1 << 64:
        raise InvalidArgumentError(f"{name} is {number}; expected an unsigned 64-bit integer")
    return number


def check_limit(limit: object) -> int:
    """Return the wire value of `limit`, on which 0 means no limit."""
    if limit is None:
        return 0
    count = check_unsigned("limit", limit)
    if count == 0:
        raise InvalidArgumentError("limit is 0; expected a positive integer or None")
    return count


def check_seconds(name: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, (int, float)):
        raise create_type_error(name, value, "a number of seconds")
    return value


def check_timeout(timeout: object, exception_type: type[Exception]) -> float:
    seconds = check_seconds("timeout", timeout)
    if not 0 < seconds < math.inf:
        raise exception_type(f"timeout is {timeout}; expected a positive, finite number of seconds")
    return seconds


def check_messages(messages: object) -> tuple[tuple[bytes, ...], int]:
    """Return an immutable copy of `messages`, and their total size."""
    if not isinstance(messages, list) and (
        isinstance(messages, (str, bytes, bytearray, Mapping, Set)) or not isinstance(messages, Iterable)
    ):
        raise create_type_error("messages", messages, "a sequence of bytes")
    messages = tuple(messages)
    if len(messages) > MAX_MESSAGE_COUNT:
        raise TooLargeError(f"messages has {len(messages)} elements; the limit is {MAX_MESSAGE_COUNT}")
    size = 0
    for message in messages:
        if not isinstance(message, bytes):
            index = list(map(id, messages)).index(id(message))
            raise create_type_error(f"messages[{index}]", message, "bytes")
        size += len(message)
    if size > MAX_COMMIT_SIZE:
        raise TooLargeError(f"messages has {size} bytes; the limit is {MAX_COMMIT_SIZE}")
    return messages, size


def parse_endpoints(endpoints: object) -> list[str]:
    if isinstance(endpoints, bytes) or not isinstance(endpoints, Iterable):
        raise create_type_error("endpoints", endpoints, "str or a sequence of str")
    addresses = []
    for index, address in enumerate(endpoints.split(",") if isinstance(endpoints, str) else endpoints):
        if not isinstance(address, str):
            raise create_type_error(f"endpoints[{index}]", address, "str")
        addresses.append(address.strip())
    if not addresses or not all(map(_is_address, addresses)):
        raise ValueError(f"endpoints is {endpoints!r}; expected one or more of host:port, without a URL scheme")
    return addresses


def _is_address(text: str) -> bool:
    match = re.fullmatch(r"[^/\s]+:([0-9]{1,5})", text)
    return match is not None and int(match[1]) < 1 << 16


def parse_list_cursor(cursor: str, is_recent: bool) -> str:
    """Return the sort key in `cursor`."""
    sort_key = check_text("cursor", cursor, len(RECENT_CURSOR_MARKER) + _MAX_SORT_KEY_SIZE)
    if is_recent and cursor:
        sort_key = cursor.removeprefix(RECENT_CURSOR_MARKER)
        is_valid = bool(sort_key) and cursor.startswith(RECENT_CURSOR_MARKER)
    else:
        is_valid = not cursor.startswith(RECENT_CURSOR_MARKER)
    if not is_valid:
        raise InvalidArgumentError(f"cursor is {cursor[:100]!r}; expected the cursor of a list with this order")
    check_control_characters("cursor", sort_key)
    return sort_key


def check_flag(name: str, value: object) -> bool:
    if not isinstance(value, bool):
        raise create_type_error(name, value, "bool")
    return value


def check_positive(name: str, value: object) -> int:
    number = check_unsigned(name, value)
    if number == 0:
        raise InvalidArgumentError(f"{name} is 0; expected a positive integer")
    return number


def check_ttl(ttl: object) -> int:
    """Return milliseconds, rounded up so that a session never expires early."""
    seconds = check_seconds("ttl", ttl)
    if not 0 <= seconds <= _MAX_TTL:
        raise InvalidArgumentError(f"ttl is {ttl}; expected 0 to {_MAX_TTL} seconds (10 years)")
    return math.ceil(seconds * 1000)
