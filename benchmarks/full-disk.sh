#!/usr/bin/env bash
# Lets another file fill the disks of a cluster under load, restarts the nodes, and then frees the space.
# Each disk is a tmpfs in a private mount namespace. Linux only.
#
# Usage: benchmarks/full-disk.sh QCOMMIT FULL_NODE_COUNT [bench flags]
set -euo pipefail
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
  IS_IN_NAMESPACE=1 exec unshare --user --map-root-user --mount "$0" "$@"
fi
qcommit=$1 full_count=$2
shift 2
directory=$(mktemp -d)
export AWS_ACCESS_KEY_ID=test AWS_SECRET_ACCESS_KEY=test AWS_EC2_METADATA_DISABLED=true QCOMMIT_ALLOW_TMPFS=true
trap 'kill -9 $(jobs -rp); wait 2>/dev/null; umount "$directory"/node-?; rm -r "$directory"' EXIT

base_port=${BASE_PORT:-17400}
endpoints=127.0.0.1:$base_port,127.0.0.1:$((base_port + 2)),127.0.0.1:$((base_port + 4))
process_ids=()

start_node() {
  "$qcommit" node --data-dir "$directory/node-$1" --store "s3://qcommit?endpoint=http://127.0.0.1:$((base_port + 6))" \
    --listen "127.0.0.1:$((base_port + 2 * $1))" --http-listen "127.0.0.1:$((base_port + 2 * $1 + 1))" \
    2>>"$directory/node-$1.log" &
  process_ids[$1]=$!
}

report_nodes() {
  for index in 0 1 2; do
    kill -0 "${process_ids[index]}" 2>/dev/null ||
      echo "$1: node $index exited: $(tail -n 1 "$directory/node-$index.log")"
  done
}

"$qcommit" fakestore --listen "127.0.0.1:$((base_port + 6))" >/dev/null &
for index in 0 1 2; do
  mkdir "$directory/node-$index"
  mount -t tmpfs -o size=1g tmpfs "$directory/node-$index"
  start_node "$index"
done
sleep 1
"$qcommit" init --endpoints "$endpoints" >/dev/null
QCOMMIT_WORKLOAD=agent QCOMMIT_DURATION=40s QCOMMIT_WARMUP=1s "$qcommit" bench --endpoints "$endpoints" \
  --fail-on-buffer-full --json "$@" >"$directory/report.json" &
bench_id=$!
sleep 6
for ((index = 0; index < full_count; index++)); do
  cat /dev/zero >"$directory/node-$index/other-file" 2>/dev/null &
done
sleep 15
report_nodes "full disks"
kill -9 "${process_ids[@]}" 2>/dev/null || true
wait "${process_ids[@]}" 2>/dev/null || true
for index in 0 1 2; do start_node "$index"; done
sleep 10
report_nodes "after the restart"
rm "$directory"/node-?/other-file
wait "$bench_id" || echo "bench failed"
echo "waits for space: $(cat "$directory"/node-?.log | grep -c 'writes wait for free space')"
jq -c '{commits_per_s: [.seconds[].commits_per_s], violation_count}' "$directory/report.json"
