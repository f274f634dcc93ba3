"""An adjustable wall clock. It needs faketime and a dynamically linked qemu-x86_64."""

import email.utils
import http.client
import http.server
import os
import subprocess
import time

from harness.workspace import BINARY, wait_until


class Clock:
    """command runs the unchanged binary with this wall clock. Its monotonic clock is not affected."""

    def __init__(self, workspace):
        self.path = workspace.get_path("clock")
        self.write_offset(0)
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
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


def measure_offset(node):
    """Returns the Date header of an HTTP response of node minus the real time, in seconds."""
    connection = http.client.HTTPConnection("127.0.0.1", node.http_port, timeout=10)
    connection.request("GET", "/readyz")
    date = connection.getresponse().getheader("Date")
    connection.close()
    return email.utils.parsedate_to_datetime(date).timestamp() - time.time()
