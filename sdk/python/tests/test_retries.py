"""Retry rules against a mock node, for sequences of responses that a real cluster produces rarely."""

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


@pytest.mark.parametrize(
    ("first_code", "expected_version", "second_code", "current_version", "exception_type"),
    [
        ("NOT_LEADER", None, "PERMISSION_DENIED", 0, qcommit.PermissionDeniedError),
        ("BUFFER_FULL", 0, "VERSION_CONFLICT", 3, qcommit.VersionConflictError),
        ("OUTCOME_UNKNOWN", None, "PERMISSION_DENIED", 0, qcommit.OutcomeUnknownError),
        ("OUTCOME_UNKNOWN", None, "INVALID_ARGUMENT", 0, qcommit.OutcomeUnknownError),
        ("OUTCOME_UNKNOWN", None, "COMMIT_ID_REUSED", 0, qcommit.CommitIDReusedError),
        ("OUTCOME_UNKNOWN", 5, "VERSION_CONFLICT", 6, qcommit.VersionConflictError),
        ("OUTCOME_UNKNOWN", 5, "VERSION_CONFLICT", 0, qcommit.VersionConflictError),
        ("OUTCOME_UNKNOWN", 5, "VERSION_CONFLICT", 4, qcommit.OutcomeUnknownError),
        ("OUTCOME_UNKNOWN", 0, "VERSION_CONFLICT", 3, qcommit.OutcomeUnknownError),
    ],
)
async def test_error_after_retry(
    client, node, first_code, expected_version, second_code, current_version, exception_type
):
    task = asyncio.create_task(client.commit("session", expected_version=expected_version))
    first_attempt = await node.answer_commit(first_code)
    assert await node.answer_commit(second_code, current_version=current_version) == first_attempt
    with pytest.raises(exception_type):
        await task


async def test_expired_commit_id_is_not_retried(client, node):
    task = asyncio.create_task(client.commit("session"))
    commit = await node.answer_commit("OUTCOME_UNKNOWN", is_expired=True)
    with pytest.raises(qcommit.OutcomeUnknownError) as unknown:
        await task
    assert (unknown.value.commit_id, unknown.value.is_expired) == (commit.commit_id, True)


async def test_buffer_full_beyond_deadline(client, node):
    task = asyncio.create_task(client.commit("session"))
    await node.answer_commit("BUFFER_FULL", retry_after_ms=60_000)
    with pytest.raises(qcommit.BufferFullError) as rejection:
        await task
    assert rejection.value.retry_after == 60


@pytest.mark.parametrize("retry_version", [1, 3])
async def test_success_waits_for_unknown_outcome(client, node, retry_version):
    versions = []

    async def commit_message():
        versions.append((await client.commit("session")).version)

    tasks = asyncio.gather(commit_message(), commit_message(), commit_message())
    await node.answer_commit(version=0)
    await node.answer_commit("OUTCOME_UNKNOWN")
    await node.answer_commit(version=2)
    await node.answer_commit(version=retry_version)
    await tasks
    assert versions == [0, retry_version, 2]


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


async def test_attempt_names_preceding_writes_up_to_a_generated_id(client, node):
    tasks = asyncio.gather(*(client.commit("session", commit_id=commit_id) for commit_id in (None, None, "own", None)))
    commit_ids = [(await node.answer_commit()).commit_id for _ in range(4)]
    await tasks
    assert node.preceding_commit_ids == [[], commit_ids[:1], commit_ids[1:2], ["own", commit_ids[1]]]


async def test_data_loss(client):
    with pytest.raises(qcommit.DataLossError):
        await client.read("session")
