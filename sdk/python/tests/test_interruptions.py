"""Signal handlers, finalizers and suspensions that interrupt the SDK."""

import asyncio
import sys
import time
from types import SimpleNamespace

import pytest
from test_processes import run_script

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


def test_call_age_includes_a_suspension(monkeypatch):
    call, request = Call(None, "s", 30, is_write=True, commit_id="own", messages=[]), pb.Request()
    call.stream = SimpleNamespace(start_time=0)
    for wall_time in (1000, 4600):
        monkeypatch.setattr(time, "time", lambda wall_time=wall_time: wall_time)
        call.fill_request(request, 1)
        call.is_outcome_unknown = True
    assert request.age.call_ms == 3_600_000
