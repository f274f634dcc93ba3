"""Relates a resumed run of the OpenAI Agents SDK to the tool calls at which it has paused.

A control message stands for such a call if a compaction has removed it, or if its run has not read all earlier items.
A paused run has read nothing after its call, unless a pause marker shows where its own items end.
"""

import json
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from ._agent_history import History, decode_control, encode_control, is_control
from ._agent_items import decode_items

_MARKER_PREFIX = "qcommit.call:"
_PAUSE_ID = "qcommit.pause"
_READ, _UNREAD = "read", "unread"


class Pause(NamedTuple):
    # The answered calls that the history lacks.
    missing_ids: set[str]
    # The calls at which the run has paused, if a pause marker lists them.
    pending_ids: set[str]
    has_unread_items: bool


def encode_markers(call_ids: Iterable[str], has_unread_items: bool) -> list[bytes]:
    content = _UNREAD if has_unread_items else _READ
    return [encode_control("transaction", _MARKER_PREFIX + call_id, content) for call_id in sorted(call_ids)]


def encode_pause(call_ids: set[str], items: Sequence[Mapping[str, Any]]) -> list[bytes]:
    """Return the marker that follows `items` of a run without unread items. A single, final call needs none."""
    if call_ids <= find_pending_call_ids(items[-1:]):
        return []
    return [encode_control("transaction", _PAUSE_ID, json.dumps(sorted(call_ids)))]


def encode_continuation(history: History, own_call_ids: set[str]) -> list[bytes]:
    """Return the messages that tell other runs that a summary of `history` continues their conversation."""
    if history.version == 0:
        return []
    items = [item for item in decode_items(history.messages) if item]
    marked_ids = {call_id for call_id, _ in map(_decode_marker, history.messages) if call_id}
    call_ids = (marked_ids - _find_result_ids(items)) | find_pending_call_ids(items)
    markers = encode_markers(call_ids & own_call_ids, False) + encode_markers(call_ids - own_call_ids, True)
    return [history.encode_origin(), *markers, *encode_pause(call_ids & own_call_ids, [])]


def inspect_pause(history: History, call_ids: set[str]) -> Pause:
    """Compare `history` with what the run that answers `call_ids` had read when it paused."""
    missing_ids, pending_ids, has_unread_items = set(call_ids), set[str](), False
    unanswered_counts = Counter[str]()
    for message, item in zip(history.messages, decode_items(history.messages), strict=True):
        marked_id, content = _decode_marker(message)
        if found_ids := call_ids & (_find_call_ids([item]) if item else {marked_id or ""}):
            missing_ids -= found_ids
            pending_ids, has_unread_items = set(), content == _UNREAD
        elif call_ids & (paused_ids := _decode_pause(message)):
            pending_ids, has_unread_items = paused_ids, False
        elif item is not None and missing_ids != call_ids:
            has_unread_items = True
        if item:
            unanswered_counts.update(found_ids)
            unanswered_counts -= Counter(_find_result_ids([item]))
    # Either of two unanswered calls with one ID can be the run's.
    is_ambiguous = any(count > 1 for count in unanswered_counts.values())
    return Pause(missing_ids, pending_ids, has_unread_items or is_ambiguous)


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


def _decode_pause(message: bytes) -> set[str]:
    _, marker_id, content = decode_control(message) if is_control(message) else (None, "", "")
    return set(json.loads(content)) if marker_id == _PAUSE_ID else set()


def _find_result_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    return _get_strings([item for item in items if _is_result(item)], ("call_id", "approval_request_id"))


def _find_call_ids(items: Sequence[Mapping[str, Any]]) -> set[str]:
    return _get_strings([item for item in items if not _is_result(item)], ("call_id", "id"))


def _is_result(item: Mapping[str, Any]) -> bool:
    return str(item.get("type")).endswith(("_call_output", "_approval_response"))


def _get_strings(items: Sequence[Mapping[str, Any]], keys: tuple[str, ...]) -> set[str]:
    return {item[key] for item in items for key in keys if isinstance(item.get(key), str)}
