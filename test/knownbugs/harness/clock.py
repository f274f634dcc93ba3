"""An adjustable wall clock. It needs faketime and a dynamically linked qemu-x86_64."""

import email.utils
import http.client
import http.server
import os
import time

from harness.scenario import start_cluster
from harness.workspace import BINARY, wait_until


class Clock:
    """command runs the unchanged binary with this wall clock. Its monotonic clock is not affected."""

    def __init__(self, workspace, name="clock"):
        self.path = workspace.get_path(name)
        self.write_offset(0)
        # faketime fails if a killed process with the same ID has left its semaphore.
        library = wait_until(
            lambda: os.popen("faketime -m -f +0 printenv LD_PRELOAD").read().strip(), 10, "the library of faketime"
        )
        self.command = [
            "env",
            f"LD_PRELOAD={library}",
            f"FAKETIME_TIMESTAMP_FILE={self.path}",
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            "FAKETIME_DISABLE_SHM=1",
            "qemu-x86_64",
            BINARY,
        ]

    def write_offset(self, offset_seconds):
        with open(self.path + ".tmp", "w") as file:
            file.write(f"{offset_seconds:+d}\n")
        os.replace(file.name, self.path)

    def set_offset(self, nodes, offset_seconds):
        self.write_offset(offset_seconds)
        wait_until(
            lambda: all(abs(measure_offset(node) - offset_seconds) < 5 for node in nodes),
            20,
            f"clock offset of {offset_seconds} s",
        )


def start_cluster_with_clock(workspace, flags=(), partition_count=3):
    """Returns a cluster and the Clock of its first node."""
    clock = Clock(workspace)
    # All nodes are emulated, because a single slow one would lose its leaderships.
    commands = [clock.command, *[Clock(workspace, "correct-clock").command] * 2]
    return start_cluster(workspace, flags, partition_count, commands), clock


def measure_offset(node):
    """Returns the Date header of an HTTP response of node minus the real time, in seconds."""
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=10)
    connection.request("GET", "/readyz")
    date = connection.getresponse().getheader("Date")
    connection.close()
    return email.utils.parsedate_to_datetime(date).timestamp() - time.time()
