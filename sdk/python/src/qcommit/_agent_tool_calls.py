"""Relates a resumed run of the OpenAI Agents SDK to the tool calls at which it has paused.

A control message stands for such a call if a compaction has removed it, or if its run has not read all earlier items.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from ._agent_history import History, decode_control, encode_control, is_control
from ._agent_items import decode_items

_MARKER_PREFIX = "qcommit.call:"
_READ, _UNREAD = "read", "unread"


def encode_markers(call_ids: Iterable[str], has_unread_items: bool) -> list[bytes]:
    content = _UNREAD if has_unread_items else _READ
    return [encode_control("transaction", _MARKER_PREFIX + call_id, content) for call_id in sorted(call_ids)]


def encode_continuation(history: History, own_call_ids: set[str]) -> list[bytes]:
    """Return the messages that tell other runs that a summary of `history` continues their conversation."""
    if history.version == 0:
        return []
    items = [item for item in decode_items(history.messages) if item]
    marked_ids = {call_id for call_id, _ in map(_decode_marker, history.messages) if call_id}
    call_ids = (marked_ids - _find_result_ids(items)) | find_pending_call_ids(items)
    markers = encode_markers(call_ids & own_call_ids, False) + encode_markers(call_ids - own_call_ids, True)
    return [history.encode_origin(), *markers]


def inspect_pause(history: History, call_ids: set[str]) -> tuple[set[str], bool]:
    """Return the `call_ids` that `history` lacks, and whether it has items that their run has not read."""
    missing_ids, has_unread_items = set(call_ids), False
    for message, item in zip(history.messages, decode_items(history.messages), strict=True):
        marked_id, content = _decode_marker(message)
        if found_ids := call_ids & (_find_call_ids([item]) if item else {marked_id or ""}):
            missing_ids -= found_ids
            has_unread_items = content == _UNREAD
        elif item and missing_ids != call_ids:
            # After its calls, a paused run has stored only output of its model and its tools.
            has_unread_items |= item.get("role", "assistant") != "assistant" or item.get("type") == "compaction"
    return missing_ids, has_unread_items


def find_answered_call_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    """Return the IDs of the tool calls that `items` answer but do not contain, as those of a resumed run do."""
    return _find_result_ids(items) - _find_call_ids(items)


def find_pending_call_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    call_ids: set[str] = set()
    for item in items:
        if _is_result(item):
            call_ids -= _find_result_ids([item])
        else:
            call_ids |= _get_strings([item], ("id",) if item.get("type") == "mcp_approval_request" else ("call_id",))
    return call_ids


def _decode_marker(message: bytes) -> tuple[str | None, str | None]:
    _, marker_id, content = decode_control(message) if is_control(message) else (None, "", None)
    return (marker_id.removeprefix(_MARKER_PREFIX), content) if marker_id.startswith(_MARKER_PREFIX) else (None, None)


def _find_result_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    return _get_strings([item for item in items if _is_result(item)], ("call_id", "approval_request_id"))


def _find_call_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    return _get_strings([item for item in items if not _is_result(item)], ("call_id", "id"))


def _is_result(item: Mapping[str, Any]) -> bool:
    return str(item.get("type")).endswith(("_call_output", "_approval_response"))


def _get_strings(items: Sequence[Mapping[str, Any]], keys: tuple[str, ...]) -> set[str]:
    return {item[key] for item in items for key in keys if isinstance(item.get(key), str)}
