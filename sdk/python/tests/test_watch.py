import asyncio

import pytest

import qcommit


def test_cursor_has_the_shared_format():
    page = qcommit.ReadPage([], 0, 12, 9, False, 7)
    assert qcommit.format_cursor("a", page) == "w1-d24ec4f1a98c6e5b-7-12"


async def test_watch_waits_for_the_session_and_for_each_commit(client, session_id):
    async def collect_messages():
        return [message async for page in client.watch(session_id, limit=20) for message in page.messages]

    messages = asyncio.create_task(collect_messages())
    expected = [b"%d" % index for index in range(20)]
    for message in expected:
        await client.commit(session_id, [message])
    assert await messages == expected


def test_blocking_watch_resumes_from_a_cursor(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        client.commit(session_id, [b"a", b"b"])
        first = next(client.watch(session_id, last_count=1))
        client.commit(session_id, [b"c", b"d"], trim_before=2)
        second = next(client.watch(session_id, last_count=1, cursor=first.cursor, with_commit_times=True))
    assert (first.messages, second.messages, len(second.commit_times)) == ([b"b"], [b"c", b"d"], 2)


@pytest.mark.parametrize("change", ["truncate", "trim", "delete", "recreate"])
async def test_cursor_detects_a_replaced_history(client, session_id, change):
    await client.commit(session_id, [b"a", b"b"])
    cursor = qcommit.format_cursor(session_id, await client.read(session_id))
    if change in ("delete", "recreate"):
        await client.delete(session_id)
    if change != "delete":
        options = {"truncate": {"truncate_from": 1}, "trim": {"trim_before": 3}}.get(change, {})
        await client.commit(session_id, [b"x", b"y", b"z"], **options)
    with pytest.raises(qcommit.HistoryChangedError):
        await anext(client.watch(session_id, cursor=cursor))


@pytest.mark.parametrize("cursor", ["12", "w1-d24ec4f1a98c6e5b-7-12"])
async def test_foreign_cursor_is_refused(client, session_id, cursor):
    with pytest.raises(qcommit.InvalidArgumentError, match="cursor"):
        await anext(client.watch(session_id, cursor=cursor))


async def test_watch_of_a_missing_session_detects_a_trim(client, session_id, monkeypatch):
    execute_call = client._executor.execute_call

    async def create_after_first_response(call):
        monkeypatch.undo()
        try:
            return await execute_call(call)
        finally:
            await client.commit(session_id, [b"a", b"b"], trim_before=1)

    monkeypatch.setattr(client._executor, "execute_call", create_after_first_response)
    for cursor in (None, qcommit.format_cursor(session_id, qcommit.ReadPage([], 0, 0, 0, False, 0))):
        with pytest.raises(qcommit.HistoryChangedError, match="trimmed"):
            await anext(client.watch(session_id, cursor=cursor))


async def test_cursor_of_another_cluster_is_a_changed_history(client, session_id):
    await client.commit(session_id, [b"a", b"b"])
    page = await client.read(session_id, limit=1)
    assert qcommit.format_cursor(session_id, page).endswith(f"-1-{page.cluster_id:016x}")
    page.cluster_id ^= 1
    with pytest.raises(qcommit.HistoryChangedError, match="cluster ID"):
        await anext(client.watch(session_id, cursor=qcommit.format_cursor(session_id, page)))
