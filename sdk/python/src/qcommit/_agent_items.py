"""The JSON encoding of the items of the OpenAI Agents SDK."""

import codecs
import json
import math
from collections.abc import Iterable, Sequence
from typing import Any

import jiter

from ._errors import InvalidArgumentError
from ._validation import create_type_error

# JavaScript rounds a larger integer when it parses JSON.
_MAX_SAFE_INTEGER = 2**53 - 1
_ENCODER = json.JSONEncoder(ensure_ascii=False, check_circular=False, separators=(",", ":"))


def encode_items(items: object) -> list[bytes]:
    """Encode each item as one message. Refuse a value that another interface would reject or alter."""
    if isinstance(items, (str, bytes, dict)) or not isinstance(items, Iterable):
        raise create_type_error("items", items, "a sequence of dict")
    return [_encode_item(f"items[{index}]", item) for index, item in enumerate(items)]


def decode_items(messages: Sequence[bytes]) -> list[Any]:
    """Return None for each message that is not a JSON object in UTF-8."""
    items = []
    for message in messages:
        try:
            item = jiter.from_json(message)
        except ValueError:
            item = _decode_leniently(message)
        items.append(item if isinstance(item, dict) else None)
    return items


def _decode_leniently(message: bytes) -> Any:
    """Accept what jiter refuses: a byte order mark, an escaped lone surrogate, or deep nesting."""
    try:
        return json.loads(message.removeprefix(codecs.BOM_UTF8).decode())
    except (ValueError, RecursionError):
        return None


def _encode_item(path: str, item: object) -> bytes:
    if not isinstance(item, dict):
        raise create_type_error(path, item, "dict")
    try:
        _check_value(path, item)
    except RecursionError:
        raise InvalidArgumentError(f"{path} has a circular reference or exceeds the recursion limit") from None
    # backslashreplace turns a lone surrogate, which UTF-8 cannot encode, into its JSON escape.
    return _ENCODER.encode(item).encode(errors="backslashreplace")


def _check_value(path: str, value: object) -> None:
    if value is None or isinstance(value, str):
        return
    if isinstance(value, dict):
        for key, element in value.items():
            if not isinstance(key, str):
                raise create_type_error(f"key {key!r} of {path}", key, "str")
            _check_value(f"{path}[{key!r}]", element)
    elif isinstance(value, (list, tuple)):
        for index, element in enumerate(value):
            _check_value(f"{path}[{index}]", element)
    elif isinstance(value, float):
        if not math.isfinite(value):
            raise InvalidArgumentError(f"{path} is {value}; expected a finite number")
    elif not isinstance(value, int):
        raise create_type_error(path, value, "a JSON value")
    elif abs(value) > _MAX_SAFE_INTEGER:
        raise InvalidArgumentError(f"{path} has {value.bit_length()} bits; expected at most 53, or a string")
