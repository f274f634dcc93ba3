"""Compares `QCommitSession` with the Agents SDK's `SQLiteSession` on seeded sequences of one caller's operations."""

import asyncio
import collections
import contextlib
import os
import random
import sys

import agents
import pytest
from agents.memory import SessionSettings
from test_openai_agents import FakeModel, create_answer

from qcommit.openai_agents import QCommitSession

SEED_COUNT = int(os.environ.get("QCOMMIT_SEED_COUNT", "6"))
# The largest value selects another connection, on which a write can be overtaken.
VALUES = ["a", "\ud83d", "\ufeff\U0001f600\0\\", 1.5, -(2**53) + 1, True, None, (1, [2]), {"a": {}}, "x" * 100_000]


def create_random_items(generator):
    if generator.random() < 0.02:
        return [{"role": "user", "content": "many"}] * 10_001
    item_type = generator.choice([dict, collections.OrderedDict])
    values = generator.choices(VALUES, k=generator.randrange(4))
    return [item_type(role="user", content=str(generator.random()), value=value) for value in values]


def create_operation(generator):
    """Return a name and a function of a session."""
    items, container_type = create_random_items(generator), generator.choice([list, tuple, iter])
    limit, text = generator.choice([None, -1, 0, 1, 2, 7, 10_001, sys.maxsize]), str(generator.random())

    async def run_agent(session):
        model = FakeModel([create_answer(text)])
        await agents.Runner.run(agents.Agent(name="test", model=model), text, session=session)
        return model.inputs

    operations = {
        "add": lambda session: session.add_items(container_type(items)),
        "pop": lambda session: session.pop_item(),
        "clear": lambda session: session.clear_session(),
        "get": lambda session: session.get_items(limit),
        "run": run_agent,
    }
    return generator.choices(list(operations.items()), [8, 4, 2, 5, 1])[0]


async def cancel_after_start(coroutine, iteration_count):
    task = asyncio.create_task(coroutine)
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


@pytest.mark.parametrize("seed", range(SEED_COUNT))
async def test_behaves_like_sqlite_session(client, session_id, seed):
    generator = random.Random(seed)
    settings = generator.choice([{}, {"limit": 3}])
    with contextlib.closing(agents.SQLiteSession("a", session_settings=SessionSettings(**settings))) as reference:
        for index in range(60):
            session = QCommitSession(session_id, client, generator.choice([settings, SessionSettings(**settings)]))
            name, operation = create_operation(generator)
            if name in ("add", "pop", "clear") and generator.random() < 0.3:
                # A cancellation does not stop the thread in which SQLiteSession has started a write.
                await cancel_after_start(operation(session), generator.randint(1, 5))
                await operation(reference)
                is_equal = True
            else:
                is_equal = await operation(session) == await operation(reference)
            is_equal &= await session.get_items(-1) == await reference.get_items(-1)
            assert is_equal, f"operation {index}: {name}"
