#!/usr/bin/env bash
# Measures PostgreSQL 15 to 18 with a commit synced on 2 of 3 replicas. initdb and pg_ctl
# must be on PATH. Arguments go to the load generator, for example: run.sh -rate 30000
# WAL_SEGMENT_COUNT segments of 16 MiB are preallocated; each holds about 9,000 commits.
# POSTGRES_SETTINGS holds additional lines of postgresql.conf.
set -euo pipefail
read -ra node_cpus <<<"${NODE_CPUS:-12-15 16-19 20-23}"
port=${PORT:-25430}
directory=$(mktemp -d)
go build -C "$(dirname "$0")" -buildvcs=false -o "$directory/load" .
cd "$directory"

# PostgreSQL refuses to run as root.
run_unprivileged() {
  if ((EUID == 0)); then setpriv --reuid nobody --regid nogroup --clear-groups "$@"; else "$@"; fi
}
((EUID != 0)) || chown nobody .

remove_cluster() {
  for index in 0 1 2; do run_unprivileged pg_ctl stop -D "node$index" -m immediate >/dev/null 2>&1 || true; done
  rm -rf "$directory"
}
trap remove_cluster EXIT

start_node() {
  run_unprivileged taskset -c "${node_cpus[$1]}" pg_ctl start -s -D "node$1" -l "node$1.log" \
    -o "-p $((port + $1)) -c cluster_name=node$1"
}

# PostgreSQL 18 enables page checksums by default. Earlier versions lack the option.
initdb_flags=(--locale C --auth trust --no-sync)
if [[ $(initdb --help) == *--no-data-checksums* ]]; then initdb_flags+=(--no-data-checksums); fi
run_unprivileged initdb -D node0 -U postgres "${initdb_flags[@]}" >/dev/null
# No checkpoint, vacuum or buffer eviction runs during a measurement.
cat >>node0/postgresql.conf <<SETTINGS
unix_socket_directories = ''
synchronous_standby_names = 'ANY 1 (node1, node2)'
max_connections = 1100
shared_buffers = 4GB
wal_buffers = 64MB
min_wal_size = 8GB
max_wal_size = 32GB
checkpoint_timeout = 1h
autovacuum = off
${POSTGRES_SETTINGS:-}
SETTINGS
for index in 1 2; do
  cp -a node0 "node$index"
  run_unprivileged touch "node$index/standby.signal"
  echo "primary_conninfo = 'host=127.0.0.1 port=$port user=postgres'" >>"node$index/postgresql.conf"
done
# A long-running server reuses its WAL segments, so it does not pay for their allocation.
for ((segment = 2; segment < ${WAL_SEGMENT_COUNT:-200}; segment++)); do
  for index in 0 1 2; do printf 'node%d/pg_wal/00000001%08X%08X\n' "$index" $((segment / 256)) $((segment % 256)); done
done | run_unprivileged xargs -P 4 -I{} dd if=/dev/zero of={} bs=4M count=4 oflag=direct status=none
sync -f .
for index in 0 1 2; do start_node "$index"; done
taskset -c "${CLIENT_CPUS:-24-31}" ./load -url "postgres://postgres@127.0.0.1:$port/postgres" "$@"
