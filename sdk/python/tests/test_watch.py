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


async def test_watch_gets_pushes_until_the_session_is_closed(client, session_id, monkeypatch):
    await client.commit(session_id, [b"a"])
    pages = client.watch(session_id)
    await anext(pages)
    with qcommit.Client(client._executor.get_dispatcher().router._endpoints) as other_client:
        # Pushes need no request.
        monkeypatch.setattr(client._executor, "execute_call", None)
        other_client.commit(session_id, [b"b"])
        other_client.commit(session_id, close=True)
        assert [(page.messages, page.closed) async for page in pages] == [([b"b"], False), ([], True)]


async def test_watch_drops_the_queued_pages_of_a_deleted_session(client, session_id):
    await client.commit(session_id, [b"a"])
    pages = client.watch(session_id)
    await anext(pages)
    [subscription] = client._executor.get_dispatcher().subscription_monitor._pool.list_subscriptions()
    await client.commit(session_id, [b"secret"])
    await client.delete(session_id)
    async with asyncio.timeout(30):
        while subscription.is_active:  # noqa: ASYNC110
            await asyncio.sleep(0.01)
    with pytest.raises(qcommit.HistoryChangedError):
        await anext(pages)


async def test_slow_watcher_catches_up_beyond_its_credit(client, session_id):
    await client.commit(session_id, [b"first"])
    pages = client.watch(session_id)
    await anext(pages)
    expected = [b"%d" % index * 10_000 for index in range(100)]
    for message in expected:
        await client.commit(session_id, [message], close=message is expected[-1])
    assert [message async for page in pages for message in page.messages] == expected


async def test_watch_reports_metadata_and_truncations(client, session_id):
    await client.commit(session_id, [b"question", b"Hel", b"lo"], metadata=b"1")
    pages = client.watch(session_id, with_metadata=True, with_truncations=True)
    first = await anext(pages)
    await client.commit(session_id, metadata=b"2")
    second = await anext(pages)
    await client.commit(session_id, [b"Hello"], truncate_from=1)
    resumed_pages = client.watch(session_id, cursor=second.cursor, with_truncations=True)
    assert (first.metadata, second.metadata, second.messages) == (b"1", b"2", [])
    for page in (await anext(pages), await anext(resumed_pages)):
        assert (page.truncated, page.first_index, page.messages, page.metadata) == (True, 1, [b"Hello"], None)


async def test_abandoned_watch_ends_its_subscription(client, session_id):
    await client.commit(session_id, [b"a"])
    pages = client.watch(session_id)
    await anext(pages)
    pool = client._executor.get_dispatcher()._pool
    assert len(pool.list_subscriptions()) == 1
    await pages.aclose()
    await asyncio.sleep(0)
    assert pool.list_subscriptions() == []


async def test_closing_the_client_ends_a_waiting_watch(endpoints, session_id):
    async with qcommit.AsyncClient(endpoints) as client:
        await client.commit(session_id, [b"a"])
        pages = client.watch(session_id)
        await anext(pages)
        next_page = asyncio.ensure_future(anext(pages))
        await asyncio.sleep(0)
    with pytest.raises(qcommit.UnavailableError, match="closed"):
        await next_page


def test_blocking_watch_of_a_prefix_reports_commits_and_deletes(endpoints, session_id):
    def wait_for_change(pages, name):
        return next((page, change) for page in pages for change in page.changes if change.session_id.endswith(name))

    with qcommit.Client(endpoints) as client:
        client.commit(f"{session_id}/old", [b"a"])
        pages = client.watch_prefix(f"{session_id}/")
        assert wait_for_change(pages, "/old")[1].next_index == 1
        version = client.commit(f"{session_id}/new", [b"a"]).version
        page, change = wait_for_change(pages, "/new")
        assert change.version == version
        client.delete(f"{session_id}/old")
        assert wait_for_change(client.watch_prefix(f"{session_id}/", cursor=page.cursor), "/old")[1].deleted
