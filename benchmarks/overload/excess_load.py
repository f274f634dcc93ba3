#!/usr/bin/env python3
"""Offers each rate to a new cluster, beside a client with 500 commits/s that continues for 6 s afterwards."""

import argparse
import time

from cluster import start_cluster, wait_for_report

RECOVERY_SECONDS = 6


def run_rate(rate: int, seconds: int, bench_flags: list[str]) -> None:
    with start_cluster() as cluster:
        start_time = int(time.time()) + 4
        flags = f"--workload append --warmup 0s --start-time {start_time - 1}"
        light = cluster.start_bench(f"{flags} --rate 500 --duration {1 + seconds + RECOVERY_SECONDS}s")
        flags = f"--warmup 0s --start-time {start_time} {' '.join(bench_flags)}"
        report = wait_for_report(cluster.start_bench(f"{flags} --rate {rate} --duration {seconds}s"))
        light_report = wait_for_report(light)
        peak_memory = cluster.get_peak_memory_mib()
        stages = cluster.get_slow_stages_ms()

    rates = [round(second["commits_per_s"]) for second in report["seconds"]]
    print(f"offered {rate}/s: acknowledged {sum(rates) // len(rates)}/s", end=" ")
    print(f"with p99 {report['acknowledged_p99_ms']:.0f} ms; errors {report['error_counts']}; {peak_memory} MiB")
    print(f"  scheduling lag p99: {report['latencies']['scheduling_lag']['p99_ms']:.0f}")
    print("  queue+execution of the last slow requests:", *(f"{queue}+{rest}" for queue, rest in stages[-8:]))
    print("  thousands by second:", *(rate // 1000 for rate in rates))
    print(f"  light client: p99 {light_report['acknowledged_p99_ms']:.0f}, errors {light_report['error_counts']}",
          end="")
    recovery = light_report["seconds"][-RECOVERY_SECONDS:]
    print("; p99 afterwards:", *(round(second["commit_p99_ms"]) for second in recovery), flush=True)


parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to qcommit bench.")
parser.add_argument("--rate", type=int, nargs="+", required=True, help="commits per second")
parser.add_argument("--seconds", type=int, default=30)
arguments, other_flags = parser.parse_known_args()
for offered_rate in arguments.rate:
    run_rate(offered_rate, arguments.seconds, other_flags)
