#!/usr/bin/env bash
# Times each operation through each interface on a new cluster of 3 nodes with 4 pinned cores each.
# Requires `make build`, the environment of sdk/python/check.sh and `npm ci` in sdk/typescript.
# Arguments go to the driver, for example: run.sh -interfaces go,http -cases '^read'
set -euo pipefail
cd "$(dirname "$0")/../.."
directory=$(mktemp -d)
go build -buildvcs=false -o "$directory/driver" ./benchmarks/interfaces
if [[ -d sdk/typescript/node_modules ]]; then npm run --silent --prefix sdk/typescript build; fi

bin/qcommit dev --dir "$directory" --node-cpus "${NODE_CPUS:-12-15 16-19 20-23}" --store-cpus "${STORE_CPUS:-8-11}" \
  --store-in-memory >/dev/null &
dev_pid=$!
trap 'kill $dev_pid; wait; rm -rf "$directory"' EXIT
until [[ -f $directory/cluster.json ]]; do
  kill -0 $dev_pid
  sleep 0.1
done
taskset -c "${CLIENT_CPUS:-24-31}" "$directory/driver" -cluster "$directory" "$@"
