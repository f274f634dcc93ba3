"""Runs each node in a mount namespace whose /dev/shm is that of a named machine."""

import os
import subprocess
import time

from harness import ENVIRONMENT, Node


def get_shared_memory_directory(node):
    return node.workspace.get_path("shm-" + getattr(node, "machine_name", node.name))


def start_process_on_machine(node):
    """If node.mount_point is set, the node finds its data directory there, as in a container."""
    mount_point = getattr(node, "mount_point", node.data_directory)
    for directory in (get_shared_memory_directory(node), node.data_directory, mount_point):
        os.makedirs(directory, exist_ok=True)
    with open(node.workspace.get_path(node.name + ".log"), "ab") as output:
        node.process = subprocess.Popen(
            [
                "unshare",
                "-m",
                "sh",
                "-c",
                'mount --bind "$1" /dev/shm && mount --bind "$2" "$3" && shift 3 && exec "$@"',
                "-",
                get_shared_memory_directory(node),
                node.data_directory,
                mount_point,
                node.binary,
                "node",
                "--data-dir",
                mount_point,
                "--store",
                node.store_url,
                "--listen",
                node.address,
                "--http-listen",
                f"127.0.0.1:{node.http_port}",
                "--allow-tmpfs",
                *node.flags,
            ],
            env=ENVIRONMENT,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
        )
    node.workspace.processes.append(node.process)


Node.start_process = start_process_on_machine


def wait_for_commit(cluster, timeout, session_id="chat/1"):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if "error" not in cluster.call_api("commit", session_id=session_id, messages=["probe"]):
            return True
        time.sleep(0.3)
    return False
