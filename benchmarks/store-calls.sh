#!/usr/bin/env bash
# Prints the store calls of a local cluster in each window of WINDOW_SECONDS, with the figures that explain them.
# It is an observer of local.sh, and ends with the cluster:
#   OBSERVER=benchmarks/store-calls.sh benchmarks/local.sh --workload fleet
set -euo pipefail
description=$1/cluster.json
window_seconds=${WINDOW_SECONDS:-18}
mapfile -t metrics_urls < <(jq -r '.nodes[] | "http://\(.http_address)/metrics"' "$description")
store_url=$(jq -r .store.endpoint "$description")/_fakestore/stats

# print_samples prints the cumulative counters every 2 s. The line "time" ends a sample.
print_samples() {
  while curl -sf "$store_url" | jq -r '.calls | to_entries[] | "\(.key) \(.value)"' &&
    curl -sf --fail-early "${metrics_urls[@]}" |
    grep -E '^(process_cpu|qcommit_(cache|elections|oldest_unfl|writes))'; do
    awk '$1 == "cpu" {print "steal_ticks", $9}' /proc/stat
    echo "time $EPOCHREALTIME"
    sleep 2
  done
}

print_samples | awk -v window_seconds="$window_seconds" '
  function get_increase(name) { return current[name] - previous[name] }
  function get_rate(name) { return get_increase(name) / get_increase("time") }
  function print_window() {
    printf "%.0f s: %.0f commits/s; %.0f calls/s (%.0f GET, %.0f PUT, %.0f LIST); %.0f misses/s; ",
      current["time"] - start_time, get_rate("qcommit_writes_total"), get_rate("calls"), get_rate("GetObject"),
      get_rate("PutObject"), get_rate("ListObjectsV2"), get_rate("qcommit_cache_reads_total{tier=\"store\"}")
    printf "%.0f MB/s not cached; %d elections; unflushed %.1f s; %.1f cores; steal %.1f\n",
      get_rate("qcommit_cache_disk_discarded_bytes_total") / 1e6, get_increase("qcommit_elections_won_total"),
      max_age, get_rate("process_cpu_seconds_total"), get_rate("steal_ticks") / 100
    fflush()
  }
  {current[$1] += $2}
  /^[A-Z]/ {current["calls"] += $2}
  $1 == "qcommit_oldest_unflushed_seconds" && $2 > max_age {max_age = $2}
  $1 == "time" {
    if (get_increase("time") >= window_seconds) {
      if (start_time) print_window(); else start_time = $2
      for (name in current) previous[name] = current[name]
      max_age = 0
    }
    delete current
  }'
