import pytest

import qcommit


async def test_policy_keeps_other_parts_and_refuses_writes(client, session_id):
    prefix = f"{session_id}/"
    await client.commit(f"{prefix}1", [b"abc"])
    await client.set_policy(session_id, retention=86400.5)
    await client.set_policy(prefix, hold=True)
    policy = await client.set_policy(prefix, read_only=True, max_bytes=1 << 40)
    inherited = qcommit.Policy(session_id, 86400.5, False, False, 0, 0, [])
    assert policy == qcommit.Policy(prefix, 0, True, True, 1 << 40, 0, [inherited]) == await client.get_policy(prefix)
    with pytest.raises(qcommit.PermissionDeniedError, match="read-only"):
        await client.commit(f"{prefix}1", [b"a"])
    with pytest.raises(qcommit.PermissionDeniedError, match="hold"):
        await client.delete_prefix(prefix)
    assert await client.get_usage(prefix) == qcommit.Usage(1, 3, len(f"{prefix}1") + 1)
    await client.set_policy(prefix, hold=False)
    assert await client.delete(f"{prefix}1")


async def test_rate_quota_fails_a_commit_and_delays_a_writer(client, session_id):
    writer = await client.acquire_writer(session_id)
    await client.set_policy(session_id, max_commits_per_s=4)

    async def exceed_quota():
        while True:
            await client.commit(session_id, [])

    with pytest.raises(qcommit.QuotaExceededError) as error:
        await exceed_quota()
    assert error.value.retry_after > 0
    for _ in range(3):
        await writer.commit([b"a"])
    assert (await client.stat(session_id)).next_index == 3


async def test_set_policy_reports_whether_it_was_sent(client, session_id, monkeypatch):
    execute_call = client._executor.execute_call
    for operation, expected in [("get_policy", qcommit.UnavailableError), ("set_policy", qcommit.OutcomeUnknownError)]:

        def fail_operation(call, operation=operation):
            if call.request.HasField(operation):
                raise qcommit.UnavailableError("no response")
            return execute_call(call)

        monkeypatch.setattr(client._executor, "execute_call", fail_operation)
        with pytest.raises(expected, match="no response"):
            await client.set_policy(session_id, hold=True)


def test_blocking_client_validates_policies(endpoints, session_id):
    with qcommit.Client(endpoints) as client:
        with pytest.raises(qcommit.InvalidArgumentError, match="retention_ms"):
            client.set_policy(session_id, retention=0.5)
        with pytest.raises(TypeError, match="hold"):
            client.set_policy(session_id, hold=1)
        assert not client.get_policy(session_id).hold
        assert client.get_usage(session_id).session_count == 0
