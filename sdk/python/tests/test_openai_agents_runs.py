"""A run removes only what it has read, and stores nothing in another conversation than the one it has read."""

import asyncio
import contextlib
import functools
import threading
from types import SimpleNamespace

import agents
import pytest
from agents.memory import OpenAIResponsesCompactionSession
from intercepting_client import InterceptingClient
from langgraph.checkpoint.base import empty_checkpoint
from openai.types.responses import Response, ResponseCompletedEvent, ResponseFunctionToolCall
from test_openai_agents import FakeModel, create_answer

import qcommit
from qcommit.langgraph import QCommitSaver
from qcommit.openai_agents import QCommitSession

SECRET = {"role": "user", "content": "secret"}
OTHER = {"role": "user", "content": "other"}
SUMMARY = {"type": "compaction", "encrypted_content": "summary"}


class InterruptedModel(FakeModel):
    """Awaits `action` before its last response."""

    def __init__(self, outputs, action):
        super().__init__(outputs)
        self.output_count, self.action = len(outputs), action

    async def get_response(self, *args, **kwargs):
        if len(self.inputs) == self.output_count - 1:
            await self.action()
        return await super().get_response(*args, **kwargs)

    async def stream_response(self, *args, **kwargs):
        output = (await self.get_response(*args, **kwargs)).output
        fields = {"parallel_tool_calls": False, "tool_choice": "auto", "tools": []}
        response = Response(id="1", created_at=0, model="mock", object="response", output=output, **fields)
        yield ResponseCompletedEvent(type="response.completed", response=response, sequence_number=0)


async def do_nothing():
    pass


async def run_turn(session, action=do_nothing, is_streamed=False):
    agent = agents.Agent(name="test", model=InterruptedModel([create_answer("reply")], action))
    if not is_streamed:
        await agents.Runner.run(agent, "question", session=session)
        return
    async for _ in agents.Runner.run_streamed(agent, "question", session=session).stream_events():
        pass


@pytest.fixture
def session(client, session_id):
    return QCommitSession(session_id, client)


@pytest.fixture
async def other_session(client, session_id):
    other_session = QCommitSession(session_id, client)
    await other_session.add_items([SECRET])
    return other_session


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("new_items", [[], [OTHER]])
async def test_run_stores_nothing_after_a_deletion(session, other_session, is_streamed, new_items):
    async def delete_session():
        await other_session.clear_session()
        await other_session.add_items(new_items)
        await session.get_items()

    with pytest.raises(qcommit.HistoryChangedError, match="during the run"):
        await run_turn(session, delete_session, is_streamed)
    assert await other_session.get_items() == new_items
    await run_turn(session)
    assert len(await other_session.get_items()) == len(new_items) + 2


async def test_run_stores_nothing_after_another_task_has_cleared_its_object(session, other_session):
    model_call, deletion = asyncio.Event(), asyncio.Event()
    await session.get_items()
    run = asyncio.create_task(run_turn(session, lambda: model_call.set() or deletion.wait()))
    await model_call.wait()
    await session.clear_session()
    deletion.set()
    with pytest.raises(qcommit.HistoryChangedError):
        await run
    assert await other_session.get_items() == []


async def test_run_continues_after_an_append_and_a_compaction_of_the_typescript_sdk(session, other_session, client):
    async def compact_session():
        origin_version = (await client.read(session.session_id)).rewrite_version
        origin = f'["qcommit",1,"transaction","qcommit.origin","{origin_version}"]'.encode()
        await client.commit(session.session_id, [origin, b'{"type":"compaction"}'], truncate_from=0)

    await run_turn(session, lambda: other_session.add_items([OTHER]))
    assert len(await session.get_items()) == 4
    await run_turn(session, compact_session)
    assert [item["type"] for item in await session.get_items()] == ["compaction", "message"]


async def test_append_outside_a_run_is_unconditional(session, other_session):
    await run_turn(session)
    await other_session.clear_session()
    await session.add_items([OTHER])
    assert await session.get_items() == [OTHER]


@pytest.mark.parametrize("is_approved", [False, True])
@pytest.mark.parametrize("deletion_time", [None, "pause", "model call"])
async def test_resumed_run_stores_its_items_only_in_its_conversation(
    session, other_session, client, is_approved, deletion_time
):
    @agents.function_tool(needs_approval=True)
    def pay() -> str:
        return "paid"

    async def recreate_session(time):
        if time == deletion_time:
            await other_session.clear_session()
            await other_session.add_items([OTHER])

    call = ResponseFunctionToolCall(type="function_call", call_id="1", name="pay", arguments="{}")
    model = InterruptedModel([call, create_answer("reply")], lambda: recreate_session("model call"))
    agent = agents.Agent(name="test", model=model, tools=[pay])
    paused_run = await agents.Runner.run(agent, "question", session=session)
    await recreate_session("pause")
    state = await agents.RunState.from_string(agent, paused_run.to_state().to_string())
    (state.approve if is_approved else state.reject)(state.get_interruptions()[0])
    with pytest.raises(qcommit.HistoryChangedError) if deletion_time else contextlib.nullcontext():
        await agents.Runner.run(agent, state, session=QCommitSession(session.session_id, client))
    items = await session.get_items()
    assert (items == [OTHER]) if deletion_time else (len(items), items[-1]["id"]) == (5, "reply")


def wrap_session(session, action=do_nothing, should_compact=True):
    async def compact_items(**_):
        await action()
        return SimpleNamespace(output=[SUMMARY])

    return OpenAIResponsesCompactionSession(
        session.session_id,
        session,
        client=SimpleNamespace(responses=SimpleNamespace(compact=compact_items)),
        compaction_mode="input",
        should_trigger_compaction=lambda _: should_compact,
    )


class IdentifyingModel(InterruptedModel):
    """The runner compacts only after a response with an ID."""

    async def get_response(self, *args, **kwargs):
        response = await super().get_response(*args, **kwargs)
        return agents.ModelResponse(response.output, response.usage, "response")


async def run_compacting_turn(session):
    agent = agents.Agent(name="test", model=IdentifyingModel([create_answer("reply")], do_nothing))
    await agents.Runner.run(agent, "question", session=session)


async def test_compaction_keeps_ttl_and_metadata_unlike_a_plain_clear(session, client):
    await client.commit(session.session_id, ttl=3600, metadata=b'"title"')
    wrapping_session = wrap_session(session)
    await run_compacting_turn(wrapping_session)
    await wrapping_session.run_compaction({"force": True})
    stat = await client.stat(session.session_id)
    assert (stat.ttl, stat.metadata, await session.get_items()) == (3600, b'"title"', [SUMMARY])
    await wrapping_session.clear_session()
    await wrapping_session.add_items([OTHER])
    stat = await client.stat(session.session_id)
    assert (stat.ttl, stat.metadata) == (None, None)


@pytest.mark.parametrize("is_deleted", [False, True])
async def test_compaction_is_refused_after_a_change_by_another_worker(session, other_session, is_deleted):
    change_session = other_session.clear_session if is_deleted else lambda: other_session.add_items([OTHER])
    with pytest.raises(qcommit.HistoryChangedError):
        await run_compacting_turn(wrap_session(session, change_session))
    items = await other_session.get_items()
    assert (items == []) if is_deleted else (len(items), items[0], items[-1]) == (4, SECRET, OTHER)


async def test_item_that_arrives_within_a_compaction_follows_the_summary(other_session, client, session_id):
    class InterruptedSession(QCommitSession):
        async def clear_session(self):
            await super().clear_session()
            await other_session.add_items([OTHER])

    await run_compacting_turn(wrap_session(InterruptedSession(session_id, client)))
    assert await other_session.get_items() == [SUMMARY, OTHER]


async def test_run_continues_after_the_compactions_of_other_runs(session, other_session):
    async def compact_session():
        for _ in range(2):
            await asyncio.create_task(run_compacting_turn(wrap_session(other_session)))

    await run_turn(session, compact_session)
    assert [item["type"] for item in await session.get_items()] == ["compaction", "message"]


async def pause_run(session, action=do_nothing, should_compact=True):
    """Return a function that approves the call, and resumes the run behind a wrapper that compacts."""

    @agents.function_tool(needs_approval=True)
    def pay() -> str:
        return "paid"

    async def resume_run():
        agent.model = IdentifyingModel([create_answer("reply")], do_nothing)
        state = await agents.RunState.from_string(agent, paused_run.to_state().to_string())
        state.approve(state.get_interruptions()[0])
        await agents.Runner.run(agent, state, session=wrap_session(session))

    call = ResponseFunctionToolCall(type="function_call", call_id="1", name="pay", arguments="{}")
    agent = agents.Agent(name="test", model=IdentifyingModel([call], action), tools=[pay])
    paused_run = await agents.Runner.run(agent, "question", session=wrap_session(session, do_nothing, should_compact))
    return resume_run


@pytest.mark.parametrize("compacts_at_pause", [False, True])
async def test_resumed_run_compacts(session, compacts_at_pause):
    resume_run = await pause_run(session, should_compact=compacts_at_pause)
    assert (await session.get_items() == [SUMMARY]) == compacts_at_pause
    await resume_run()
    assert await session.get_items() == [SUMMARY]


@pytest.mark.parametrize("change", ["append before pause", "append", "append after summary", "compaction"])
async def test_resumed_run_stores_its_turn_but_removes_no_unread_item(session, other_session, change):
    add_item = functools.partial(other_session.add_items, [OTHER])
    action = add_item if change == "append before pause" else do_nothing
    resume_run = await pause_run(session, action, should_compact=change == "append after summary")
    if change != "append before pause":
        await (run_compacting_turn(wrap_session(other_session)) if change == "compaction" else add_item())
    items = await other_session.get_items()
    with pytest.raises(qcommit.HistoryChangedError, match="removed no item"):
        await resume_run()
    assert (await other_session.get_items())[:-2] == items


def create_call(call_id, name="pay"):
    return ResponseFunctionToolCall(type="function_call", call_id=call_id, name=name, arguments="{}")


class BatchModel(InterruptedModel):
    """Each of its outputs is the list of the items of one response."""

    async def get_response(self, *args, **kwargs):
        return agents.ModelResponse(next(self.outputs), agents.Usage(), "response")


async def run_with_approvals(session, output, action=do_nothing, compacts_at_pause=False, is_streamed=False):
    """Approve one call of `output` at each pause, and await `action` during the first pause."""

    @agents.function_tool(needs_approval=True)
    def pay() -> str:
        return "paid"

    @agents.function_tool
    def search() -> str:
        return "found"

    async def run_agent(run_input, should_compact):
        wrapping_session = wrap_session(session, should_compact=should_compact)
        if not is_streamed:
            return await agents.Runner.run(agent, run_input, session=wrapping_session)
        result = agents.Runner.run_streamed(agent, run_input, session=wrapping_session)
        async for _ in result.stream_events():
            pass
        return result

    model = BatchModel([output, [create_answer("reply")]], do_nothing)
    agent = agents.Agent(name="test", model=model, tools=[pay, search])
    result = await run_agent("question", compacts_at_pause)
    await action()
    while result.interruptions:
        state = await agents.RunState.from_string(agent, result.to_state().to_string())
        state.approve(state.get_interruptions()[0])
        result = await run_agent(state, True)


PAUSE_OUTPUTS = {
    "call": [create_call("1")],
    "call and message": [create_call("1"), create_answer("comment")],
    "call and executed call": [create_call("1"), create_call("2", "search")],
    "three calls": [create_call("1"), create_call("2"), create_call("3")],
}
LONE_ITEMS = {
    "message": {"role": "assistant", "content": "unread"},
    "call": create_call("other").model_dump(exclude_unset=True),
    "result": {"type": "function_call_output", "call_id": "other", "output": "unread"},
}


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("compacts_at_pause", [False, True])
@pytest.mark.parametrize("output_name", PAUSE_OUTPUTS)
async def test_resumed_run_compacts_its_own_items(session, output_name, compacts_at_pause, is_streamed):
    await run_with_approvals(session, PAUSE_OUTPUTS[output_name], do_nothing, compacts_at_pause, is_streamed)
    assert await session.get_items() == [SUMMARY]


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("compacts_at_pause", [False, True])
@pytest.mark.parametrize("output_name", PAUSE_OUTPUTS)
@pytest.mark.parametrize("item_name", LONE_ITEMS)
async def test_resumed_run_keeps_a_lone_item(
    session, other_session, item_name, output_name, compacts_at_pause, is_streamed
):
    add_item = functools.partial(other_session.add_items, [LONE_ITEMS[item_name]])
    with pytest.raises(qcommit.HistoryChangedError, match="removed no item"):
        await run_with_approvals(session, PAUSE_OUTPUTS[output_name], add_item, compacts_at_pause, is_streamed)
    assert LONE_ITEMS[item_name] in await other_session.get_items()


async def test_resumed_run_keeps_the_pause_of_a_run_with_the_same_call_id(session, other_session):
    with pytest.raises(qcommit.HistoryChangedError, match="removed no item"):
        await run_with_approvals(session, [create_call("1")], lambda: pause_run(other_session, should_compact=False))


async def test_resumed_run_that_answers_no_call_removes_no_item(session, other_session):
    agent = agents.Agent(name="test", model=IdentifyingModel([create_answer("reply")], do_nothing))
    state = agents.RunState(agents.RunContextWrapper(None), "question", agent)
    with pytest.raises(qcommit.HistoryChangedError, match="removed no item"):
        await agents.Runner.run(agent, state, session=wrap_session(session))
    assert SECRET in await other_session.get_items()


async def test_pause_marker_does_not_stand_for_a_popped_call(session, other_session):
    async def pop_items():
        for _ in range(2):
            await other_session.pop_item()

    with pytest.raises(qcommit.HistoryChangedError, match="lacks the tool calls"):
        await run_with_approvals(session, PAUSE_OUTPUTS["call and message"], pop_items)


async def test_compaction_at_a_pause_removes_no_unread_item(session, other_session):
    with pytest.raises(qcommit.HistoryChangedError, match="removed no item"):
        await pause_run(session, lambda: other_session.add_items([OTHER]))
    assert OTHER in await other_session.get_items()


async def test_resumed_run_stores_nothing_in_a_recreated_and_compacted_session(session, other_session):
    resume_run = await pause_run(session)
    await other_session.clear_session()
    await run_compacting_turn(wrap_session(other_session))
    with pytest.raises(qcommit.HistoryChangedError, match="lacks the tool calls"):
        await resume_run()
    assert await other_session.get_items() == [SUMMARY]


def create_write(adapter_name, client, session_id):
    """Return the ID of the adapter's session, a function that writes to it, and one that deletes it."""
    if adapter_name == "agents":
        session = QCommitSession(session_id, client)
        return session_id, lambda: session.add_items([SECRET]), session.clear_session
    saver, config = QCommitSaver(client), {"configurable": {"thread_id": session_id, "checkpoint_ns": ""}}

    def put_checkpoint():
        return saver.aput(config, empty_checkpoint(), {}, {})

    return f"langgraph/{session_id}/log", put_checkpoint, lambda: saver.adelete_thread(session_id)


@pytest.mark.parametrize("adapter_name", ["agents", "langgraph"])
def test_end_of_asyncio_run_waits_for_a_started_write(endpoints, session_id, adapter_name):
    commit_start, cancellation, delay_end = threading.Event(), threading.Event(), threading.Event()

    async def delay_commit():
        commit_start.set()
        await asyncio.to_thread(cancellation.wait)
        await asyncio.sleep(0.2)
        delay_end.set()

    async def observe_cancellation():
        try:
            await asyncio.Event().wait()
        finally:
            cancellation.set()

    async def start_write():
        tasks.extend(map(asyncio.create_task, (write(), observe_cancellation())))
        await asyncio.to_thread(commit_start.wait)

    async def read_version():
        async with client:
            return (await client.stat(stored_id)).version

    client, tasks = InterceptingClient(endpoints, 0, delay_commit), []
    stored_id, write, _ = create_write(adapter_name, client, session_id)
    asyncio.run(start_write())
    assert tasks[0].cancelled()
    assert delay_end.is_set()
    assert asyncio.run(read_version()) > 0


@pytest.mark.parametrize("adapter_name", ["agents", "langgraph"])
async def test_delayed_write_has_no_effect_after_a_deletion(endpoints, session_id, adapter_name):
    async def time_out():
        error = qcommit.OutcomeUnknownError("timeout")
        error.commit_id = commit_id
        raise error

    commit_id = qcommit.generate_commit_id()
    async with InterceptingClient(endpoints, 0, time_out) as client:
        stored_id, write, delete_session = create_write(adapter_name, client, session_id)
        with pytest.raises(qcommit.OutcomeUnknownError):
            await write()
        await delete_session()
        with pytest.raises(qcommit.CommitIDReusedError):
            await client.commit(stored_id, [b"{}"], commit_id=commit_id, expected_version=0)
