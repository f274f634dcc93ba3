#!/usr/bin/env python3
"""Limits the store's bandwidth, optionally after an outage, and prints the admitted rate of each second."""

import argparse
import statistics
import time

from cluster import read_metric, set_store_faults, start_cluster, wait_for_report

parser = argparse.ArgumentParser(description=__doc__, epilog="Other flags go to qcommit bench.")
parser.add_argument("--rate", type=int, default=30000)
parser.add_argument("--bytes-per-second", type=int, default=20_000_000)
parser.add_argument("--buffer-limit", default="1GiB")
parser.add_argument("--outage-seconds", type=int, default=0, help="starts after 10 s at full bandwidth")
parser.add_argument("--seconds", type=int, default=300)
arguments, bench_flags = parser.parse_known_args()
outage = range(10, 10 + arguments.outage_seconds)

with start_cluster("--", "--buffer-limit", arguments.buffer_limit) as cluster:
    start_time = int(time.time()) + 3
    bench = cluster.start_bench(
        f"--workload append --rate {arguments.rate} --warmup 0s --duration {arguments.seconds}s "
        f"--start-time {start_time} {' '.join(bench_flags)}"
    )
    fills = []
    for second in range(arguments.seconds):
        samples = []
        for offset in (0, 0.25, 0.5, 0.75):
            time.sleep(max(0, start_time + second + offset - time.time()))
            if offset == 0 and second == outage.stop:
                set_store_faults(cluster, down=False, total_bytes_per_s=arguments.bytes_per_second)
            elif offset == 0 and second == outage.start:
                set_store_faults(cluster, down=True)
            samples += read_metric(cluster, "qcommit_buffer_fill_ratio")
        fills.append(max(samples))
    refusal_count = sum(read_metric(cluster, "qcommit_buffer_full_total"))
    set_store_faults(cluster, total_bytes_per_s=0)
    report = wait_for_report(bench)

rates = [second["commits_per_s"] for second in report["seconds"]]
print("thousands admitted by second:", *(f"{rate / 1000:.1f}" for rate in rates))
print("highest fill by second, in %:", *(round(100 * fill) for fill in fills))
first_second = next(index for index in range(outage.stop, len(rates)) if rates[index] < 0.72 * arguments.rate)
drain_rate = statistics.mean(rates[first_second:])
misses = [index for index in range(first_second, len(rates)) if abs(rates[index] / drain_rate - 1) > 0.2]
print(f"from second {first_second}: mean {drain_rate:.0f}/s; {len(misses)} seconds differ by over 20%:", *misses)
print(f"highest fill {100 * max(fills):.1f}%; {refusal_count:.0f} refusals; errors {report['error_counts']}")
