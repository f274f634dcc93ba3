"""One client's writes to one session take effect in call order."""

import asyncio
import os

import pytest
from conftest import run_cluster

import qcommit


@pytest.fixture(scope="module")
def endpoints(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("order"), "--buffer-limit", "16MiB") as nodes:
        yield [node["grpc_address"] for node in nodes]


def create_commits(client, session_id):
    """Exceed the buffer several times. A full buffer can refuse a large commit and admit the next one."""
    sizes = [2 << 20, 70_000] * 24
    return [
        client.commit(session_id, [bytes([index]) + os.urandom(size)], timeout=120) for index, size in enumerate(sizes)
    ]


async def test_commits_keep_order_with_full_buffer(client, session_id):
    results = await asyncio.gather(*create_commits(client, session_id))
    assert [result.first_index for result in results] == list(range(len(results)))


async def test_retry_does_not_undo_later_delete(client, session_id):
    # Commits below 64 KiB use the same stream as the delete.
    commits = [client.commit(session_id, [os.urandom(60_000)], timeout=120) for _ in range(700)]
    *_, is_deleted = await asyncio.gather(*commits, client.delete(session_id, timeout=120))
    assert is_deleted
    with pytest.raises(qcommit.NotFoundError):
        await client.stat(session_id)


async def test_writes_proceed_after_failures(client, session_id):
    commits = [
        client.commit(session_id, [b"a"], commit_id=str(index), expected_version=2**40 if index % 25 == 0 else None)
        for index in range(100)
    ]
    results = await asyncio.gather(*commits, return_exceptions=True)
    assert [type(result) for result in results[::25]] == [qcommit.VersionConflictError] * 4
    assert [result.first_index for index, result in enumerate(results) if index % 25] == list(range(96))
