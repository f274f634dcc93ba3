"""A session is deleted between the clear_session and the add_items of OpenAIResponsesCompactionSession.
With --control, it is deleted before both."""

import asyncio
import contextlib

from agents import Runner
from qcommit import AsyncClient, HistoryChangedError
from qcommit.openai_agents import QCommitSession

from harness.scenario import start_cluster
from harness.scripted_agents import REPLY, create_agent, wrap_session
from harness.workspace import IS_CONTROL, run_script


async def run_scenario(workspace):
    cluster = start_cluster(workspace)

    class Session(QCommitSession):
        async def clear_session(self):
            if not IS_CONTROL:
                await super().clear_session()
            assert "error" not in cluster.call_api("delete", session_id="chat/1")
            if IS_CONTROL:
                await super().clear_session()

    async with AsyncClient(cluster.get_endpoints()) as client:
        with contextlib.suppress(HistoryChangedError):
            await Runner.run(create_agent(REPLY), "question", session=wrap_session(Session("chat/1", client), True))
        if items := await QCommitSession("chat/1", client).get_items():
            return f"after its deletion, the session has {items}"


run_script(lambda workspace: asyncio.run(run_scenario(workspace)))
