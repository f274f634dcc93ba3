"""The framed protocol against mock nodes."""

import asyncio

import pytest
import xxhash
from mock_node import MAGIC, MockNode, encode_frame

import qcommit
from qcommit.v1 import sessions_pb2 as pb


@pytest.mark.parametrize(
    ("response", "expected_text"),
    [
        (b"", "another TLS setting"),
        (b"\x00\x00\x06\x04\x00\x00\x00\x00\x00", "another TLS setting"),
        (MAGIC + b"\xff\xff\xff\xff", "a frame has 4294967295 bytes"),
        (MAGIC + b"\x01\x00\x00\x00\xff", "ResponseBatch"),
        (MAGIC + encode_frame(), "qcommit init"),
    ],
)
async def test_failed_handshake(response, expected_text):
    class InvalidNode(MockNode):
        async def send_data(self, writer, data):
            writer.write(response)
            writer.close()

    async with InvalidNode() as node, qcommit.AsyncClient(node.address) as client:
        commit = asyncio.create_task(client.commit("session"))
        # The second connection proves that the client has handled the failure of the first.
        while len(node.connections) < 2 and not commit.done():  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        with pytest.raises(qcommit.UnavailableError, match=expected_text):
            await client.commit("session", timeout=0.01)
        commit.cancel()
        assert node.requests.empty()


async def test_frames_arrive_byte_by_byte():
    class FragmentingNode(MockNode):
        async def send_data(self, writer, data):
            for byte in data:
                writer.write(bytes([byte]))
                await asyncio.sleep(0.001)

    async with FragmentingNode() as node, qcommit.AsyncClient(node.address) as client:
        assert (await client.stat("session")).version == 7


async def test_one_connection_carries_commits_and_tail_reads():
    async with MockNode() as node, qcommit.AsyncClient(node.address) as client:
        await asyncio.gather(client.commit("session"), node.answer_commit(), client.stat("session"))
        with pytest.raises(qcommit.DataLossError):
            await client.read("session", last_count=10)
        # The first connection has only fetched the partition map.
        assert [writer.is_closing() for writer in node.connections] == [True, False]
        assert all(timer.cancelled() for timer in asyncio.get_running_loop()._scheduled)


async def test_host_name():
    async with MockNode() as node, qcommit.AsyncClient(node.address.replace("127.0.0.1", "localhost")) as client:
        assert (await client.stat("session")).version == 7


@pytest.mark.parametrize("last_frame", [b"", encode_frame(error=pb.Error(code=pb.ERROR_CODE_UNAUTHENTICATED))])
async def test_ended_connection_leaves_outcome_unknown(last_frame):
    async with MockNode() as node, qcommit.AsyncClient(node.address) as client:
        task = asyncio.create_task(client.commit("session", [b"a"]))
        writer, request = await node.requests.get()
        writer.write(last_frame)
        writer.close()
        assert await node.answer_commit("PERMISSION_DENIED") == request.commit
        with pytest.raises(qcommit.OutcomeUnknownError):
            await task


class SplitNode(MockNode):
    """Has 8 partitions, although its partition map shows one."""

    def __init__(self, session_ids):
        super().__init__()
        self.session_ids = session_ids
        self.flushed_partitions = []

    def answer_query(self, request):
        partition = max(request.list_partition.first_hash, request.flush_partition.first_hash) >> 61
        last_hash = ((partition + 1) << 61) - 1
        if request.HasField("flush_partition"):
            self.flushed_partitions.append(partition)
            return {"flush_partition": {"last_hash": last_hash}}
        after_id, limit = request.list_partition.after_session_id, request.list_partition.limit
        sessions = [
            {"session_id": id_} for id_ in self.session_ids if id_ > after_id and get_partition(id_) == partition
        ]
        return {
            "list_partition": {"sessions": sessions[:limit], "has_more": len(sessions) > limit, "last_hash": last_hash}
        }


def get_partition(session_id):
    return xxhash.xxh64_intdigest(session_id.encode()) >> 61


@pytest.mark.parametrize("limit", [1, 50, 1000])
async def test_list_and_flush_with_stale_map_and_skewed_partitions(limit):
    session_ids = [f"{index:03}" for index in range(800) if index % 20 == 0 or get_partition(f"{index:03}") == 3]
    async with SplitNode(session_ids) as node, qcommit.AsyncClient(node.address) as client:
        pages = [await client.list(limit=limit)]
        while pages[-1].cursor is not None:
            assert len(pages[-1].sessions) == limit
            pages.append(await client.list(limit=limit, cursor=pages[-1].cursor))
        assert [session.session_id for page in pages for session in page.sessions] == session_ids
        await client.flush()
        assert sorted(node.flushed_partitions) == list(range(8))
