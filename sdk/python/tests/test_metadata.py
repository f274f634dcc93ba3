import asyncio

import pytest

import qcommit


async def test_metadata_is_set_kept_replaced_and_cleared(client, session_id):
    for messages, metadata, expected in [
        ([b"a"], None, None),
        ([b"a" * 100_000], b'{"title": "Oslo"}', b'{"title": "Oslo"}'),
        ([b"a"], None, b'{"title": "Oslo"}'),
        ([], b'"Bergen"', b'"Bergen"'),
        ([], b"", None),
    ]:
        await client.commit(session_id, messages, metadata=metadata)
        assert (await client.stat(session_id)).metadata == expected
        assert [session.metadata for session in (await client.list(session_id)).sessions] == [expected]


@pytest.mark.parametrize(
    ("metadata", "exception_type"),
    [({"title": "a"}, TypeError), (b"1" * 1025, qcommit.TooLargeError), (b"text", qcommit.InvalidArgumentError)],
    ids=["dict", "too large", "not JSON"],
)
async def test_invalid_metadata_is_refused(client, session_id, metadata, exception_type):
    with pytest.raises(exception_type, match="metadata"):
        await client.commit(session_id, [b"a"], metadata=metadata)
    assert not (await client.list(session_id)).sessions


async def test_pages_by_recency(client, session_id):
    expected = []
    for index in range(40):
        member_id, metadata = f"{session_id}/{index}".ljust(1024, "x"), b"%d" % index
        result = await client.commit(member_id, metadata=metadata)
        expected.insert(0, qcommit.SessionSummary(member_id, result.version, result.commit_time, metadata))
    cursor = None
    for start in range(0, 40, 15):
        page = await client.list(session_id, order="recent", cursor=cursor, limit=15)
        assert page.sessions == expected[start : start + 15]
        cursor = page.cursor
    assert cursor is None
    with pytest.raises(qcommit.InvalidArgumentError, match="order is 'newest'"):
        await client.list(order="newest")
    with pytest.raises(qcommit.InvalidArgumentError, match="cursor"):
        await client.list(order="recent", cursor="a")


async def test_every_page_has_commit_times(client, session_id):
    first = await client.commit(session_id, [b"a", b"b" * (5 << 20)])
    second = await client.commit(session_id, [b"c"])
    pages = [page.commit_times async for page in client.read_pages(session_id, with_commit_times=True)]
    assert pages == [[first.commit_time] * 2, [second.commit_time]]
    assert (await client.read(session_id, last_count=1)).commit_times is None


async def test_page_by_recency_has_sessions_that_change_meanwhile(client, session_id, monkeypatch):
    candidates = (f"{session_id}/{index}" for index in range(100_000))
    session_ids = [candidate for candidate in candidates if qcommit._call.hash_session_id(candidate) < 1 << 58][:200]
    list_after = qcommit._fanout._list_after

    async def commit_before_round(*arguments, **options):
        await asyncio.gather(*map(client.commit, session_ids))
        return await list_after(*arguments, **options)

    monkeypatch.setattr(qcommit._fanout, "_list_after", commit_before_round)
    assert len((await client.list(f"{session_id}/", order="recent", limit=201)).sessions) == 200


async def test_list_refuses_the_cursor_of_the_other_order(client, session_id):
    prefix = f"0123456789abcdef{session_id}"
    for suffix in "ab":
        await client.commit(prefix + suffix, [b"1"])
    cursor_by_id = (await client.list(prefix, limit=1)).cursor
    recent_cursor = (await client.list(prefix, order="recent", limit=1)).cursor
    for order, cursor in (("id", recent_cursor), ("recent", cursor_by_id)):
        with pytest.raises(qcommit.InvalidArgumentError, match="with this order"):
            await client.list(order=order, cursor=cursor)
