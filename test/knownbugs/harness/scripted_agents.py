"""A scripted model and a scripted compaction for the OpenAI Agents SDK."""

from types import SimpleNamespace

import agents
from agents.memory import OpenAIResponsesCompactionSession
from openai.types.responses import ResponseOutputMessage, ResponseOutputText

agents.set_tracing_disabled(True)
REPLY_TEXT = ResponseOutputText(type="output_text", text="reply", annotations=[])
REPLY = ResponseOutputMessage(id="1", type="message", role="assistant", status="completed", content=[REPLY_TEXT])


class ScriptedModel(agents.Model):
    def __init__(self, outputs):
        self.outputs = list(outputs)

    async def get_response(self, *args, **kwargs):
        return agents.ModelResponse([self.outputs.pop(0)], agents.Usage(), f"response-{len(self.outputs)}")

    def stream_response(self, *args, **kwargs):
        raise NotImplementedError


def create_agent(*outputs):
    return agents.Agent(name="test", model=ScriptedModel(outputs))


def wrap_session(session, should_compact):
    """Returns a wrapper whose compaction replaces all items with one summary."""

    async def compact_items(**_):
        return SimpleNamespace(output=[{"type": "compaction", "encrypted_content": "summary"}])

    client = SimpleNamespace(responses=SimpleNamespace(compact=compact_items))
    return OpenAIResponsesCompactionSession(
        session.session_id, session, client=client, should_trigger_compaction=lambda _: should_compact
    )
