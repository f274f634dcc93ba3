#!/usr/bin/env bash
# Times a first backup, a restore and an export with COUNT processes. Each connection to the fake store
# is slow, so that the connections limit a process instead of this machine's cores.
set -euo pipefail
count=${1:?usage: benchmarks/backup-workers.sh COUNT}
qcommit=${QCOMMIT:-bin/qcommit}
export AWS_ACCESS_KEY_ID=fake AWS_SECRET_ACCESS_KEY=fake AWS_EC2_METADATA_DISABLED=true
directory=$(mktemp -d)
description=$directory/cluster.json
"$qcommit" dev --dir "$directory" --store-in-memory -- --disk-cache 0 >/dev/null &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -rf "$directory"' EXIT
until [[ -e $description ]]; do
  kill -0 "$cluster_pid"
  sleep 0.1
done
endpoints=$(jq -r '[.nodes[].grpc_address] | join(",")' "$description")
store=$(jq -r .store.url "$description")
control=$(jq -r .store.endpoint "$description")/_fakestore

count_puts() { curl -fsS "$control/stats" | jq .calls.PutObject; }

# get_url NAME prints the URL of a sibling prefix of the cluster's.
get_url() { echo "${store/\?/-$1?}"; }

# run_with_workers ARGUMENT... runs the main process beside COUNT - 1 workers.
run_with_workers() {
  local pids=() index pid
  for ((index = 1; index < count; index++)); do
    "$qcommit" "$@" --worker &
    pids+=($!)
  done
  "$qcommit" "$@"
  for pid in "${pids[@]}"; do wait "$pid"; done
}

export_shards() {
  seq 0 $((count - 1)) | xargs -P "$count" -I INDEX "$qcommit" export --store "$store" --shard "INDEX/$count"
}

# print_duration NAME COMMAND... ends the script if the command fails. Its progress goes to standard error.
print_duration() {
  local start_time=$SECONDS
  "${@:2}" >/dev/null
  echo "$1: $((SECONDS - start_time)) s"
}

"$qcommit" bench --endpoints "$endpoints" --workload resume --preload --payload random \
  --sessions "${SESSION_COUNT:-6000}" --stored-commits 100 --stored-commit-size 10000 >/dev/null
"$qcommit" flush --endpoints "$endpoints" >/dev/null
# The merges of an idle partition start 25 s after its last flush.
put_count=0
while [[ $put_count != "$(count_puts)" ]]; do
  put_count=$(count_puts)
  sleep 30
done
curl -fsS -X PUT -d '{"connection_bytes_per_s": 5000000}' "$control/faults" >/dev/null
backups=$(get_url backups)
print_duration backup run_with_workers backup --store "$store" --to "$backups"
print_duration restore run_with_workers backup restore --from "$backups" --backup latest --to "$(get_url restored)"
print_duration export export_shards
"$qcommit" backup list --from "$backups"
