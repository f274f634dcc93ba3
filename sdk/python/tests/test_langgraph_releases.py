"""Threads that earlier SDKs stored with forks, prunes, copies and unequal clocks; see fixtures/generate_threads.py."""

import gzip
import hashlib
import json
import uuid
from pathlib import Path

import pytest
from test_langgraph_differential import create_graph

import qcommit
from qcommit.langgraph import QCommitSaver

CONFIG = {"configurable": {"thread_id": "thread"}}


def summarize_thread(saver):
    """Return the ID and the digest of each namespace's latest checkpoint, and then those of its listing."""
    summary = {}
    for namespace in {entry.config["configurable"]["checkpoint_ns"] for entry in saver.list(CONFIG)}:
        config = {"configurable": {"thread_id": "thread", "checkpoint_ns": namespace}}
        for entry in [saver.get_tuple(config), *saver.list(config)]:
            content = repr([entry.checkpoint["channel_values"], entry.metadata, entry.pending_writes]).encode()
            summary.setdefault(namespace, []).append([entry.checkpoint["id"], hashlib.sha256(content).hexdigest()[:12]])
    return summary


@pytest.mark.parametrize("release", ["bd29a1d", "b9f5e58"])
def test_opens_and_continues_the_threads_of_a_release(endpoints, release):
    path = Path(__file__).parent / "fixtures" / f"threads-{release}.json.gz"
    with qcommit.Client(endpoints) as client:
        for index, thread in enumerate(json.loads(gzip.decompress(path.read_bytes()))):
            prefix = f"{uuid.uuid4()}/"
            client.commit(f"{prefix}thread/log", [message.encode() for message in thread["messages"]])
            saver = QCommitSaver(client, prefix=prefix)
            assert summarize_thread(saver) == thread["expected"], f"thread {index}"
            graph = create_graph(saver, is_stateful=True)
            messages = graph.get_state(saver.get_tuple(CONFIG).config).values.get("messages", [])
            if index % 2:
                saver.prune(["thread"])
            output = graph.invoke({"plan": {}, "messages": ["next"]}, CONFIG)
            assert output["messages"] == [*messages, "next", output["summary"], "work 0", "work 1"]
            assert create_graph(QCommitSaver(client, prefix=prefix), True).get_state(CONFIG).values == output
