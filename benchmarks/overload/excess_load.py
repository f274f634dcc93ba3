#!/usr/bin/env python3
"""Offers --rate commits/s of remnant, beside a client with 500/s that continues for 5 s afterwards."""

import argparse
import time

from cluster import start_cluster, wait_for_report

parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to qcommit bench.")
parser.add_argument("--rate", type=int, required=True)
parser.add_argument("--seconds", type=int, default=30)
arguments, bench_flags = parser.parse_known_args()

with start_cluster() as cluster:
    start_time = int(time.time()) + 4
    flags = f"--workload append --warmup 0s --start-time {start_time - 1}"
    light = cluster.start_bench(f"{flags} --rate 500 --duration {arguments.seconds + 6}s")
    flags = f"--warmup 0s --start-time {start_time} {' '.join(bench_flags)}"
    report = wait_for_report(cluster.start_bench(f"{flags} --rate {arguments.rate} --duration {arguments.seconds}s"))
    light_report = wait_for_report(light)

rates = [round(second["commits_per_s"]) for second in report["seconds"]]
latency_key = "acknowledged_p99_ms" if "acknowledged_p99_ms" in report else "commit_p99_ms"
print(f"acknowledged {sum(rates) // len(rates)}/s with p99 {report[latency_key]} ms; errors {report['error_counts']}")
print("  scheduling lag p99:", report["latencies"]["scheduling_lag"]["p99_ms"])
print("  thousands acknowledged by second:", *(rate // 1000 for rate in rates))
print("  p99 by second:", *(round(second[latency_key]) for second in report["seconds"]))
light_latencies = [round(second["commit_p99_ms"]) for second in light_report["seconds"][-5:]]
print(f"  light client: p99 {light_report[latency_key]} ms, errors {light_report['error_counts']}", end="; ")
print("p99 by second afterwards:", *light_latencies)
