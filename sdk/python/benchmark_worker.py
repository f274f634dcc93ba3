"""Runs one job of benchmarks/interfaces from standard input. The argument is `asyncio` or `blocking`."""

import asyncio
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import qcommit

JOB = json.load(sys.stdin)
OPERATION = JOB["operation"]
MESSAGES = [message.encode() for message in JOB["messages"]]
TAIL_COUNT = 10
if OPERATION.endswith("_items"):
    from qcommit.openai_agents import QCommitSession

    ITEMS = [json.loads(message) for message in MESSAGES]


async def run_adapter_operation(client: qcommit.AsyncClient, session_id: str) -> int:
    session = QCommitSession(session_id, client)
    if OPERATION == "get_items":
        return len(await session.get_items())
    await session.add_items(ITEMS)
    return len(ITEMS)


async def run_async_operation(client: qcommit.AsyncClient, session_id: str) -> int:
    if OPERATION == "stat":
        return (await client.stat(session_id)).next_index
    if OPERATION == "tail":
        return len((await client.read(session_id, last_count=TAIL_COUNT)).messages)
    if OPERATION == "read":
        return sum([len(page.messages) async for page in client.read_pages(session_id)])
    if OPERATION == "list":
        return sum([1 async for _ in client.list_all(session_id)])
    if OPERATION == "connect":
        async with qcommit.AsyncClient(JOB["endpoints"]) as new_client:
            result = await new_client.commit(session_id, MESSAGES)
    else:
        result = await client.commit(session_id, MESSAGES)
    if OPERATION == "delete":
        await client.delete(session_id)
    elif OPERATION == "flush":
        await client.flush(session_id)
    return result.next_index - result.first_index


def run_blocking_operation(client: qcommit.Client, session_id: str) -> int:
    if OPERATION == "stat":
        return client.stat(session_id).next_index
    if OPERATION == "tail":
        return len(client.read(session_id, last_count=TAIL_COUNT).messages)
    if OPERATION == "read":
        return sum(len(page.messages) for page in client.read_pages(session_id))
    if OPERATION == "list":
        return sum(1 for _ in client.list_all(session_id))
    if OPERATION == "connect":
        with qcommit.Client(JOB["endpoints"]) as new_client:
            result = new_client.commit(session_id, MESSAGES)
    else:
        result = client.commit(session_id, MESSAGES)
    if OPERATION == "delete":
        client.delete(session_id)
    elif OPERATION == "flush":
        client.flush(session_id)
    return result.next_index - result.first_index


class Measurement:
    def __init__(self, duration: float) -> None:
        self.latencies: list[float] = []
        self.start_time = time.perf_counter()
        self.start_cpu_time = time.process_time()
        self.end_time = self.start_time + duration

    def record_call(self, call_time: float, count: int) -> bool:
        """Return whether the worker should continue."""
        if count != JOB["expected_count"]:
            raise ValueError(f"count is {count}; expected {JOB['expected_count']}")
        now = time.perf_counter()
        self.latencies.append(now - call_time)
        return now < self.end_time

    def format_result(self) -> str:
        elapsed, cpu_time = time.perf_counter() - self.start_time, time.process_time() - self.start_cpu_time
        return json.dumps({"elapsed_s": elapsed, "cpu_s": cpu_time, "latencies_s": self.latencies})


async def run_tasks() -> str:
    run_operation = run_adapter_operation if OPERATION.endswith("_items") else run_async_operation

    async def run_worker(session_id: str) -> None:
        while measurement.record_call(time.perf_counter(), await run_operation(client, session_id)):
            pass

    async with qcommit.AsyncClient(JOB["endpoints"]) as client:
        for duration in (JOB["warmup_s"], JOB["duration_s"]):
            measurement = Measurement(duration)
            await asyncio.gather(*map(run_worker, JOB["session_ids"]))
        return measurement.format_result()


def run_threads() -> str:
    def run_worker(session_id: str) -> None:
        while measurement.record_call(time.perf_counter(), run_blocking_operation(client, session_id)):
            pass

    with qcommit.Client(JOB["endpoints"]) as client, ThreadPoolExecutor(len(JOB["session_ids"])) as executor:
        for duration in (JOB["warmup_s"], JOB["duration_s"]):
            measurement = Measurement(duration)
            list(executor.map(run_worker, JOB["session_ids"]))
        return measurement.format_result()


if __name__ == "__main__":
    print(asyncio.run(run_tasks()) if sys.argv[1] == "asyncio" else run_threads())
