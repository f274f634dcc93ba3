"""An invalid argument is refused by name, before any request is sent."""

import re
import uuid
from datetime import timedelta

import pytest

import qcommit


@pytest.mark.parametrize(
    ("method", "name", "value"),
    [
        *((method, "session_id", uuid.UUID(int=1)) for method in ("commit", "delete", "read", "stat", "flush")),
        ("commit", "session_id", None),
        ("flush", "session_id", b"a"),
        *(("commit", "messages", value) for value in (None, 5, {b"a": b"b"}, {b"a"}, bytearray(), [None], [5])),
        *(("commit", "commit_id", value) for value in (0, b"a", uuid.UUID(int=1))),
        *(("delete", "expected_version", value) for value in (False, "1", 1.0)),
        ("commit", "truncate_from", False),
        ("commit", "trim_before", 0.5),
        ("read", "from_index", "0"),
        ("read", "last_count", True),
        ("read", "limit", "1"),
        ("read", "after_version", 1.5),
        ("read", "wait", True),
        ("read", "wait", None),
        ("stat", "timeout", True),
        ("stat", "timeout", timedelta(seconds=1)),
        ("list", "prefix", None),
        ("list", "prefix", b"a"),
        ("list", "cursor", 0),
        ("list", "limit", "1"),
    ],
)
async def test_wrong_type(client, session_id, method, name, value):
    arguments = {} if method == "list" else {"session_id": session_id}
    with pytest.raises(TypeError, match=rf"^{name}(\[0\])? has type"):
        await getattr(client, method)(**{**arguments, name: value})


def test_list_all_refuses_none(endpoints):
    with qcommit.Client(endpoints) as client, pytest.raises(TypeError, match="prefix"):
        list(client.list_all(None))


async def test_empty_commit_id(client, session_id):
    with pytest.raises(qcommit.InvalidArgumentError, match="commit_id is empty"):
        await client.commit(session_id, commit_id="")


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        ({"endpoints": None}, "endpoints has type NoneType"),
        ({"endpoints": [("127.0.0.1", 1)]}, "endpoints[0] has type tuple"),
        ({"tls": True}, "tls has type bool"),
        ({"token": b"secret"}, "token has type bytes"),
        ({"timeout": None}, "timeout has type NoneType"),
    ],
)
def test_wrong_option_type(endpoints, arguments, expected_text):
    with pytest.raises(TypeError, match=re.escape(expected_text)):
        qcommit.Client(**{"endpoints": endpoints, **arguments})


@pytest.mark.parametrize(("name", "value"), [("ca_file", True), ("ca_file", ""), ("key_file", "client.key")])
def test_invalid_tls_config(name, value):
    with pytest.raises((TypeError, ValueError), match=name):
        qcommit.TLSConfig(**{name: value})
