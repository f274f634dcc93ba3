"""What only this SDK adds to the retry rules, which test/sdkconformance checks."""

import asyncio

import pytest
from mock_node import MockNode

import qcommit


@pytest.fixture
async def node():
    async with MockNode() as node:
        yield node


@pytest.fixture
async def client(node):
    async with qcommit.AsyncClient(node.address) as client:
        await client.stat("session")
        yield client


async def test_unknown_outcome_has_commit_id(client, node):
    task = asyncio.create_task(client.commit("session"))
    commit = await node.answer_commit("OUTCOME_UNKNOWN", is_expired=True)
    with pytest.raises(qcommit.OutcomeUnknownError) as unknown:
        await task
    assert (unknown.value.commit_id, unknown.value.is_expired) == (commit.commit_id, True)


async def test_buffer_full_has_retry_after(client, node):
    task = asyncio.create_task(client.commit("session"))
    await node.answer_commit("BUFFER_FULL", retry_after_ms=60_000)
    with pytest.raises(qcommit.BufferFullError) as rejection:
        await task
    assert rejection.value.retry_after == 60


async def test_cancellation_unblocks_session(client, node):
    first, second = (asyncio.create_task(client.commit("session", [message])) for message in (b"a", bytes(1 << 20)))
    await node.requests.get()
    first.cancel()
    await node.answer_commit(version=2)
    assert (await second).version == 2


async def test_close_reports_each_outcome(client, node):
    sent = asyncio.create_task(client.commit("session"))
    await node.requests.get()
    # A large commit needs another stream, so it waits for the first commit.
    unsent = asyncio.create_task(client.commit("session", [bytes(1 << 20)]))
    await asyncio.sleep(0)
    await client.close()
    results = await asyncio.gather(sent, unsent, return_exceptions=True)
    assert [type(result) for result in results] == [qcommit.OutcomeUnknownError, qcommit.UnavailableError]
