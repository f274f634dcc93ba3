"""An upgraded node is killed while it overwrites a removed file, and is rolled back to 0.4.0 (b9f5e58). The sessions
are then deleted. With --control, the node gets SIGTERM."""

import contextlib
import os
import pathlib
import random
import signal
import subprocess
import threading
import time

from harness.cluster import encode_base64
from harness.scenario import create_cluster
from harness.store import Store
from harness.workspace import BINARY, ENVIRONMENT, IS_CONTROL, run_script

MARKER = b"confidential-message"


def find_removed_files(node):
    """Returns the names of the files with MARKER whose only link is the one for the overwrite."""
    names = []
    for path in pathlib.Path(node.data_directory).glob("removed-*"):
        with contextlib.suppress(FileNotFoundError):
            if path.stat().st_nlink == 1 and MARKER in path.read_bytes():
                names.append(path.name)
    return names


def stop_during_overwrite(node):
    deadline = time.monotonic() + 90
    while node.process.poll() is None:
        assert time.monotonic() < deadline, "no removed file with messages appeared in 90 s"
        if any(pathlib.Path(node.data_directory).glob("removed-*")):
            node.process.send_signal(signal.SIGSTOP)
            os.waitpid(node.process.pid, os.WUNTRACED)
            if has_files := find_removed_files(node):
                node.process.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
            node.process.send_signal(signal.SIGCONT)
            if has_files:
                node.process.wait(60)
        time.sleep(0.002)


def run_scenario(workspace):
    old_binary = os.environ["QCOMMIT_OLD_BINARY"]
    flags = ["--flush-interval", "1s", "--erase-deadline", "20s", "--shutdown-delay", "100ms"]
    cluster = create_cluster(workspace, "node", Store(workspace).get_url("data"), flags, [(old_binary,)] * 3)
    subprocess.run([old_binary, "init", "--endpoints", cluster.get_endpoints()], env=ENVIRONMENT, check=True)
    cluster.wait_until_ready()
    node, has_stopped = cluster.nodes[0], threading.Event()
    node.stop_process(signal.SIGTERM)
    node.command = (BINARY,)
    node.start_process()
    cluster.wait_until_ready()

    def write_stream():
        while not has_stopped.wait(0.02):
            message = encode_base64(MARKER + random.randbytes(50_000))
            cluster.commit_messages(f"chat/{random.randrange(10)}", [message], encoding="base64")

    thread = threading.Thread(target=write_stream, daemon=True)
    thread.start()
    stop_during_overwrite(node)
    has_stopped.set()
    node.command = (old_binary,)
    node.start_process()
    thread.join()
    cluster.wait_until_ready()
    cluster.run_command("delete", "--prefix", "chat/")
    time.sleep(40)
    if names := find_removed_files(node):
        return f"after two erase deadlines, {names} have deleted messages"


run_script(run_scenario)
