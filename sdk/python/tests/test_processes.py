"""Forks, threads, event loops and short-lived processes, on a plain cluster and on one with TLS and tokens."""

import asyncio
import ctypes
import gc
import itertools
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import uvloop
from conftest import run_cluster
from mock_node import MockNode, encode_frame

import qcommit
from qcommit._process import get_process

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")

PROCESS_COUNT = int(os.environ.get("QCOMMIT_TEST_PROCESS_COUNT", "40"))
FORK_CONTEXT = multiprocessing.get_context("fork")


@pytest.fixture(scope="module", params=["plain", "secure"])
def options(request, tmp_path_factory):
    directory, is_secure = tmp_path_factory.mktemp(request.param), request.param == "secure"
    with run_cluster(directory, dev_flags=["--secure"] * is_secure) as nodes:
        options = {"endpoints": [node["grpc_address"] for node in nodes]}
        if is_secure:
            credentials = directory / "cluster" / "credentials"
            options["token"] = (credentials / "admin.token").read_text()
            options["tls"] = qcommit.TLSConfig(str(credentials / "ca.crt"))
        yield options


def read_messages(options, session_id):
    with qcommit.Client(**options) as client:
        return [message for page in client.read_pages(session_id) for message in page.messages]


def run_script(options, session_id, body):
    header = f"from qcommit import *\noptions, session_id = {options!r}, {session_id!r}\n"
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", header + body]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, "")


def test_forks_with_requests_in_flight(options, session_id):
    is_finished = threading.Event()

    def commit_continuously(thread_index):
        for index in itertools.count():
            assert client.commit(f"{session_id}/{thread_index}", [b"a"]).first_index == index
            if is_finished.is_set():
                return index + 1

    def run_child(index):
        client.commit(session_id, [b"%d" % index])
        if index % 2:
            client.close()

    with qcommit.Client(**options) as client, ThreadPoolExecutor(8) as executor:
        for thread_index in range(8):
            client.commit(f"{session_id}/{thread_index}")
        parent_sockets = set(get_process().sockets)
        commit_counts = executor.map(commit_continuously, range(8))
        try:
            for first_index in range(0, PROCESS_COUNT, 20):
                indexes = range(PROCESS_COUNT)[first_index : first_index + 20]
                children = [FORK_CONTEXT.Process(target=run_child, args=(index,)) for index in indexes]
                for child in children:
                    child.start()
                for child in children:
                    child.join(60)
                    child.kill()
                assert {child.exitcode for child in children} == {0}
        finally:
            is_finished.set()
        assert list(commit_counts) == [client.stat(f"{session_id}/{index}").next_index for index in range(8)]
        assert parent_sockets <= set(get_process().sockets)
    assert sorted(map(int, read_messages(options, session_id))) == list(range(PROCESS_COUNT))


@pytest.mark.parametrize("fork_function", ["os.fork", "ctypes.PyDLL(None).fork"])
def test_fork_between_runs_of_a_loop(options, session_id, fork_function):
    script = f"""
import asyncio, ctypes, os
client, loop = AsyncClient(**options), asyncio.new_event_loop()
version = loop.run_until_complete(client.commit(session_id, [b"before"])).version
poll = loop.create_task(client.read(session_id, from_index=1, after_version=version, wait=60))
loop.run_until_complete(client.read(session_id))
blocking_client = Client(**options)
blocking_client.stat(session_id)
if {fork_function}() == 0:
    asyncio.run(client.commit(session_id, [b"child"]))
    asyncio.run(client.close())
    blocking_client.stat(session_id)
    os._exit(0)
assert os.wait()[1] == 0
assert loop.run_until_complete(poll).messages == [b"child"]
loop.run_until_complete(client.commit(session_id, [b"after"]))
"""
    run_script(options, session_id, script)
    assert read_messages(options, session_id) == [b"before", b"child", b"after"]


def test_first_calls_import_no_module(options, session_id):
    """A child that is forked during an import deadlocks on the lock of that module."""
    script = """
import asyncio, sys
options["endpoints"] = [address.replace("127.0.0.1", "localhost") for address in options["endpoints"]]
loop = asyncio.new_event_loop()
initial_modules = set(sys.modules)
with Client(**options) as client:
    client.commit(session_id, [bytes(1 << 20)])
    client.read(session_id), client.stat(session_id), client.list(session_id), client.delete(session_id)
async_client = AsyncClient(**options)
loop.run_until_complete(async_client.commit(session_id))
loop.run_until_complete(async_client.close())
assert set(sys.modules) == initial_modules, set(sys.modules) - initial_modules
"""
    run_script(options, session_id, script)


@pytest.mark.parametrize("function", ["socket.getaddrinfo", "ssl.create_default_context"])
def test_fork_waits_for_a_library_call_that_holds_a_global_lock(options, session_id, function):
    script = f"""
import os, socket, ssl, threading, time
options["endpoints"] = [address.replace("127.0.0.1", "localhost") for address in options["endpoints"]]
library_lock, is_locked, original_function = threading.Lock(), threading.Event(), {function}
def call_with_lock(*args, **kwargs):
    if kwargs.get("flags") != socket.AI_NUMERICHOST:
        with library_lock:
            is_locked.set()
            time.sleep(0.1)
    return original_function(*args, **kwargs)
{function} = call_with_lock
def use_clients():
    Client(options["endpoints"], tls=TLSConfig())
    Client(**options).commit(session_id)
thread = threading.Thread(target=use_clients)
thread.start()
is_locked.wait()
if os.fork() == 0:
    os._exit(library_lock.locked())
assert os.wait()[1] == 0
thread.join()
"""
    run_script(options, session_id, script)


def test_exit_handlers_of_child_and_parent_commit(options, session_id):
    script = """
import atexit, os, sys
client = Client(**options)
client.commit(session_id, [b"before"])
atexit.register(client.commit, session_id, [b"exit"])
if os.fork() == 0:
    sys.exit()
assert os.wait()[1] == 0
client.commit(session_id, [b"after"])
"""
    run_script(options, session_id, script)
    assert read_messages(options, session_id) == [b"before", b"exit", b"after", b"exit"]


async def test_child_does_not_keep_parent_connections_open():
    async with MockNode() as node, qcommit.AsyncClient(node.address) as client:
        await client.stat("session")
        child = FORK_CONTEXT.Process(target=signal.pause)
        child.start()
        try:
            await client.close()
            await node.wait_until_disconnected()
        finally:
            child.kill()
            child.join()


async def test_unreferenced_client_closes_its_connections():
    async with MockNode() as node:
        await qcommit.AsyncClient(node.address).stat("session")
        gc.collect()
        await node.wait_until_disconnected()


@pytest.mark.parametrize("run_coroutine", [asyncio.run, uvloop.run])
def test_short_lived_loops_on_several_threads(options, session_id, run_coroutine):
    other_sockets = set(get_process().sockets)
    client = qcommit.AsyncClient(**options)
    with ThreadPoolExecutor(8) as executor:
        results = executor.map(lambda _: run_coroutine(client.commit(session_id, [b"a"])), range(200))
        assert sorted(result.first_index for result in results) == list(range(200))
    assert run_coroutine(client.stat(session_id)).next_index == 200
    assert len(set(get_process().sockets) - other_sockets) <= len(options["endpoints"])
    assert len(run_coroutine(client.list(session_id)).sessions) == 1
    run_coroutine(client.close())
    assert set(get_process().sockets) <= other_sockets


async def test_interrupted_thread_does_not_block_other_threads():
    def commit_message(session_id):
        thread_ids[session_id] = threading.get_ident()
        return client.commit(session_id)

    thread_ids, tasks, requests = {}, [], []
    async with MockNode() as node:
        with qcommit.Client(node.address) as client:
            for session_id in ("interrupted", "other"):
                tasks.append(asyncio.create_task(asyncio.to_thread(commit_message, session_id)))
                writer, request = await node.requests.get()
                requests.append(request)
            thread_id = ctypes.c_ulong(thread_ids["interrupted"])
            ctypes.pythonapi.PyThreadState_SetAsyncExc(thread_id, ctypes.py_object(InterruptedError))
            writer.write(encode_frame(responses=[{"id": request.id, "commit": {}} for request in requests]))
            results = await asyncio.wait_for(asyncio.gather(*tasks, return_exceptions=True), 30)
    assert list(map(type, results)) == [InterruptedError, qcommit.CommitResult]


async def test_largest_commit(options, session_id):
    message = os.urandom(16 << 20)
    async with qcommit.AsyncClient(**options) as client:
        await client.commit(session_id, [message])
        assert (await client.read(session_id)).messages == [message]


def test_signal_handler_commits_and_interrupts(options, session_id):
    script = """
import signal
client = Client(**options)
def handle_alarm(*_):
    client.commit(session_id, [b"handler"])
    raise KeyboardInterrupt
client.commit(session_id)
signal.signal(signal.SIGALRM, handle_alarm)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    client.read(session_id + "/absent", after_version=0, wait=60)
except KeyboardInterrupt:
    client.commit(session_id, [b"after"])
"""
    run_script(options, session_id, script)
    assert read_messages(options, session_id) == [b"handler", b"after"]


def test_signal_handler_uses_client_at_any_point_of_a_call(options, session_id):
    script = """
import random, signal
client = Client(**options)
client.commit(session_id)
results = []
signal.signal(signal.SIGALRM, lambda *_: results.append(client.stat(session_id)))
for index in range(500):
    signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 5e-5))
    while len(results) <= index:
        client.stat(session_id)
"""
    run_script(options, session_id, script)
