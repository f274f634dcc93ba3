"""Channel versions: a number, and a random suffix that keeps the values of two forks of a thread distinct.

LangGraph compares versions as strings, and its savers pad the number to 32 digits, so a thread can move between savers
only with that width. The stored format has 12 digits. Each version is converted when it is stored or loaded.
"""

import re
import secrets
from collections.abc import Callable, Mapping
from typing import Any

from langgraph.checkpoint.base import ChannelVersions

_PADDING = "0" * 20
_STORED_PATTERN = re.compile(r"[0-9]{12}\.[0-9a-f]{16}")
_PADDED_PATTERN = re.compile(_PADDING + _STORED_PATTERN.pattern)


def create_next_version(current: object) -> str:
    number = 0 if current is None else int(str(current).partition(".")[0])
    return f"{number + 1:032}.{secrets.token_hex(8)}"


def add_padding(versions: ChannelVersions) -> ChannelVersions:
    return {
        channel: _PADDING + version if isinstance(version, str) and _STORED_PATTERN.fullmatch(version) else version
        for channel, version in versions.items()
    }


def remove_padding(versions: ChannelVersions) -> ChannelVersions:
    start = len(_PADDING)
    return {
        channel: version[start:] if isinstance(version, str) and _PADDED_PATTERN.fullmatch(version) else version
        for channel, version in versions.items()
    }


def convert_versions(checkpoint: Mapping[str, Any], convert: Callable[[ChannelVersions], ChannelVersions]) -> Any:
    """Return a shallow copy of `checkpoint` with converted versions."""
    result = {**checkpoint, "channel_versions": convert(checkpoint["channel_versions"])}
    if checkpoint.get("versions_seen"):
        result["versions_seen"] = {node: convert(versions) for node, versions in checkpoint["versions_seen"].items()}
    return result
