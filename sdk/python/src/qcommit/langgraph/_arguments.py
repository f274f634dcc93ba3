"""Parses and validates the arguments of the checkpointer."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from langchain_core.runnables import RunnableConfig

from .._errors import InvalidArgumentError
from .._validation import check_text, create_type_error


class ConfigFields(NamedTuple):
    thread_id: str | None
    namespace: str | None
    checkpoint_id: str | None


def parse_config(config: object, name: str = "config") -> ConfigFields:
    fields = check_mapping(f"{name}['configurable']", check_mapping(name, config).get("configurable", {}))
    if "thread_id" in fields:
        check_thread_id(f"thread_id of {name}", fields["thread_id"])
    for field_name in ("checkpoint_ns", "checkpoint_id"):
        if fields.get(field_name) is not None:
            check_string(f"{field_name} of {name}", fields[field_name])
    return ConfigFields(fields.get("thread_id"), fields.get("checkpoint_ns"), fields.get("checkpoint_id") or None)


def create_config(thread_id: str, namespace: str, checkpoint_id: str) -> RunnableConfig:
    return {"configurable": {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}}


def require_field(name: str, value: str | None) -> str:
    if value is None:
        raise InvalidArgumentError(f"config['configurable'] has no {name}")
    return value


def check_thread_id(name: str, value: object) -> None:
    if not check_text(name, value):
        raise InvalidArgumentError(f"{name} is empty; expected at least one character")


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
