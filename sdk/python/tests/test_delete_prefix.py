import asyncio

import pytest

import qcommit


async def test_counts_and_deletes_several_pages(client, session_id):
    prefix = f"{session_id}/"
    await asyncio.gather(*(client.commit(f"{prefix}{index}", [b"a"]) for index in range(1100)))
    await client.commit(session_id, [b"outside"])
    count = await client.delete_prefix(prefix, dry_run=True)
    assert (count.matched_count, count.deleted_count) == (1100, 0)
    await client.commit(f"{prefix}new", [b"a"])
    result = await client.delete_prefix(prefix, cursor=count.start_cursor)
    assert (result.deleted_count, result.skipped_count) == (1100, 1)
    assert [session.session_id async for session in client.list_all(session_id)] == [session_id, f"{prefix}new"]


async def test_interrupted_delete_has_a_cursor(client, session_id, monkeypatch):
    await client.commit(f"{session_id}/old", [b"a"])
    execute_call = client._executor.execute_call

    def fail_deletes(call):
        if not call.request.delete_prefix.dry_run:
            raise qcommit.UnavailableError("no response")
        return execute_call(call)

    with monkeypatch.context() as patch:
        patch.setattr(client._executor, "execute_call", fail_deletes)
        with pytest.raises(qcommit.IncompleteDeleteError, match="no response") as error:
            await client.delete_prefix(session_id)
    await client.commit(f"{session_id}/new", [b"a"])
    result = await client.delete_prefix(session_id, cursor=error.value.cursor)
    assert (result.deleted_count, result.skipped_count) == (1, 1)


def test_blocking_client_validates_and_deletes(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        client.commit(session_id, [b"a"])
        with pytest.raises(qcommit.InvalidArgumentError, match="prefix"):
            client.delete_prefix("")
        with pytest.raises(TypeError, match="dry_run"):
            client.delete_prefix(session_id, dry_run=None)
        assert client.delete_prefix(session_id).deleted_count == 1


async def test_continuation_counts_earlier_skips(client, session_id, monkeypatch):
    count = await client.delete_prefix(session_id, dry_run=True)
    await asyncio.gather(*(client.commit(f"{session_id}/{index}", [b"a"]) for index in range(1001)))
    execute_call = client._executor.execute_call

    def fail_second_page(call):
        if call.request.delete_prefix.cursor != count.start_cursor:
            raise qcommit.UnavailableError("no response")
        return execute_call(call)

    with monkeypatch.context() as patch:
        patch.setattr(client._executor, "execute_call", fail_second_page)
        with pytest.raises(qcommit.IncompleteDeleteError) as error:
            await client.delete_prefix(session_id, cursor=count.start_cursor)
    assert (await client.delete_prefix(session_id, cursor=error.value.cursor)).skipped_count == 1001
