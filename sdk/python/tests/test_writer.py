import asyncio
import concurrent.futures
import os
import signal

import pytest
from conftest import run_cluster
from mock_node import MockNode, encode_frame

import qcommit
from qcommit.v1 import sessions_pb2 as pb


async def read_messages(client, session_id):
    return [message async for page in client.read_pages(session_id) for message in page.messages]


async def test_commit_has_the_options_of_a_writer(client, session_id):
    epoch = (await client.commit(session_id, acquire_writer=True, ttl=3600)).writer_epoch
    assert not (await client.commit(session_id, [b"a"], writer_epoch=epoch, sequence=1)).duplicate
    assert (await client.commit(session_id, [b"a"], writer_epoch=epoch, sequence=1)).duplicate
    with pytest.raises(qcommit.SequenceGapError) as gap:
        await client.commit(session_id, [b"c"], writer_epoch=epoch, sequence=3)
    assert gap.value.expected_sequence == 2
    with pytest.raises(qcommit.WriterFencedError):
        await client.delete(session_id, writer_epoch=epoch + 1)
    await client.commit(session_id, [b"b"], close=True)
    stat = await client.stat(session_id)
    assert (stat.writer_epoch, stat.sequence, stat.ttl, stat.closed) == (epoch, 1, 3600, True)
    assert ((page := await client.read(session_id)).messages, page.closed) == ([b"a", b"b"], True)
    assert await client.delete(session_id, writer_epoch=epoch)


async def test_sequences_and_other_writes_keep_their_call_order(client, session_id):
    epoch = (await client.commit(session_id, acquire_writer=True)).writer_epoch
    messages, sequences = [b"%d" % index for index in range(60)], iter(range(1, 61))
    options = [{} if index % 5 == 0 else {"writer_epoch": epoch, "sequence": next(sequences)} for index in range(60)]
    await asyncio.gather(*(client.commit(session_id, [m], **o) for m, o in zip(messages, options, strict=True)))
    assert await read_messages(client, session_id) == messages


async def test_writer_batches_small_and_large_appends_in_order(client, session_id):
    messages = [b"%d" % index * (100_000 if index % 1000 == 500 else 1) for index in range(3000)]
    async with await client.acquire_writer(session_id, [b"first"], max_buffered_bytes=50_000) as writer:
        for message in messages:
            await writer.append(message)
    assert await read_messages(client, session_id) == [b"first", *messages]
    assert writer.acquisition.next_index == 1
    assert (await client.stat(session_id)).sequence < 300
    with pytest.raises(qcommit.InvalidArgumentError, match="is closed"):
        await writer.append(b"late")


async def test_writer_replaces_its_deltas_and_closes(client, session_id):
    writer = await client.acquire_writer(session_id)
    await writer.append(b"Hel", b"lo")
    with pytest.raises(TypeError, match=r"messages\[0\]"):
        await writer.append("text")
    with pytest.raises(qcommit.InvalidArgumentError, match="10 years"):
        await writer.commit(ttl=3653 * 86400 + 1)
    assert (await writer.commit([b"Hello"], truncate_from=0)).next_index == 1
    await writer.close_session(b"end")
    assert ((page := await client.read(session_id)).messages, page.closed) == ([b"Hello", b"end"], True)


@pytest.mark.parametrize("change", ["acquire", "delete", "close"])
async def test_failure_of_a_writer_is_final(client, session_id, change):
    writer = await client.acquire_writer(session_id, [b"a"])
    if change == "delete":
        await client.delete(session_id)
        await client.commit(session_id, [b"a"])
    else:
        await client.commit(session_id, acquire_writer=change == "acquire", close=change == "close")
    for _ in range(10):
        await writer.append(b"stale")
    for operation in (writer.flush, writer.commit, lambda: writer.append(b"stale"), writer.close):
        with pytest.raises(qcommit.SessionClosedError if change == "close" else qcommit.WriterFencedError):
            await operation()
    assert await read_messages(client, session_id) == [b"a"]


def test_threads_share_a_blocking_writer(endpoints, session_id):
    def append_messages(thread_index):
        for index in range(100):
            writer.append(b"%d %d" % (thread_index, index))

    with qcommit.Client(endpoints) as client:
        with client.acquire_writer(session_id) as writer, concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(append_messages, range(4)))
        messages = client.read(session_id).messages
    assert sorted(messages, key=lambda message: message[0]) == [b"%d %d" % (t, i) for t in range(4) for i in range(100)]


async def test_writer_and_watch_continue_through_kills(tmp_path, session_id):
    async def stream_messages(index):
        messages = [b"%d" % number for number in range(300)]
        watch = asyncio.create_task(collect_messages(f"{session_id}/{index}"))
        writer = await client.acquire_writer(f"{session_id}/{index}")
        for number, message in enumerate(messages):
            if (index, number) == (0, 100):
                os.kill(nodes[0]["pid"], signal.SIGKILL)
            await writer.append(message)
            await asyncio.sleep(0.002)
        await writer.close_session()
        assert await watch == messages

    async def collect_messages(watched_id):
        return [message async for page in client.watch(watched_id) for message in page.messages]

    with run_cluster(tmp_path) as nodes:
        async with qcommit.AsyncClient([node["grpc_address"] for node in nodes]) as client:
            await asyncio.gather(*map(stream_messages, range(12)))


class WriterNode(MockNode):
    def answer_query(self, request):
        return {"commit": pb.CommitResponse(version=1, writer_epoch=9)}

    def is_commit(self, request):
        return request.commit_v3.sequence > 0

    async def answer_sequence(self, sequence, code=None):
        writer, request = await asyncio.wait_for(self.requests.get(), 30)
        assert (request.commit_v3.sequence, request.commit_v3.commit_id) == (sequence, "")
        result = {"error": pb.Error(code=f"ERROR_CODE_{code}")} if code else {"commit": pb.CommitResponse(version=2)}
        writer.write(encode_frame(responses=[pb.Response(id=request.id, **result)]))
        return list(request.commit_v3.messages)


async def test_writer_resends_unchanged_batches_after_a_gap():
    async with WriterNode() as node, qcommit.AsyncClient(node.address) as client:
        writer = await client.acquire_writer("a", max_in_flight_count=2)
        for message in (b"1", b"2", b"3", b"4"):
            await writer.append(message)
        await node.answer_sequence(1, "BUFFER_FULL")
        await node.answer_sequence(2, "SEQUENCE_GAP")
        assert [await node.answer_sequence(sequence) for sequence in (1, 2, 3)] == [[b"1"], [b"2"], [b"3", b"4"]]
        await writer.flush()


@pytest.mark.parametrize(
    ("code", "expected"),
    [("WRITER_FENCED", qcommit.OutcomeUnknownError), ("SESSION_CLOSED", qcommit.SessionClosedError)],
)
async def test_only_a_closed_session_resolves_an_unknown_outcome(code, expected):
    async with WriterNode() as node, qcommit.AsyncClient(node.address) as client:
        writer = await client.acquire_writer("a")
        await writer.append(b"1")
        await node.answer_sequence(1, "OUTCOME_UNKNOWN")
        await node.answer_sequence(1, code)
        with pytest.raises(expected) as failure:
            await writer.flush()
        assert getattr(failure.value, "is_fenced", False) == (code == "WRITER_FENCED")
