"""Signal handlers, finalizers and suspensions that interrupt the SDK."""

import asyncio
import contextlib
import errno
import itertools
import sys
import time
from types import SimpleNamespace

import pytest
from test_processes import run_script
from test_writer import WriterNode

import qcommit
from qcommit._call import Call
from qcommit.v1 import sessions_pb2 as pb


def test_handler_may_call_whenever_list_holds_a_lock(endpoints, session_id):
    body = """
import faulthandler, sys
faulthandler.dump_traceback_later(60, exit=True)
client = Client(**options)
client.commit(session_id)

def interrupt_call(frame, event, function):
    if event == "c_call" and function.__name__ == "acquire":
        client.commit(session_id, [b"a"])

sys.setprofile(interrupt_call)
client.list(session_id)
sys.setprofile(None)
assert client.stat(session_id).next_index > 0
"""
    run_script({"endpoints": endpoints}, session_id, body)


def test_call_on_the_io_thread_fails_and_blocks_no_other(endpoints, session_id):
    body = """
import queue
from qcommit._process import get_process
client, errors = Client(**options), queue.Queue()

def run_finalizer(method):
    try:
        method(session_id)
    except UnavailableError as error:
        errors.put(str(error))

for method in (client.commit, client.list):
    get_process().get_loop_thread().post_callback(run_finalizer, method)
    assert "finalizer" in errors.get(timeout=30)
client.commit(session_id)
"""
    run_script({"endpoints": endpoints}, session_id, body)


@pytest.mark.parametrize("function_name", ["recv", "send", "bisect_right"])
def test_client_works_after_keyboard_interrupt(endpoints, session_id, function_name):
    def raise_interrupt(frame, event, function):
        if event == "c_return" and function.__name__ == function_name:
            raise KeyboardInterrupt

    loop, client, message = asyncio.new_event_loop(), qcommit.AsyncClient(endpoints), bytes(1 << 20)
    loop.run_until_complete(client.commit(session_id, [message]))
    loop.run_until_complete(client.read(session_id))
    interrupted = loop.create_task(client.read(session_id))
    sys.setprofile(raise_interrupt)
    with pytest.raises(KeyboardInterrupt):
        loop.run_until_complete(interrupted)
    assert loop.run_until_complete(client.read(session_id, from_index=1)).next_index == 1
    assert loop.run_until_complete(client.read(session_id)).messages == [message]
    assert isinstance(interrupted.exception(), (KeyboardInterrupt, qcommit.UnavailableError))
    loop.run_until_complete(client.close())
    loop.close()


def test_writer_on_the_io_thread_fails_and_blocks_no_other(endpoints, session_id):
    body = """
import queue
from qcommit._process import get_process
client, errors = Client(**options), queue.Queue()
writer = client.acquire_writer(session_id)

def run_finalizer(method):
    try:
        method()
    except QCommitError as error:
        errors.put(type(error))

for method in (writer.commit, writer.close):
    get_process().get_loop_thread().post_callback(run_finalizer, method)
    assert errors.get(timeout=30) is UnavailableError
writer.close_session()
"""
    run_script({"endpoints": endpoints}, session_id, body)


def test_process_exits_with_a_suspended_generator(endpoints, session_id):
    body = """
def stream_reply():
    with Client(**options) as client, client.acquire_writer(session_id) as writer:
        writer.append(b"a")
        yield

chunks = stream_reply()
next(chunks)
"""
    run_script({"endpoints": endpoints}, session_id, body)


async def test_flush_on_a_closed_loop_does_not_claim_that_appends_had_no_effect():
    async def start_appending():
        writer = await qcommit.AsyncClient(node.address).acquire_writer("a")
        await writer.append(b"a")
        return writer

    async with WriterNode() as node:
        writer = await asyncio.to_thread(asyncio.run, start_appending())
        with pytest.raises(qcommit.OutcomeUnknownError):
            await writer.flush()
        writer._buffer.dispatcher.close()


@contextlib.contextmanager
def raise_at_event(file_name, event_index, exception):
    """Raise where a signal handler can: at the start of a function in `file_name`, or after its call of C code."""
    event_count = 0

    def count_event(frame, event, argument):
        nonlocal event_count
        if event in ("call", "c_return") and frame.f_code.co_filename.endswith(file_name):
            event_count += 1
            if event_count == event_index + 1:
                raise exception

    sys.setprofile(count_event)
    try:
        yield lambda: event_count > event_index
    finally:
        sys.setprofile(None)


def test_interrupted_writer_stores_every_accepted_append_or_fails(endpoints, session_id):
    async def append_messages(writer, accepted):
        for message in (b"0", b"1", b"2", b"3"):
            await writer.append(message)
            accepted.append(message)
        await writer.flush()

    with asyncio.Runner() as runner:
        loop, client = runner.get_loop(), qcommit.AsyncClient(endpoints)
        for index in itertools.count():
            limits, accepted = {"max_in_flight_count": 1, "max_buffered_bytes": 3 * 65}, []
            writer = loop.run_until_complete(client.acquire_writer(f"{session_id}/{index}", **limits))
            task = loop.create_task(append_messages(writer, accepted))
            with (
                raise_at_event("_writer_buffer.py", index, KeyboardInterrupt) as has_raised,
                contextlib.suppress(KeyboardInterrupt),
            ):
                loop.run_until_complete(asyncio.wait([task]))
            if not has_raised():
                break
            assert loop.run_until_complete(asyncio.wait([task], timeout=30))[0]
            assert isinstance(task.exception(), KeyboardInterrupt | qcommit.OutcomeUnknownError | None)
            with contextlib.suppress(qcommit.OutcomeUnknownError):
                loop.run_until_complete(asyncio.wait_for(writer.close_session(b"end"), 30))
                stored = loop.run_until_complete(client.read(f"{session_id}/{index}")).messages
                assert stored in ([*accepted, b"end"], [*accepted, b"%d" % len(accepted), b"end"])
        loop.run_until_complete(client.close())
    assert index > 50


@pytest.mark.parametrize("exception", [TimeoutError("job"), TimeoutError(errno.ETIMEDOUT, "job")])
def test_os_error_of_a_handler_leaves_the_outcome_of_a_commit_unknown(endpoints, session_id, exception):
    def raise_in_dispatcher(frame, event, argument):
        if event == "call" and frame.f_code.co_name == "_apply_response":
            raise exception

    with asyncio.Runner() as runner:
        loop, client, reported = runner.get_loop(), qcommit.AsyncClient(endpoints, timeout=10), []
        loop.set_exception_handler(lambda _, context: reported.append(context["exception"]))
        loop.run_until_complete(client.commit(session_id))
        sys.setprofile(raise_in_dispatcher)
        with pytest.raises(qcommit.OutcomeUnknownError):
            loop.run_until_complete(client.commit(session_id, [b"a"]))
        assert reported == [exception]
        loop.run_until_complete(client.close())


def test_call_age_includes_a_suspension(monkeypatch):
    call, request = Call(None, "s", 30, is_write=True, commit_id="own", messages=[]), pb.Request()
    call.stream = SimpleNamespace(start_time=0)
    for wall_time in (1000, 4600):
        monkeypatch.setattr(time, "time", lambda wall_time=wall_time: wall_time)
        call.fill_request(request, 1)
        call.is_outcome_unknown = True
    assert request.age.call_ms == 3_600_000
