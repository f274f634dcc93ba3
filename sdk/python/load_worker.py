"""A worker of `qcommit bench workers`: open-loop commits and tail reads, with every answer verified."""

import asyncio
import json
import os
import random
import selectors
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import qcommit

JOB = json.load(sys.stdin)
ORIGIN = time.monotonic() + JOB["origin_unix_s"] - time.time()
SESSION_COUNT = 200
MESSAGE_COUNT = 5
MESSAGE_SIZE = 310
TAIL_COUNT = 20
READS_PER_COMMIT = 0.2


@dataclass
class Session:
    session_id: str
    # The end of the latest acknowledged commit, and the last TAIL_COUNT acknowledged messages by index.
    next_index: int = 0
    tail: dict[int, bytes] = field(default_factory=dict)


def get_offset() -> float:
    return float(time.monotonic() - ORIGIN)


async def commit_messages(client: qcommit.AsyncClient, session: Session) -> str | None:
    """Return the violation in the response, if any."""
    messages = [random.randbytes(MESSAGE_SIZE // 2).hex().encode() for _ in range(MESSAGE_COUNT)]
    minimum_index = session.next_index
    result = await client.commit(session.session_id, messages)
    added = dict(enumerate(messages, result.first_index))
    is_overlapping = result.first_index < minimum_index or not session.tail.keys().isdisjoint(added)
    if is_overlapping or result.next_index != result.first_index + MESSAGE_COUNT:
        return f"a commit got indexes {result.first_index} to {result.next_index}; expected {MESSAGE_COUNT} unused ones"
    session.next_index = max(session.next_index, result.next_index)
    session.tail = dict(sorted((session.tail | added).items())[-TAIL_COUNT:])
    return None


async def read_tail(client: qcommit.AsyncClient, session: Session) -> str | None:
    """Return the violation in the response, if any."""
    minimum_index, expected = session.next_index, session.tail
    try:
        page = await client.read(session.session_id, last_count=TAIL_COUNT)
    except qcommit.NotFoundError:
        return f"the session is missing; expected {minimum_index} messages" if minimum_index else None
    if page.next_index < minimum_index or len(page.messages) != min(TAIL_COUNT, page.next_index):
        return f"a read has {len(page.messages)} messages up to {page.next_index}; {minimum_index} were acknowledged"
    for index, message in enumerate(page.messages, page.first_index):
        if expected.get(index, message) != message:
            return f"message {index} differs from the acknowledged one"
    return None


async def run_request(client: qcommit.AsyncClient, session: Session, scheduled_time: float) -> None:
    is_commit = random.random() * (1 + READS_PER_COMMIT) < 1
    commit_size = MESSAGE_COUNT * MESSAGE_SIZE if is_commit else 0
    result: dict[str, object] = {"scheduled_s": scheduled_time, "start_s": get_offset(), "commit_size": commit_size}
    try:
        violation = await (commit_messages if is_commit else read_tail)(client, session)
        if violation:
            result["violation"] = f"session {session.session_id}: {violation}"
    except qcommit.QCommitError as error:
        result["error"] = {"code": type(error).__name__, "message": str(error)}
    result["end_s"] = get_offset()
    print(json.dumps(result))


def create_client() -> qcommit.AsyncClient:
    """Return a client with the credentials that the environment names for the command line."""
    ca_file, token_file = os.environ.get("QCOMMIT_TLS_CA"), os.environ.get("QCOMMIT_TOKEN_FILE")
    tls = qcommit.TLSConfig(ca_file=ca_file) if ca_file else None
    token = Path(token_file).read_text().strip() if token_file else None
    return qcommit.AsyncClient(JOB["endpoints"], timeout=JOB["timeout_s"], tls=tls, token=token)


async def generate_load() -> None:
    sessions = [Session(f"{JOB['session_prefix']}{index}") for index in range(SESSION_COUNT)]
    async with create_client() as client, asyncio.TaskGroup() as tasks:
        # A worker that starts late skips the missed part of the warmup.
        scheduled_time = min(0.0, max(-JOB["warmup_s"], get_offset()))
        while scheduled_time < JOB["duration_s"]:
            await asyncio.sleep(scheduled_time - get_offset())
            tasks.create_task(run_request(client, random.choice(sessions), scheduled_time))
            scheduled_time += random.expovariate(JOB["rate"] * (1 + READS_PER_COMMIT))


if __name__ == "__main__":
    # The default selector rounds each sleep up to a millisecond, which would add to every latency.
    with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(selectors.SelectSelector())) as runner:
        runner.run(generate_load())
