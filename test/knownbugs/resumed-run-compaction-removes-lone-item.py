"""Another caller appends an assistant message while a run waits for an approval, and the resumed run compacts.
With --control, it is a user's message."""

import asyncio
import contextlib

from agents import Runner, RunState
from qcommit import AsyncClient, HistoryChangedError
from qcommit.openai_agents import QCommitSession

from harness.scenario import start_cluster
from harness.scripted_agents import CALL, REPLY, create_agent, wrap_session
from harness.workspace import IS_CONTROL, run_script


async def run_scenario(workspace):
    endpoints, agent = start_cluster(workspace).get_endpoints(), create_agent(CALL, REPLY)
    async with AsyncClient(endpoints) as client, AsyncClient(endpoints) as other_client:
        paused_run = await Runner.run(agent, "question", session=wrap_session(QCommitSession("chat/1", client), False))
        other_session = QCommitSession("chat/1", other_client)
        await other_session.add_items([{"role": "user" if IS_CONTROL else "assistant", "content": "unread"}])
        state = await RunState.from_string(agent, paused_run.to_state().to_string())
        state.approve(state.get_interruptions()[0])
        with contextlib.suppress(HistoryChangedError):
            await Runner.run(agent, state, session=wrap_session(QCommitSession("chat/1", client), True))
        if "unread" not in str(items := await other_session.get_items()):
            return f"the other caller's message is lost: {items}"


run_script(lambda workspace: asyncio.run(run_scenario(workspace)))
