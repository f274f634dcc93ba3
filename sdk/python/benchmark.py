"""Compares versions of the SDK in alternating runs against a running `qcommit dev`. Pin it to one core."""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import uuid
from pathlib import Path
from typing import NamedTuple

ITEM_SIZE = 310
HISTORY_ITEM_COUNT = 200
START_SCRIPT = """
import sys, time
start_time = time.perf_counter()
import qcommit
import_time = time.perf_counter()
client = qcommit.Client(sys.argv[1])
client.commit(sys.argv[2], [sys.argv[3].encode()])
print(import_time - start_time, time.perf_counter() - import_time)
for item in sys.argv[4:]:
    client.commit(sys.argv[2], [item.encode()])
client.close()
"""


class Case(NamedTuple):
    operation: str
    interface: str
    worker_count: int


CASES = [
    *(Case("commit", "asyncio", count) for count in (1, 64, 256, 1024)),
    *(Case("commit", "blocking", count) for count in (1, 64, 256)),
    *(Case("get_items", "asyncio", count) for count in (1, 16)),
    *(Case("add_items", "asyncio", count) for count in (1, 256)),
    Case("connect", "asyncio", 1),
    Case("start", "blocking", 1),
]


def generate_item(index: int) -> str:
    """Return a user's or an assistant's message of ITEM_SIZE bytes."""
    template = '{"role":"user","content":"TEXT"}'
    if index % 2:
        template = (
            '{"id":"msg_1","type":"message","role":"assistant","status":"completed",'
            '"content":[{"type":"output_text","text":"TEXT","annotations":[]}]}'
        )
    return template.replace("TEXT", os.urandom(ITEM_SIZE).hex()[: ITEM_SIZE - len(template) + len("TEXT")])


def run_python(source_directory: str, *arguments: str, standard_input: str = "") -> str:
    environment = {**os.environ, "PYTHONPATH": source_directory}
    return subprocess.check_output([sys.executable, *arguments], input=standard_input, env=environment, text=True)


def create_session(source_directory: str, endpoints: str, session_id: str, item_count: int) -> list[float]:
    """Commit each item separately in a new process. Return the durations of its import and its first commit."""
    items = map(generate_item, range(item_count))
    return list(map(float, run_python(source_directory, "-c", START_SCRIPT, endpoints, session_id, *items).split()))


def run_case(case: Case, source_directory: str, endpoints: str, duration: float) -> str:
    if case.operation == "start":
        runs = [create_session(source_directory, endpoints, str(uuid.uuid4()), 1) for _ in range(9)]
        import_time, commit_time = (statistics.median(column) * 1e3 for column in zip(*runs, strict=True))
        return f"import {import_time:.1f} ms, first commit {commit_time:.1f} ms"
    session_ids = [f"benchmark/{uuid.uuid4()}" for _ in range(case.worker_count)]
    messages = list(map(generate_item, range(5)))
    if case.operation == "get_items":
        for session_id in session_ids:
            create_session(source_directory, endpoints, session_id, HISTORY_ITEM_COUNT)
    job = {
        "endpoints": endpoints,
        "operation": case.operation,
        "session_ids": session_ids,
        "messages": messages,
        "expected_count": HISTORY_ITEM_COUNT if case.operation == "get_items" else len(messages),
        "warmup_s": duration / 4,
        "duration_s": duration,
    }
    worker_path = str(Path(__file__).with_name("benchmark_worker.py"))
    result = json.loads(run_python(source_directory, worker_path, case.interface, standard_input=json.dumps(job)))
    count, median = len(result["latencies_s"]), statistics.median(result["latencies_s"])
    return f"{count / result['elapsed_s']:.0f}/s, p50 {median * 1e3:.2f} ms, CPU {result['cpu_s'] / count * 1e6:.1f} us"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("source_directories", nargs="+", help="directories that contain the package qcommit")
    parser.add_argument("--cases", default="", help="regular expression, such as 'commit asyncio 256'")
    parser.add_argument("--duration", type=float, default=1.0, help="seconds of each run")
    parser.add_argument("--run-count", type=int, default=3)
    options = parser.parse_args()
    nodes = json.loads((options.cluster_directory / "cluster.json").read_text())["nodes"]
    endpoints = ",".join(node["grpc_address"] for node in nodes)
    for case in CASES:
        name = " ".join(map(str, case))
        if re.search(options.cases, name):
            for directory in options.source_directories * options.run_count:
                print(f"{name}, {directory}: {run_case(case, directory, endpoints, options.duration)}", flush=True)


if __name__ == "__main__":
    main()
