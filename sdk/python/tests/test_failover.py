import asyncio
import itertools
import os
import re
import signal
import time
import urllib.request
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
import xxhash
from conftest import run_cluster

import qcommit


@pytest.fixture
def nodes(tmp_path, request):
    with run_cluster(tmp_path, "--client-routing", getattr(request, "param", "auto")) as nodes:
        yield nodes


async def find_leader(client, nodes, session_id):
    await client.commit(session_id)
    [dispatcher] = client._executor.dispatchers._dispatchers.values()
    address = dispatcher.router.find_partition(xxhash.xxh64_intdigest(session_id.encode())).leader
    return next(node for node in nodes if node["grpc_address"] == address)


def is_node_stopped(node):
    return "State:\tT" in Path(f"/proc/{node['pid']}/status").read_text()


@contextmanager
def pause_nodes(*nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        # A process handles requests until one of its threads is scheduled and receives the signal.
        while not all(map(is_node_stopped, nodes)):
            time.sleep(0.001)
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)


@pytest.mark.parametrize("nodes", ["gateway"], indirect=True)
async def test_requests_pass_through_gateways(nodes):
    async with qcommit.AsyncClient([nodes[0]["grpc_address"]]) as client:
        session_ids = [f"session/{index:02}" for index in range(40)]
        for session_id in session_ids:
            await client.commit(session_id, [b"a"])
        assert [session.session_id for session in (await client.list()).sessions] == session_ids
    assert sum(map(get_forwarded_count, nodes)) >= len(session_ids)


def get_forwarded_count(node):
    with urllib.request.urlopen(f"http://{node['http_address']}/metrics") as response:
        return int(re.search(rb"\nqcommit_forwarded_requests_total (\d+)", response.read())[1])


@pytest.mark.parametrize("nodes", ["direct", "gateway"], indirect=True)
@pytest.mark.parametrize("fault", ["kill", "terminate", "pause"])
async def test_commits_apply_once_in_call_order(nodes, fault):
    completions = {f"session/{index}": [] for index in range(16)}
    calls = {session_id: [] for session_id in completions}
    is_running = True

    async def run_worker(session_id, worker_index):
        for sequence in itertools.count():
            message = f"{worker_index}/{sequence}".encode() + bytes(100_000 if sequence % 64 == 63 else 0)
            calls[session_id].append(message)
            result = await client.commit(session_id, [message])
            completions[session_id].append((result.first_index, message))
            if not is_running:
                return

    async def wait_for_progress():
        counts = {session_id: len(results) for session_id, results in completions.items()}
        while any(len(completions[session_id]) < count + 20 for session_id, count in counts.items()):  # noqa: ASYNC110
            await asyncio.sleep(0.01)

    async with qcommit.AsyncClient([node["grpc_address"] for node in nodes]) as client:
        leader = await find_leader(client, nodes, "session/0")
        with ExitStack() as stack:
            async with asyncio.TaskGroup() as group:
                for session_id, worker_index in itertools.product(completions, range(4)):
                    group.create_task(run_worker(session_id, worker_index))
                await wait_for_progress()
                if fault == "pause":
                    stack.enter_context(pause_nodes(leader))
                else:
                    os.kill(leader["pid"], signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                await wait_for_progress()
                is_running = False
            for session_id, results in completions.items():
                messages = [message async for page in client.read_pages(session_id) for message in page.messages]
                assert list(enumerate(messages)) == results
                assert messages == calls[session_id]
            assert len((await client.list("session/")).sessions) == len(completions)


async def test_long_poll_leaves_silent_leader(nodes, session_id):
    endpoints = [node["grpc_address"] for node in nodes]
    async with qcommit.AsyncClient(endpoints) as reader:
        leader = await find_leader(reader, nodes, session_id)
        version = (await reader.stat(session_id)).version
        poll = asyncio.create_task(reader.read(session_id, after_version=version, wait=60))
        await asyncio.sleep(0.1)
        with pause_nodes(leader):
            async with qcommit.AsyncClient(endpoints) as writer:
                await writer.commit(session_id, [b"a"])
            assert (await poll).messages == [b"a"]


async def test_outcome_without_quorum(nodes, session_id):
    endpoints = [node["grpc_address"] for node in nodes]
    async with qcommit.AsyncClient(endpoints) as client, qcommit.AsyncClient(endpoints) as new_client:
        await client.commit(session_id)
        with pause_nodes(*nodes):
            with pytest.raises(qcommit.OutcomeUnknownError) as unknown:
                await client.commit(session_id, [b"sent"], timeout=1)
            with pytest.raises(qcommit.UnavailableError):
                await new_client.commit(session_id, [b"never sent"], timeout=0.2)
            with pytest.raises(qcommit.UnavailableError):
                await client.stat(session_id, timeout=0.2)
            with pytest.raises(qcommit.UnavailableError):
                await client.list(timeout=0.2)
        await client.commit(session_id, [b"sent"], commit_id=unknown.value.commit_id)
        assert (await new_client.read(session_id)).messages == [b"sent"]
