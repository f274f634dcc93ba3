#!/usr/bin/env bash
# Prints what the nodes of a local cluster spend per commit. It needs perf, and is an observer of local.sh:
#   OBSERVER=benchmarks/costs.sh benchmarks/local.sh --workload fleet
# Packets are all those on loopback, so they include the clients' and the store's.
set -euo pipefail
description=$1/cluster.json
duration=${COSTS_DURATION:-15}
pids=$(jq -r '[.nodes[].pid] | join(",")' "$description")

# print_counters SIGN prints one line of "name value" for each cumulative counter.
print_counters() {
  {
    jq -r '.nodes[] | "http://\(.http_address)/metrics"' "$description" | xargs curl -s
    echo "packets $(</sys/class/net/lo/statistics/tx_packets)"
    awk '$1 == "cpu" {print "steal_ticks", $9}' /proc/stat
  } | awk -v sign="$1" '!/^#/ {printf "%s %f\n", $1, sign * $2}'
}

sleep "${COSTS_DELAY:-10}"
{
  print_counters -1
  perf stat -x' ' -e raw_syscalls:sys_enter,context-switches -p "$pids" -- sleep "$duration" 2>&1 | awk '{print $2, $1}'
  print_counters 1
} | awk -v duration="$duration" '
  {total[$1] += $2}
  END {
    commits = total["qcommit_writes_total"]
    cpu = total["process_cpu_seconds_total"]
    printf "%.2f cores; per commit: %.0f us, %.2f system calls, %.2f context switches, %.2f packets, ", cpu / duration,
      1e6 * cpu / commits, total["raw_syscalls:sys_enter"] / commits, total["context-switches"] / commits,
      total["packets"] / commits
    printf "%.0f bytes in %.1f allocations; sync %.2f ms; steal %.2f cores\n",
      total["go_memstats_alloc_bytes_total"] / commits, total["go_memstats_mallocs_total"] / commits,
      1e3 * total["qcommit_wal_sync_seconds_sum"] / total["qcommit_wal_sync_seconds_count"],
      total["steal_ticks"] / 100 / duration
  }'
