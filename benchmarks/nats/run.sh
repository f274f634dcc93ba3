#!/usr/bin/env bash
# Measures NATS JetStream with three replicas that sync every write, under the workload streams.
# Arguments go to the load generator, for example: run.sh -rate 20000
set -euo pipefail
read -ra node_cpus <<<"${NODE_CPUS:-12-15 16-19 20-23}"
port=${PORT:-24220}
directory=$(mktemp -d)
pids=()
trap 'kill "${pids[@]}"; wait; rm -rf "$directory"' EXIT
go build -C "$(dirname "$0")" -buildvcs=false -o "$directory/" . github.com/nats-io/nats-server/v2
cd "$directory"
for index in 0 1 2; do
  cat >"node$index.conf" <<SETTINGS
server_name: node$index
listen: 127.0.0.1:$((port + index))
http: 127.0.0.1:$((port + 6 + index))
jetstream { store_dir: "$directory/node$index", sync_interval: always }
cluster {
  name: benchmark
  listen: 127.0.0.1:$((port + 3 + index))
  routes: [nats://127.0.0.1:$((port + 3)), nats://127.0.0.1:$((port + 4)), nats://127.0.0.1:$((port + 5))]
}
SETTINGS
  taskset -c "${node_cpus[$index]}" ./nats-server -c "node$index.conf" -l "node$index.log" &
  pids+=($!)
done
for index in 0 1 2; do
  curl -sf --retry 30 --retry-all-errors --retry-delay 1 "http://127.0.0.1:$((port + 6 + index))/healthz" >/dev/null
done
taskset -c "${CLIENT_CPUS:-24-31}" ./nats -urls "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" "$@"
