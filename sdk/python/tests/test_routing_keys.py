import asyncio

import pytest

import qcommit
from qcommit._dispatcher import Dispatcher
from qcommit._keyspace import compute_hashes, hash_session_id

pytestmark = pytest.mark.anyio


async def test_hashes_equal_those_of_the_nodes():
    expected = {"{a}/chat": 0xD24DDB416375EA5B, "{{a}}": 0x6FC499D097083EB2, "{é}1": 0x17D73E4DAE640F84}
    assert {session_id: compute_hashes(session_id)[1] for session_id in expected} == expected
    for session_id in "{a", "{}{a}", "x{a}":
        assert compute_hashes(session_id) == (hash_session_id(session_id),) * 2


async def test_list_of_one_key_asks_one_partition(client, endpoints, monkeypatch):
    common_prefix = "{routing"
    prefix = f"{common_prefix}-a}}/"
    session_ids = [f"{prefix}{index:03}" for index in range(300)] + [f"{common_prefix}-b}}/"]
    await asyncio.gather(*(client.commit(session_id, [b"a"]) for session_id in session_ids))
    await client.flush(session_ids[0])
    assert (await client.stat(session_ids[0])).flushed
    page = await client.list(common_prefix, limit=301)
    assert [session.session_id for session in page.sessions] == session_ids

    calls, execute_call = [], Dispatcher.execute_call
    monkeypatch.setattr(
        Dispatcher, "execute_call", lambda self, call, *rest: calls.append(call) or execute_call(self, call, *rest)
    )
    async with qcommit.AsyncClient(endpoints) as new_client:
        assert len((await new_client.list(prefix, order="recent")).sessions) == 300
    assert len(calls) == 1
    assert (await client.delete_prefix(prefix)).deleted_count == 300
