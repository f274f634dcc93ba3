"""A temporary cluster of three nodes, and load generators for it. The variables are those of local.sh."""

import contextlib
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

QCOMMIT = os.environ.get("QCOMMIT", "bin/qcommit")
CLIENT_CPUS = os.environ.get("CLIENT_CPUS", "4-9")
os.environ.update(AWS_ACCESS_KEY_ID="fake", AWS_SECRET_ACCESS_KEY="fake", AWS_EC2_METADATA_DISABLED="true")

Report = dict[str, Any]


class Cluster:
    def __init__(self, directory: Path) -> None:
        description = json.loads((directory / "cluster.json").read_text())
        self.directory = directory
        self.nodes = description["nodes"]
        self.store_endpoint = description["store"]["endpoint"]
        self.client_flags = ["--endpoints", ",".join(node["grpc_address"] for node in self.nodes)]

    def start_bench(self, flags: str, cpus: str = CLIENT_CPUS, verify_share: float = 0.01) -> subprocess.Popen[bytes]:
        command = [QCOMMIT, "bench", "--json", f"--verify-share={verify_share}", *self.client_flags, *flags.split()]
        return subprocess.Popen(["taskset", "-c", cpus, *command], stdout=subprocess.PIPE)

    def get_peak_memory_mib(self) -> int:
        statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in self.nodes]
        return max(int(status.split("VmHWM:")[1].split()[0]) for status in statuses) // 1024

    def get_slow_stages_ms(self) -> list[tuple[int, int]]:
        """Returns the queue and execution times of the first node's slow log."""
        lines = (self.directory / "node-0.log").read_text().splitlines()
        records = [json.loads(line) for line in lines if '"log":"slow"' in line]
        return [(record["queue"] // 10**6, (record["duration"] - record["queue"]) // 10**6) for record in records]


def set_store_faults(cluster: Cluster, **faults: int) -> None:
    url = cluster.store_endpoint + "/_fakestore/faults"
    urllib.request.urlopen(urllib.request.Request(url, json.dumps(faults).encode(), method="PUT")).close()


def read_metric(cluster: Cluster, name: str) -> list[float]:
    pages = [urllib.request.urlopen(f"http://{node['http_address']}/metrics").read().decode() for node in cluster.nodes]
    return [float(value) for page in pages for value in re.findall(rf"^{name} (.+)$", page, re.MULTILINE)]


def wait_for_report(bench: subprocess.Popen[bytes]) -> Report:
    report: Report = json.loads(bench.communicate()[0])
    if report["violation_count"]:
        raise SystemExit(f"violations: {report['violations']}")
    return report


@contextlib.contextmanager
def start_cluster(*dev_flags: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        command = [QCOMMIT, "dev", "--dir", directory, "--store-in-memory"]
        command += ["--node-cpus", os.environ.get("NODE_CPUS", "0 1 2")]
        command += ["--store-cpus", os.environ.get("STORE_CPUS", "3")]
        with subprocess.Popen([*command, *dev_flags], stdout=subprocess.DEVNULL) as process:
            try:
                while process.poll() is None and not Path(directory, "cluster.json").exists():
                    time.sleep(0.1)
                time.sleep(2)  # The leaderships spread over the nodes.
                yield Cluster(Path(directory))
            finally:
                process.terminate()
