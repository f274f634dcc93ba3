#!/usr/bin/env python3
"""Runs remnant at 2,000 commits/s beside each disturbance in turn, and prints the latencies of remnant."""

import argparse
import asyncio
import base64
import contextlib
import json
import os
import resource
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

from cluster import QCOMMIT, Cluster, start_cluster, wait_for_report

SECONDS = int(os.environ.get("DURATION_SECONDS", 15))
VICTIM_CPUS = os.environ.get("VICTIM_CPUS", "7")
DISTURBANCE_CPUS = os.environ.get("DISTURBANCE_CPUS", "8-9")
GREEDY_FLAGS = os.environ.get("GREEDY_FLAGS", "--rate 150000 --payload random")
GREETINGS = {
    "idle-silent": ("grpc_address", b""),
    "idle-framed": ("grpc_address", b"\xc8QC1\0\0\0\0"),
    "idle-grpc": ("grpc_address", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0"),
    "idle-http": ("http_address", b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"),
}


def encode_request(operation: str, **fields: Any) -> bytes:
    body = json.dumps(fields)
    headers = f"Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    return f"POST /v1/{operation} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


def time_request(cluster: Cluster, operation: str, **fields: Any) -> str:
    url = f"http://{cluster.nodes[0]['http_address']}/v1/{operation}"
    request = urllib.request.Request(url, json.dumps(fields).encode(), {"Content-Type": "application/json"})
    start_time = time.monotonic()
    try:
        urllib.request.urlopen(request).read()
    except OSError as error:
        return f"failed ({error})"
    return f"{1000 * (time.monotonic() - start_time):.0f} ms"


def open_connection(cluster: Cluster, address_key: str, greeting: bytes) -> socket.socket:
    host, port = cluster.nodes[0][address_key].split(":")
    connection = socket.create_connection((host, int(port)), timeout=10)
    with contextlib.suppress(OSError):
        connection.sendall(greeting)
    return connection


def is_answered(cluster: Cluster, name: str) -> bool:
    with contextlib.suppress(OSError), open_connection(cluster, *GREETINGS[name]) as connection:
        return bool(connection.recv(1))
    return False


async def repeat_lists(cluster: Cluster) -> int:
    list_count = 0

    async def run_connection() -> None:
        nonlocal list_count
        reader, writer = await asyncio.open_connection(sock=open_connection(cluster, "http_address", b""))
        with contextlib.closing(writer):
            while True:
                writer.write(encode_request("list"))
                headers = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(headers.split(b"Content-Length: ")[1].split()[0]))
                list_count += headers.startswith(b"HTTP/1.1 200")

    await asyncio.wait([asyncio.create_task(run_connection()) for _ in range(2000)], timeout=SECONDS)
    return list_count


@contextlib.contextmanager
def disturb_cluster(cluster: Cluster, name: str) -> Iterator[str]:
    connections = []
    if name in GREETINGS:
        connections = [open_connection(cluster, *GREETINGS[name]) for _ in range(10_000)]
        time.sleep(0.3)
        refused = [other for other in GREETINGS if other != "idle-silent" and not is_answered(cluster, other)]
        yield f"protocols that refuse new clients: {refused}"
    elif name in ("none", "tls"):
        yield "no disturbance"
    elif name == "lists":
        yield f"{asyncio.run(repeat_lists(cluster)) // SECONDS} lists/s"
    elif name == "downloads":
        request = encode_request("read", session_id="large", encoding="base64")
        connections = [open_connection(cluster, "http_address", request) for _ in range(20)]
        time.sleep(1)
        yield "another large read: " + time_request(cluster, "read", session_id="large", encoding="base64")
    else:
        cluster.client_flags[-1] = f"{cluster.directory}/greedy.token"
        flags = f"{GREEDY_FLAGS} --request-timeout 2s"
        report = wait_for_report(cluster.start_bench(f"{flags} --warmup 0s --duration {SECONDS}s", DISTURBANCE_CPUS))
        yield f"the greedy token: {report['commits_per_s']:.0f}/s, errors {report['error_counts']}"
    for connection in connections:
        connection.close()


def add_greedy_token(cluster: Cluster) -> None:
    credentials = cluster.directory / "credentials"
    command = f"credentials add-token greedy --role read-write --credentials-dir {credentials}"
    (cluster.directory / "greedy.token").write_bytes(subprocess.check_output([QCOMMIT, *command.split()]))
    cluster.client_flags += ["--tls-ca", f"{credentials}/ca.crt", "--token-file", f"{credentials}/admin.token"]


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("names", nargs="+", choices=["none", "tls", "token", "lists", "downloads", *GREETINGS])
os.environ.setdefault("NODE_CPUS", "0-1 2-3 4-5")
os.environ.setdefault("STORE_CPUS", "6")
subprocess.run(["taskset", "-pc", DISTURBANCE_CPUS, str(os.getpid())], check=True, stdout=subprocess.DEVNULL)
descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))

for name in parser.parse_args().names:
    with start_cluster(f"--secure={name in ('tls', 'token')}") as cluster:
        if name in ("tls", "token"):
            add_greedy_token(cluster)
        elif name == "downloads":
            messages = [base64.b64encode(os.urandom(4 << 20)).decode()] * 2
            time_request(cluster, "commit", session_id="large", messages=messages, encoding="base64")
        start_time = int(time.time()) + 2
        flags = f"--rate 2000 --warmup 1s --duration {SECONDS}s --start-time {start_time}"
        victim = cluster.start_bench(flags, VICTIM_CPUS)
        time.sleep(start_time + 1 - time.time())
        with disturb_cluster(cluster, name) as result:
            report = wait_for_report(victim)
    read_latency = report["latencies"]["tail_read"]
    print(f"{name}: commit p99 {report['commit_p99_ms']} ms, slowest read {read_latency['max_ms']} ms", end=", ")
    print(f"{report['error_count']} errors; {result}; p99 by second:", end=" ")
    print(*(round(second["commit_p99_ms"]) for second in report["seconds"]), flush=True)
