import asyncio
import contextlib
import math
import os
import re
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import agents
import pytest
from agents.memory import Session, SessionSettings
from intercepting_client import InterceptingClient
from openai.types.responses import ResponseFunctionToolCall, ResponseOutputMessage, ResponseOutputText

import qcommit
from qcommit._loop_thread import await_coroutine
from qcommit.openai_agents import QCommitSession

agents.set_tracing_disabled(True)
agents.set_trace_processors([])

LARGE_ITEM = {"role": "user", "content": "é" * (9 << 20)}


class FakeModel(agents.Model):
    """Returns the given outputs in order, and records its inputs."""

    def __init__(self, outputs):
        self.outputs = iter(outputs)
        self.inputs = []

    async def get_response(self, system_instructions, input, *args, **kwargs):
        self.inputs.append(input)
        return agents.ModelResponse([next(self.outputs)], agents.Usage(), None)

    def stream_response(self, *args, **kwargs):
        raise NotImplementedError


def create_answer(text):
    content = [ResponseOutputText(type="output_text", text=text, annotations=[])]
    return ResponseOutputMessage(id=text, type="message", role="assistant", status="completed", content=content)


def create_items(count):
    return [{"role": "user", "content": str(index)} for index in range(count)]


@pytest.fixture
def session(client, session_id):
    return QCommitSession(session_id, client)


async def test_runner_resumes_history_with_another_client(session, endpoints):
    @agents.function_tool
    def get_weather() -> str:
        return "sunny"

    tool_call = ResponseFunctionToolCall(type="function_call", call_id="1", name="get_weather", arguments="{}")
    model = FakeModel([tool_call, create_answer("first"), create_answer("second")])
    agent = agents.Agent(name="test", model=model, tools=[get_weather])
    assert isinstance(session, Session)
    first = await agents.Runner.run(agent, "Weather?", session=session)
    async with qcommit.AsyncClient(endpoints) as other_client:
        second = await agents.Runner.run(agent, "Again?", session=QCommitSession(session.session_id, other_client))
    assert model.inputs[-1] == [*first.to_input_list(), {"role": "user", "content": "Again?"}]
    assert await session.get_items() == first.to_input_list() + second.to_input_list()[-2:]
    assert len(await session.get_items()) == 6


async def test_limit_pop_and_clear(session, client):
    assert (await session.get_items(), await session.pop_item()) == ([], None)
    items = [*create_items(3), {"role": "user", "content": "é\U0001f600\ud800\\"}]
    await session.add_items(items)
    assert [await session.get_items(limit) for limit in (0, 2, 9)] == [[], items[2:], items]
    assert await QCommitSession(session.session_id, client, SessionSettings(limit=1)).get_items() == items[3:]
    assert await session.pop_item() == items[3]
    assert await session.get_items() == items[:3]
    await session.clear_session()
    assert await session.get_items() == []


async def test_keeps_items_and_batches_that_exceed_a_commit_like_sqlite_session(session):
    operations = [
        lambda store: store.add_items([*create_items(2), LARGE_ITEM, *create_items(1)]),
        lambda store: store.add_items(create_items(1)),
        *[lambda store: store.pop_item()] * 3,
        lambda store: store.add_items(create_items(10_001)),
        lambda store: store.pop_item(),
    ]
    reference = agents.SQLiteSession("reference")
    for index, operation in enumerate(operations):
        actual, expected = [
            (await operation(store), await store.get_items(), await store.get_items(2))
            for store in (session, reference)
        ]
        is_equal = actual == expected
        assert is_equal, f"operation {index}"
    reference.close()


@pytest.mark.parametrize("action", ["append", "pop", "clear", "replace", "crash"])
async def test_applies_a_write_in_parts_atomically(session, endpoints, action):
    async def crash():
        raise InterruptedError

    first, second = create_items(2)
    await session.add_items([first])
    run_action, expected = {
        "append": (lambda: session.add_items([second]), [first, second, LARGE_ITEM]),
        "pop": (session.pop_item, [LARGE_ITEM]),
        "clear": (session.clear_session, [LARGE_ITEM]),
        "replace": (lambda: session.replace_items([LARGE_ITEM]), [LARGE_ITEM, LARGE_ITEM]),
        "crash": (crash, [first]),
    }[action]
    async with InterceptingClient(endpoints, 1, run_action) as other_client:
        with pytest.raises(InterruptedError) if action == "crash" else contextlib.nullcontext():
            await QCommitSession(session.session_id, other_client).add_items([LARGE_ITEM])
    is_equal = (await session.get_items(), await session.get_items(1)) == (expected, expected[-1:])
    assert is_equal


async def test_completes_an_append_in_parts_while_another_worker_appends_before_each_commit(session, endpoints):
    async def append_item():
        assert len(expected) < 10
        other_client.remaining_count = 0
        expected.extend(create_items(1))
        await session.add_items(create_items(1))

    expected = []
    async with InterceptingClient(endpoints, 0, append_item) as other_client:
        await QCommitSession(session.session_id, other_client).add_items([LARGE_ITEM])
    is_equal = await session.get_items() == [*expected, LARGE_ITEM]
    assert is_equal


async def test_keeps_the_control_messages_of_the_typescript_sdk(session, client, caplog):
    transaction = b'["qcommit",1,"transaction","operation","digest"]'
    parts = [b'["qcommit",1,"part","a","BwAAAHsi"]', b'["qcommit",1,"part","a","YSI6MX0="]']
    await client.commit(session.session_id, [*parts, b'["qcommit",1,"append","a",2]', b'{"b":2}', transaction])
    assert await session.get_items() == [{"a": 1}, {"b": 2}]
    assert [await session.pop_item() for _ in range(3)] == [{"b": 2}, {"a": 1}, None]
    assert ((await client.read(session.session_id)).messages, caplog.text) == ([transaction], "")


async def test_concurrent_pops_return_each_item_once(session):
    items = create_items(20)
    await session.add_items(items[:10])
    results = await asyncio.gather(
        *(session.pop_item() for _ in range(10)), *(session.add_items([item]) for item in items[10:])
    )
    assert sorted(results[:10] + await session.get_items(), key=lambda item: int(item["content"])) == items


async def test_replace_items(session):
    items = create_items(3)
    await session.add_items(items[:2])
    _, version = await session.get_items_with_version()
    await session.add_items(items[2:])
    summary = [{"role": "user", "content": "summary"}]
    with pytest.raises(qcommit.VersionConflictError):
        await session.replace_items(summary, expected_version=version)
    current_items, version = await session.get_items_with_version()
    assert current_items == items
    await session.replace_items(summary, expected_version=version)
    assert await session.get_items() == summary


@pytest.mark.parametrize(
    ("items", "expected_text"),
    [
        ([{"score": [math.nan]}], "items[0]['score'][0] is nan"),
        ([{}, {"score": math.inf}], "items[1]['score'] is inf"),
        ([{"id": 2**53 + 1}], "items[0]['id'] has 54 bits"),
        ([{1: "a"}], "key 1 of items[0] has type int"),
        ([{"data": b"a"}], "items[0]['data'] has type bytes"),
        (["text"], "items[0] has type str"),
        ({"role": "user"}, "items has type dict"),
        (None, "items has type NoneType"),
    ],
)
async def test_invalid_items(session, items, expected_text):
    for method in (session.add_items, session.replace_items):
        with pytest.raises((TypeError, qcommit.InvalidArgumentError), match=re.escape(expected_text)):
            await method(items)
    assert await session.get_items_with_version() == ([], 0)


async def test_invalid_session_arguments(session, client):
    with pytest.raises(TypeError, match="session_id"):
        QCommitSession(uuid.uuid4(), client)
    with pytest.raises(TypeError, match="session_settings"):
        QCommitSession("a", client, {"limti": 1})
    with pytest.raises(TypeError, match="limit"):
        await session.get_items(False)


@pytest.mark.parametrize("message", [b"text", b'{"a":"\xff"}', b"", b"null", pytest.param(b"[" * 100_000, id="deep")])
async def test_undecodable_message(session, client, message, caplog):
    items = create_items(3)
    await session.add_items(items)
    await client.commit(session.session_id, [message])
    assert await session.get_items() == items
    assert "the first at index 3" in caplog.text
    assert await session.get_items(2) == items[1:]
    assert [await session.pop_item() for _ in range(4)] == [*items[::-1], None]
    assert (await client.read(session.session_id)).messages == [message]


async def test_stored_nan_stays_readable(session, client):
    await client.commit(session.session_id, [b'{"score":NaN}'])
    assert math.isnan((await session.get_items())[0]["score"])


@pytest.mark.parametrize("client_type", [qcommit.AsyncClient, qcommit.Client])
def test_session_on_several_event_loops_and_threads(endpoints, session_id, client_type):
    client = client_type(endpoints)
    session = QCommitSession(session_id, client)

    def create_agent():
        return agents.Agent(name="test", model=FakeModel([create_answer(str(uuid.uuid4()))]))

    def run_turn(index):
        agents.Runner.run_sync(create_agent(), str(index), session=session)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_turn, range(12)))
        for index in (12, 13):
            asyncio.run(agents.Runner.run(create_agent(), str(index), session=session))
        items = list(executor.map(lambda _: asyncio.run(session.pop_item()), range(28)))
    assert sorted(int(item["content"]) for item in items if item["role"] == "user") == list(range(14))
    assert asyncio.run(session.get_items()) == []
    if closing := client.close():
        asyncio.run(closing)
    with pytest.raises(qcommit.UnavailableError, match="closed"):
        asyncio.run(session.get_items())


async def test_many_concurrent_pops(session):
    items = create_items(300)
    await session.add_items(items)
    assert await asyncio.gather(*(session.pop_item() for _ in items)) == items[::-1]


async def test_operations_take_effect_in_call_order(session):
    first, second = create_items(2)
    results = await asyncio.gather(session.add_items([first]), session.pop_item(), session.add_items([second]))
    assert (results[1], await session.get_items()) == (first, [second])


def test_script_with_run_sync_exits_without_warnings(endpoints, session_id):
    script = f"""
from test_openai_agents import *
with qcommit.Client({endpoints!r}) as blocking_client:
    for client in (blocking_client, qcommit.AsyncClient({endpoints!r})):
        agent = agents.Agent(name="test", model=FakeModel([create_answer("answer")]))
        print(agents.Runner.run_sync(agent, "Hello", session=QCommitSession({session_id!r}, client)).final_output)
"""
    environment = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    result = subprocess.run([sys.executable, "-c", script], env=environment, capture_output=True, text=True)
    assert (result.stdout, result.stderr) == ("answer\nanswer\n", "")


async def test_unconfirmed_append_in_parts_has_an_unknown_outcome(session, client, monkeypatch):
    async def fail_stat(_):
        raise qcommit.UnavailableError("no leader")

    monkeypatch.setattr(client, "stat", fail_stat)
    with pytest.raises(qcommit.OutcomeUnknownError, match="no leader"):
        await session.add_items(create_items(10_001))


async def test_append_is_not_repeated_after_a_replacement_has_trimmed_its_parts(client, endpoints, session_id):
    """The SDK of release 0.4.0 completes a replacement although other messages follow its first part."""

    async def start_replacement():
        await client.commit(session_id, [b'["qcommit",1,"part","a","BwAAAHsiYSI6MX0="]'])

    async def complete_replacement(session_id):
        await client.commit(session_id, [b'["qcommit",1,"replace","a",1]'], trim_before=1)
        return await client.stat(session_id)

    async with InterceptingClient(endpoints, 1, start_replacement) as appending_client:
        appending_client.stat = complete_replacement
        session = QCommitSession(session_id, appending_client)
        await session.add_items(create_items(10_001))
        assert await session.get_items() == [{"a": 1}]


async def test_replacement_in_parts_erases_a_concurrent_append(session, client, endpoints):
    items = create_items(10_001)
    async with InterceptingClient(endpoints, 1, lambda: session.add_items([{"content": "secret"}])) as other_client:
        await QCommitSession(session.session_id, other_client).replace_items(items)
    assert await session.get_items() == items
    assert not any(b"secret" in message for message in (await client.read(session.session_id)).messages)


@pytest.mark.parametrize("commit_index", [0, 1])
async def test_run_does_not_recreate_a_deleted_session(session, endpoints, commit_index):
    items, wrapper = create_items(1 + 10_000 * commit_index), agents.RunContextWrapper(None)
    await session.add_items(items[:1])
    async with InterceptingClient(endpoints, commit_index, session.clear_session) as other_client:
        run_session = QCommitSession(session.session_id, other_client)
        for _ in range(2):
            await run_session.get_items(wrapper=wrapper)
            with pytest.raises(qcommit.HistoryChangedError, match="deleted during the run"):
                await run_session.add_items(items, wrapper=wrapper)
        assert await session.get_items_with_version() == ([], 0)
        await run_session.add_items(items, wrapper=agents.RunContextWrapper(None))
    assert await session.get_items() == items


async def test_cancellation_propagates_after_the_write(endpoints, session_id):
    async def cancel_append():
        await await_coroutine(cancel_repeatedly(), append.get_loop())

    async def cancel_repeatedly():
        for _ in range(3):
            append.cancel()
            await asyncio.sleep(0)

    async with InterceptingClient(endpoints, 0, cancel_append) as client:
        session = QCommitSession(session_id, client)
        append = asyncio.create_task(session.add_items(create_items(1)))
        with pytest.raises(asyncio.CancelledError):
            await append
        assert (await client.stat(session_id)).next_index == 1


async def test_run_recreates_a_session_that_its_subclass_has_cleared(endpoints, session_id):
    class TrimmingSession(QCommitSession):
        async def add_items(self, items, *, wrapper=None):
            await super().add_items(items, wrapper=wrapper)
            kept_items = await self.get_items(2, wrapper=wrapper)
            await self.clear_session()
            await super().add_items(kept_items, wrapper=wrapper)

    items, wrapper = create_items(3), agents.RunContextWrapper(None)
    async with qcommit.AsyncClient(endpoints) as client:
        session = TrimmingSession(session_id, client)
        for item in items:
            await session.add_items([item], wrapper=wrapper)
        assert await session.get_items() == items[1:]
