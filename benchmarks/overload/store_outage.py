#!/usr/bin/env python3
"""Stops the store under load, kills a node in the middle, and reports latency, memory, disk use and the drain."""

import argparse
import contextlib
import os
import shutil
import signal
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator

from cluster import QCOMMIT, Cluster, Report, read_metric, set_store_faults, start_cluster, wait_for_report

# A backlog has drained once its oldest commit is as young as with a healthy store, and its tables are gone.
DRAINED_AGE_SECONDS = 20
# The seconds after the kill that are reported as a phase of their own.
RESTART_SECONDS = 15
SAMPLE_INTERVAL_SECONDS = 10


@contextlib.contextmanager
def restart_node(cluster: Cluster, empties_disk: bool) -> Iterator[float]:
    """Kills the first node, starts it again on the same cores, and yields the seconds until it is ready."""
    node = cluster.nodes[0]
    cpus = ",".join(map(str, os.sched_getaffinity(node["pid"])))
    command = ["taskset", "-c", cpus, *node["command"]]
    os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    if empties_disk:
        shutil.rmtree(node["data_dir"])
    start_time = time.monotonic()
    log_path = cluster.directory / "restarted.log"
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        node["pid"] = process.pid
        try:
            while not is_ready(node["http_address"]):
                if process.poll() is not None:
                    raise SystemExit(f"the restarted node has exited:\n{log_path.read_text()}")
                time.sleep(0.05)
            yield time.monotonic() - start_time
        finally:
            process.terminate()


def is_ready(http_address: str) -> bool:
    try:
        urllib.request.urlopen(f"http://{http_address}/readyz").close()
    except OSError:
        return False
    return True


def is_drained(cluster: Cluster, backlog_age_seconds: float) -> bool:
    return backlog_age_seconds < DRAINED_AGE_SECONDS and not any(cluster.directory.glob("**/backlog/*"))


def get_buffer_disk_bytes(cluster: Cluster) -> float:
    """Returns the mean size of a node's log and backlog index."""
    total_bytes = 0
    for path in [*cluster.directory.glob("**/wal/*"), *cluster.directory.glob("**/backlog/*")]:
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes / len(cluster.nodes)


def print_sample(cluster: Cluster, second: int) -> None:
    status = subprocess.run([QCOMMIT, "status", *cluster.client_flags], capture_output=True, text=True, check=False)
    backlog = " ".join(line for line in status.stdout.splitlines() if line.startswith(("Backlog", "Forecast")))
    memory_mib = [round(size / 2**20) for size in read_metric(cluster, "process_resident_memory_bytes")]
    disk_gb = get_buffer_disk_bytes(cluster) / 1e9
    print(f"{second:5} s  memory {memory_mib} MiB  disk {disk_gb:.2f} GB  {backlog}", flush=True)


def print_phase(name: str, seconds: list[Report]) -> None:
    if seconds:
        p99s = sorted(second["commit_p99_ms"] for second in seconds)
        print(
            f"{name:8} {len(p99s):5} s  p99 of the median second {statistics.median(p99s):.1f} ms, "
            f"of the 90th percentile {p99s[len(p99s) * 9 // 10]:.1f} ms, of the worst {p99s[-1]:.1f} ms"
        )


parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to qcommit bench.")
parser.add_argument("--rate", type=int, default=30000)
parser.add_argument("--healthy-seconds", type=int, default=60)
parser.add_argument("--outage-seconds", type=int, default=1200)
parser.add_argument("--recovery-seconds", type=int, default=420, help="load after the outage")
parser.add_argument("--empty-disk", action="store_true", help="remove the data directory of the killed node")
parser.add_argument("--verify-share", type=float, default=1, help="part of the sessions that is read at the end")
parser.add_argument("--node-flags", default="", help="space-separated flags for qcommit node")
arguments, bench_flags = parser.parse_known_args()
outage = range(arguments.healthy_seconds, arguments.healthy_seconds + arguments.outage_seconds)
kill_second = outage[len(outage) // 2]
end_second = outage.stop + arguments.recovery_seconds

with start_cluster("--", *arguments.node_flags.split()) as cluster, contextlib.ExitStack() as processes:
    start_time = int(time.time()) + 3
    bench = cluster.start_bench(
        f"--workload append --rate {arguments.rate} --warmup 0s --duration {end_second}s "
        f"--fail-on-buffer-full --start-time {start_time} {' '.join(bench_flags)}",
        verify_share=arguments.verify_share,
    )
    processes.callback(bench.kill)
    drained_second = None
    peak_memory_mib = 0
    for second in range(end_second):
        time.sleep(max(0, start_time + second - time.time()))
        if bench.poll():
            raise SystemExit("qcommit bench has failed")
        peak_memory_mib = max(peak_memory_mib, cluster.get_peak_memory_mib())
        # This reads the metrics in every phase, so that the cost of the reads is not attributed to the drain.
        backlog_age_seconds = max(read_metric(cluster, "qcommit_oldest_unflushed_seconds"))
        if second == outage.start:
            set_store_faults(cluster, down=True)
        elif second == kill_second:
            restart_seconds = processes.enter_context(restart_node(cluster, arguments.empty_disk))
        elif second == outage.stop:
            initial_age_seconds = backlog_age_seconds
            disk_bytes = get_buffer_disk_bytes(cluster)
            set_store_faults(cluster, down=False)
        elif second > outage.stop and drained_second is None and is_drained(cluster, backlog_age_seconds):
            final_age_seconds = backlog_age_seconds
            drained_second = int(time.time()) - start_time
        if second % SAMPLE_INTERVAL_SECONDS == 0:
            print_sample(cluster, second)
    print("verifying the sessions; the store's limit on GETs makes that take minutes", flush=True)
    report = wait_for_report(bench)
    print(f"verified the sessions in {time.time() - start_time - end_second:.0f} s")

seconds = report["seconds"]
print_phase("healthy", seconds[outage.start // 4 : outage.start])
print_phase("outage", seconds[outage.start : kill_second - 1] + seconds[kill_second + RESTART_SECONDS : outage.stop])
print_phase("restart", seconds[kill_second - 1 : kill_second + RESTART_SECONDS])
print_phase("drain", seconds[outage.stop : drained_second])
print(f"peak memory {peak_memory_mib} MiB; {disk_bytes / 1e9:.2f} GB per disk at the end of the outage")
print(f"the killed node was ready {restart_seconds:.1f} s after its start")
print(f"errors {report['error_counts']}; {report['acknowledged_count']} commits; {report['read_verification']}")
if drained_second is None:
    raise SystemExit(f"the backlog has not drained within --recovery-seconds {arguments.recovery_seconds}")
drain_seconds = drained_second - outage.stop
flushed_seconds = initial_age_seconds + drain_seconds - final_age_seconds
print(f"drained in {drain_seconds} s, at {flushed_seconds / drain_seconds:.1f} times the inflow")
if report["error_counts"]:
    raise SystemExit("commits have failed")
