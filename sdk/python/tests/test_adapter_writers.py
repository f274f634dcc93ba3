import pytest
from chat_graph import Chat, get_expected_texts

import qcommit
from qcommit.langgraph import QCommitSaver
from qcommit.openai_agents import QCommitSession


@pytest.mark.parametrize("has_history", [False, True])
def test_stalled_graph_cannot_overwrite_its_successor(endpoints, session_id, has_history):
    def run_successor():
        saver = QCommitSaver(client)
        assert saver.acquire_writer(session_id) > old_epoch
        Chat(saver, session_id).run_turn("successor")

    with qcommit.Client(endpoints) as client:
        if has_history:
            Chat(QCommitSaver(client), session_id).run_turn("first")
        old_saver = QCommitSaver(client)
        old_epoch = old_saver.acquire_writer(session_id)
        with pytest.raises(qcommit.WriterFencedError):
            Chat(old_saver, session_id, run_successor).run_turn("stalled", durability="sync")
        with pytest.raises(qcommit.WriterFencedError):
            old_saver.delete_thread(session_id)
        with pytest.raises(qcommit.InvalidArgumentError, match="already acquired"):
            old_saver.acquire_writer(session_id)
        chat = Chat(QCommitSaver(client), session_id)
        assert chat.graph.get_state(chat.config).values["texts"][-2:] == get_expected_texts("successor")


async def test_fenced_agent_session_changes_nothing(client, session_id):
    old_session, session = QCommitSession(session_id, client), QCommitSession(session_id, client)
    await old_session.acquire_writer()
    await old_session.add_items([{"content": "cleared"}])
    await old_session.clear_session()
    await old_session.add_items([{"content": "kept"}])
    await session.acquire_writer()
    large_items = [{"content": "x" * (6 << 20)}] * 3
    for change in (
        old_session.add_items([{"content": "stale"}]),
        old_session.add_items(large_items),
        old_session.replace_items([]),
        old_session.pop_item(),
        old_session.clear_session(),
    ):
        with pytest.raises(qcommit.WriterFencedError):
            await change
    assert await session.get_items() == [{"content": "kept"}]


async def test_saver_deletes_a_thread_that_has_only_a_ttl(client, session_id):
    await client.commit(f"langgraph/{session_id}/log", ttl=3600)
    await QCommitSaver(client).adelete_thread(session_id)
    with pytest.raises(qcommit.NotFoundError):
        await client.stat(f"langgraph/{session_id}/log")
