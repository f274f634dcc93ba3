"""Steps that several scripts share."""

import shutil
import signal
import sys

from harness import log


def get_variant(*names):
    return sys.argv[sys.argv.index("--variant") + 1] if "--variant" in sys.argv else names[0]


def corrupt_object(store, key):
    content = bytearray(store.get_object(key))
    content[len(content) // 2] ^= 1
    store.put_object(key, content)


def get_problem_codes(cluster):
    return sorted({problem["code"] for problem in cluster.get_status().get("problems", [])})


def log_result(name, result):
    log(f"{name}: exit status {result.returncode}\n{result.stdout[-1500:]}{result.stderr[-1500:]}")
    return result


def snapshot_disks(cluster):
    """Returns a crash-consistent copy of each data directory."""
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGSTOP)
    directories = [shutil.copytree(node.data_directory, node.data_directory + "-snapshot") for node in cluster.nodes]
    for node in cluster.nodes:
        node.process.send_signal(signal.SIGCONT)
    return directories
