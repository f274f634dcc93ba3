import asyncio
import multiprocessing
import os
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest

import qcommit
from qcommit._payload import compress_messages


async def test_commit_read_stat_flush_delete(client, session_id):
    messages = [b"a", b"", b"\xff\x00"]
    result = await client.commit(session_id, messages, expected_version=0)
    assert (result.first_index, result.next_index) == (0, 3)
    assert abs(datetime.now(UTC) - result.commit_time) < timedelta(minutes=1)
    assert (await client.read(session_id)).messages == messages
    assert (await client.read(session_id, last_count=1)).messages == messages[2:]
    page = await client.read(session_id, from_index=1, limit=1)
    assert (page.messages, page.first_index, page.has_more) == ([b""], 1, True)
    await client.flush(session_id)
    expected_stat = qcommit.SessionStat(result.version, 0, 3, result.commit_time, True, size_bytes=3)
    assert await client.stat(session_id) == expected_stat
    await client.commit(session_id, [b"b"], truncate_from=2, trim_before=1)
    await client.flush()
    assert (await client.read(session_id)).messages == [b"", b"b"]
    assert await client.delete(session_id)
    assert not await client.delete(session_id)
    with pytest.raises(qcommit.NotFoundError):
        await client.stat(session_id)


async def test_conflicts_and_deduplication(client, session_id):
    commit_id = qcommit.generate_commit_id()
    result = await client.commit(session_id, [b"a"], commit_id=commit_id)
    assert await client.commit(session_id, [b"a"], commit_id=commit_id) == result
    with pytest.raises(qcommit.CommitIDReusedError):
        await client.commit(session_id, [b"b"], commit_id=commit_id)
    with pytest.raises(qcommit.VersionConflictError) as conflict:
        await client.delete(session_id, expected_version=result.version + 1)
    assert conflict.value.current_version == result.version


@pytest.mark.parametrize(
    ("arguments", "exception_type", "expected_text"),
    [
        ({"session_id": ""}, qcommit.InvalidArgumentError, "session_id"),
        ({"session_id": "a\nb"}, qcommit.InvalidArgumentError, "session_id"),
        ({"commit_id": "x" * 129}, qcommit.TooLargeError, "commit_id"),
        ({"truncate_from": -1}, qcommit.InvalidArgumentError, "truncate_from is -1"),
        ({"truncate_from": 5}, qcommit.InvalidArgumentError, "truncate_from"),
        ({"timeout": 0}, qcommit.InvalidArgumentError, "timeout is 0"),
        ({"messages": [b""] * 10_001}, qcommit.TooLargeError, "10001"),
        ({"messages": [bytes(16 << 20), b"x"]}, qcommit.TooLargeError, "16777217"),
        ({"messages": b"text"}, TypeError, "messages"),
        ({"messages": ["text"]}, TypeError, "messages"),
    ],
)
async def test_invalid_commit(client, session_id, arguments, exception_type, expected_text):
    with pytest.raises(exception_type, match=expected_text):
        await client.commit(**{"session_id": session_id, **arguments})
    assert (await client.commit(session_id, [b"a"])).first_index == 0


@pytest.mark.parametrize("endpoints", [[], "", "localhost", "http://127.0.0.1:7400"])
def test_invalid_endpoints(endpoints):
    with pytest.raises(ValueError, match="endpoints"):
        qcommit.Client(endpoints)


async def test_largest_commit(client, session_id):
    message = os.urandom(16 << 20)
    await client.commit(session_id, [message])
    assert (await client.read(session_id)).messages == [message]


async def test_concurrent_commits_keep_call_order(client, session_id):
    messages = [b"%d" % index * (40_000 if index % 50 == 49 else 1) for index in range(500)]
    completed_indexes = []

    async def commit_message(message):
        completed_indexes.append((await client.commit(session_id, [message])).first_index)

    await asyncio.gather(*map(commit_message, messages))
    assert completed_indexes == list(range(500))
    assert (await client.read(session_id)).messages == messages


@pytest.mark.parametrize("sizes", [[1 << 16], [0, 127, 128, 1 << 18, 0], [20] * 10_000, [16 << 20]], ids=sum)
async def test_compressed_commit(client, session_id, sizes):
    messages = [os.urandom(size).hex().encode()[:size] for size in sizes]
    assert len(compress_messages(messages)) < sum(sizes)
    await client.commit(session_id, messages, expected_version=0)
    with pytest.raises(qcommit.VersionConflictError):
        await client.commit(session_id, messages, expected_version=0)
    assert (await client.read(session_id)).messages == messages


async def test_tail_read_above_small_size(client, session_id):
    messages = [os.urandom(40_000) for _ in range(3)]
    await client.commit(session_id, messages)
    assert (await client.read(session_id, last_count=2)).messages == messages[1:]


async def test_messages_are_copied_at_the_call(client, session_id):
    messages = [b"a"]
    task = asyncio.create_task(client.commit(session_id, messages))
    await asyncio.sleep(0)
    messages[0] = b"b"
    await task
    assert (await client.read(session_id)).messages == [b"a"]


async def test_control_characters(client):
    with pytest.raises(qcommit.InvalidArgumentError, match="session_id has the control character"):
        await client.flush("a\n")
    with pytest.raises(qcommit.InvalidArgumentError, match="cursor has the control character"):
        await client.list(cursor="a\n")
    with pytest.raises(qcommit.InvalidArgumentError, match="prefix"):
        await client.list("a\n")


async def test_long_poll(client, session_id):
    poll = asyncio.create_task(client.read(session_id, after_version=0, wait=30))
    await asyncio.sleep(0.5)
    assert not poll.done()
    result = await client.commit(session_id, [b"a"])
    assert (await poll).messages == [b"a"]
    page = await client.read(session_id, from_index=1, after_version=result.version, wait=0.05)
    assert (page.messages, page.version) == ([], result.version)


async def commit_pages(client, session_id):
    messages = [bytes([index]) * (3 << 20) for index in range(5)]
    for message in messages:
        await client.commit(session_id, [message])
    return messages


async def test_read_pages(client, session_id):
    messages = await commit_pages(client, session_id)
    for options, expected in [({}, messages), ({"last_count": 4}, messages[1:]), ({"limit": 3}, messages[:3])]:
        pages = [page async for page in client.read_pages(session_id, **options)]
        assert len(pages) > 1
        assert [message for page in pages for message in page.messages] == expected


@pytest.mark.parametrize("change", ["deleted", "truncated", "trimmed"])
async def test_read_pages_detects_change(client, session_id, change):
    await commit_pages(client, session_id)
    pages = client.read_pages(session_id)
    await anext(pages)
    if change == "deleted":
        await client.delete(session_id)
    else:
        await client.commit(session_id, [b"a"], **{"truncate_from" if change == "truncated" else "trim_before": 4})
    with pytest.raises(qcommit.HistoryChangedError, match=change):
        await anext(pages)


async def test_list(client, session_id):
    expected = [f"{session_id}/{index:05}" for index in range(10_050)]
    await asyncio.gather(*map(client.commit, expected))
    page = await client.list(session_id, limit=7)
    page = await client.list(session_id, limit=7, cursor=page.cursor)
    assert [session.session_id for session in page.sessions] == expected[7:14]
    assert [session.session_id async for session in client.list_all(session_id)] == expected
    with pytest.raises(qcommit.TooLargeError, match="prefix"):
        await client.list("x" * 2000)


async def test_list_page_ends_after_many_deleted_sessions(client, session_id):
    deleted_ids = [f"{session_id}/b/{index}" for index in range(40_000)]
    await asyncio.gather(*map(client.commit, [f"{session_id}/a", f"{session_id}/c", *deleted_ids]))
    await asyncio.gather(*map(client.delete, deleted_ids))
    page = await client.list(session_id)
    assert [session.session_id for session in page.sessions] == [f"{session_id}/a"]
    page = await client.list(session_id, cursor=page.cursor)
    assert [session.session_id for session in page.sessions] == [f"{session_id}/c"]
    assert page.cursor is None


def test_blocking_client(endpoints, session_id):
    messages = [b"%03d" % index for index in range(200)]
    with qcommit.Client(",".join(endpoints)) as client, ThreadPoolExecutor(8) as executor:
        results = list(executor.map(lambda message: client.commit(session_id, [message]), messages))
        [page] = client.read_pages(session_id)
        assert [page.messages[result.first_index] for result in results] == messages
        assert [session.session_id for session in client.list_all(session_id)] == [session_id]
        with pytest.raises(qcommit.VersionConflictError):
            client.commit(session_id, expected_version=0)
    with pytest.raises(qcommit.UnavailableError, match="closed"):
        client.stat(session_id)


async def test_both_clients_in_one_process(client, endpoints, session_id):
    def commit_blocking():
        with qcommit.Client(endpoints) as blocking_client:
            for _ in range(200):
                blocking_client.commit(session_id, [b"a"])

    thread = asyncio.create_task(asyncio.to_thread(commit_blocking))
    for _ in range(200):
        await client.commit(session_id, [b"b"])
    await thread
    assert (await client.stat(session_id)).next_index == 400


async def test_second_event_loop(client, session_id):
    result = await client.commit(session_id)
    assert (await asyncio.to_thread(asyncio.run, client.stat(session_id))).version == result.version


async def test_close_from_second_event_loop(client, session_id):
    result = await client.commit(session_id)
    poll = asyncio.create_task(client.read(session_id, after_version=result.version, wait=60))
    await asyncio.to_thread(asyncio.run, client.close())
    with pytest.raises(qcommit.UnavailableError, match="closed"):
        await poll


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_blocking_client_after_fork(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        client.commit(session_id, [b"parent"])
        child = multiprocessing.get_context("fork").Process(target=client.commit, args=(session_id, [b"child"]))
        child.start()
        child.join()
        assert client.read(session_id).messages == [b"parent", b"child"]


def test_invalid_text_is_refused_before_sending() -> None:
    with qcommit.Client("127.0.0.1:1") as client:
        for method in (client.commit, client.delete, client.read, client.stat, client.list, client.flush):
            with pytest.raises(qcommit.InvalidArgumentError, match="lone surrogate"):
                method("a\ud800")
        with pytest.raises(qcommit.InvalidArgumentError, match="session_id is empty"):
            client.flush("")
