#!/usr/bin/env bash
# Runs one benchmark on a new cluster of 3 nodes with 4 pinned cores each, and prints its JSON report.
# Arguments go to "qcommit bench", for example: benchmarks/local.sh --workload append --rate 300000
# SECURE=1 turns on TLS and tokens. LOAD is a command that replaces "qcommit bench".
set -euo pipefail
qcommit=${QCOMMIT:-bin/qcommit}
directory=$(mktemp -d)
export AWS_ACCESS_KEY_ID=fake AWS_SECRET_ACCESS_KEY=fake AWS_EC2_METADATA_DISABLED=true

dev_flags=() scheme=http
if [[ ${SECURE:-0} == 1 ]]; then
  dev_flags=(--secure) scheme=https
  export QCOMMIT_TLS_CA=$directory/credentials/ca.crt QCOMMIT_TOKEN_FILE=$directory/credentials/admin.token
fi
if [[ -n ${STORE_FLAGS:-} ]]; then dev_flags+=(--store-flags "$STORE_FLAGS"); fi
read -ra node_flags <<<"${NODE_FLAGS:-}"
"$qcommit" dev --dir "$directory" --node-cpus "${NODE_CPUS:-12-15 16-19 20-23}" --store-cpus "${STORE_CPUS:-10-11}" \
  "${dev_flags[@]}" --store-in-memory -- "${node_flags[@]}" >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster.json ]]; do
  kill -0 $dev_pid
  sleep 0.1
done
endpoints=$(grep -oP '"grpc_address": *"\K[^"]+' "$directory/cluster.json" | paste -sd,)
QCOMMIT_HTTP_URLS=$(grep -oP '"http_address": *"\K[^"]+' "$directory/cluster.json" | sed "s|^|$scheme://|" | paste -sd,)
export QCOMMIT_HTTP_URLS

# OBSERVER is a command that runs beside the load, with the cluster's directory as its argument.
if [[ -n ${OBSERVER:-} ]]; then $OBSERVER "$directory" >&2 & fi
read -ra load <<<"${LOAD:-$qcommit bench --json}"
taskset -c "${CLIENT_CPUS:-24-31}" "${load[@]}" --endpoints "$endpoints" "$@"
if [[ -n ${WAIT_FOR_OBSERVER:-} ]]; then wait $!; fi
