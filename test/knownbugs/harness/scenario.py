"""The setup and the requests that several scripts share."""

import asyncio
import http.client
import os
import subprocess
import sys
import time
import urllib.parse

import qcommit

from harness.cluster import Cluster, Node
from harness.store import Store
from harness.workspace import BINARY, send_request, wait_until

SMALL_CACHES = ["--disk-cache", "64MiB", "--memory-cache", "32MiB"]


def create_cluster(workspace, name, store_url, flags=(), commands=((BINARY,),) * 3):
    """Returns a cluster that is not initialized, with one running node for each of commands."""
    cluster = Cluster(workspace, name, [], [*SMALL_CACHES, *flags])
    cluster.store_url = store_url
    for index, command in enumerate(commands):
        cluster.nodes.append(Node(workspace, f"{name}-{index}", store_url, cluster.flags, command))
    for node in cluster.nodes:
        node.flags += ["--join", cluster.get_endpoints()]
        wait_until(lambda: send_request(node.http_port, "GET", "/readyz"), 60, f"start of {node.name}")
    return cluster


def start_cluster(workspace, flags=(), partition_count=3, commands=((BINARY,),) * 3, name="node"):
    """Returns an initialized cluster, whose attribute store is a new Store without failures."""
    store = Store(workspace, failure_rate=0)
    cluster = create_cluster(workspace, name, store.get_url(name), flags, commands)
    cluster.store = store
    cluster.initialize_nodes("--partitions", str(partition_count))
    return cluster


def send_commits(cluster, session_ids, message_size, commit_count, batch_interval_seconds=0):
    """Commits random messages to session_ids in turn, in concurrent batches of 100."""

    async def send_batches():
        async with qcommit.AsyncClient(cluster.get_endpoints()) as client:
            for start in range(0, commit_count, 100):
                batch_ids = [session_ids[index % len(session_ids)] for index in range(start, start + 100)]
                commits = [client.commit(session_id, [os.urandom(message_size)]) for session_id in batch_ids]
                await asyncio.gather(asyncio.sleep(batch_interval_seconds), *commits)

    asyncio.run(send_batches())


def read_first_cursor(node, **parameters):
    """Returns the HTTP status of a watch, and the ID of its first event, which is None after an error."""
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=90)
    try:
        connection.request("GET", "/v1/watch?" + urllib.parse.urlencode(parameters))
        response = connection.getresponse()
        if response.status != 200:
            return response.status, None
        return 200, next(line[4:].strip().decode() for line in response if line.startswith(b"id: "))
    finally:
        connection.close()


def count_sessions_at(cluster, prefix, monotonic_time):
    """Waits until monotonic_time, and returns the number of sessions with prefix."""
    time.sleep(max(0, monotonic_time - time.monotonic()))
    page = wait_until(lambda: "sessions" in (result := cluster.call_api("list", prefix=prefix)) and result, 5, "list")
    return len(page["sessions"])


def start_program(workspace, language, source, *arguments):
    """Starts a client with piped output. In both languages, source has the names qcommit and args."""
    if language == "python":
        command = [sys.executable, "-c", f"import sys, qcommit\nargs = sys.argv[1:]\n{source}"]
    else:
        imports = 'import * as qcommit from "./sdk/typescript/dist/index.js";\nconst args = process.argv.slice(1);'
        command = ["node", "--input-type=module", "-e", f"{imports}\n{source}"]
    workspace.processes.append(subprocess.Popen([*command, *map(str, arguments)], stdout=subprocess.PIPE, text=True))
    return workspace.processes[-1]
