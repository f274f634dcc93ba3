"""Parses and validates the arguments of the checkpointer."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple
from uuid import UUID

from langchain_core.runnables import RunnableConfig

from .._errors import InvalidArgumentError
from .._validation import check_text, create_type_error
from ._order import FOLLOWS_FIELD


class ConfigFields(NamedTuple):
    thread_id: str | None
    namespace: str | None
    checkpoint_id: str | None


def parse_config(config: object, name: str = "config") -> ConfigFields:
    fields = check_mapping(f"{name}['configurable']", check_mapping(name, config).get("configurable", {}))
    thread_id = parse_thread_id(f"thread_id of {name}", fields["thread_id"]) if "thread_id" in fields else None
    for field_name in ("checkpoint_ns", "checkpoint_id"):
        if fields.get(field_name) is not None:
            check_string(f"{field_name} of {name}", fields[field_name])
    return ConfigFields(thread_id, fields.get("checkpoint_ns"), fields.get("checkpoint_id") or None)


def create_config(thread_id: str, namespace: str, checkpoint_id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}}


def require_field(name: str, value: str | None) -> str:
    if value is None:
        raise InvalidArgumentError(f"config['configurable'] has no {name}")
    return value


def parse_thread_id(name: str, value: object) -> str:
    """Convert an int or a UUID to a str, as LangGraph does for a run."""
    thread_id = check_text(name, str(value) if type(value) is int or isinstance(value, UUID) else value)
    if not thread_id:
        raise InvalidArgumentError(f"{name} is empty; expected at least one character")
    return thread_id


def check_string(name: str, value: object) -> None:
    if not isinstance(value, str):
        raise create_type_error(name, value, "str")


def check_mapping(name: str, value: object) -> Mapping[str, Any]:
    if not isinstance(value, Mapping):
        raise create_type_error(name, value, "a mapping")
    return value


def check_sequence(name: str, value: object) -> Sequence[Any]:
    if isinstance(value, (str, bytes)) or not isinstance(value, Sequence):
        raise create_type_error(name, value, "a sequence such as a list")
    return value


def check_checkpoint(checkpoint: object) -> None:
    fields = check_mapping("checkpoint", checkpoint)
    check_string("checkpoint['id']", fields.get("id"))
    check_mapping("checkpoint['channel_values']", fields.get("channel_values"))
    check_versions("checkpoint['channel_versions']", fields.get("channel_versions"))
    for node, versions in check_mapping("checkpoint['versions_seen']", fields.get("versions_seen") or {}).items():
        check_mapping(f"checkpoint['versions_seen'][{node!r}]", versions)
    for index, other_id in enumerate(check_sequence(f"checkpoint[{FOLLOWS_FIELD!r}]", fields.get(FOLLOWS_FIELD, ()))):
        check_string(f"checkpoint[{FOLLOWS_FIELD!r}][{index}]", other_id)


def check_versions(name: str, versions: object) -> None:
    for channel, version in check_mapping(name, versions).items():
        check_string(f"key {channel!r} of {name}", channel)
        if not isinstance(version, (str, int, float)):
            raise create_type_error(f"{name}[{channel!r}]", version, "str, int or float")


def check_writes(writes: object) -> None:
    for index, write in enumerate(check_sequence("writes", writes)):
        if len(check_sequence(f"writes[{index}]", write)) != 2:
            raise InvalidArgumentError(f"writes[{index}] has {len(write)} elements; expected a channel and a value")
        check_string(f"writes[{index}][0]", write[0])
