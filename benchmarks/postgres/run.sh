#!/usr/bin/env bash
# Measures PostgreSQL 15 to 18 with a commit synced on 2 of 3 replicas. initdb, pg_ctl, pg_basebackup and psql
# must be on PATH. Arguments go to the load generator, for example: run.sh -rate 30000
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
  run_unprivileged taskset -c "${node_cpus[$1]}" pg_ctl start -s -D "node$1" -l "node$1.log" -o "-p $((port + $1)) -c cluster_name=node$1"
}

# PostgreSQL 18 enables page checksums by default. Earlier versions lack the option.
initdb_flags=(--locale C --auth trust --no-sync)
if [[ $(initdb --help) == *--no-data-checksums* ]]; then initdb_flags+=(--no-data-checksums); fi
run_unprivileged initdb -D node0 -U postgres "${initdb_flags[@]}" >/dev/null
# No checkpoint, vacuum or buffer eviction runs during a measurement.
cat >>node0/postgresql.conf <<SETTINGS
unix_socket_directories = ''
synchronous_standby_names = 'ANY 1 (node1, node2)'
shared_buffers = 4GB
wal_buffers = 64MB
min_wal_size = 8GB
max_wal_size = 32GB
checkpoint_timeout = 1h
autovacuum = off
${POSTGRES_SETTINGS:-}
SETTINGS
start_node 0
for index in 1 2; do
  run_unprivileged pg_basebackup -h 127.0.0.1 -p "$port" -U postgres -D "node$index" -R -c fast
  start_node "$index"
done
url="postgres://postgres@127.0.0.1:$port/postgres"
# A long-running server reuses its WAL segments. The first pass creates them, and a checkpoint recycles them.
taskset -c "${CLIENT_CPUS:-24-31}" ./load -url "$url" "$@" >/dev/null
psql -q "$url" -c "DROP TABLE commits" -c CHECKPOINT -c CHECKPOINT
for index in 1 2; do psql -q -h 127.0.0.1 -p $((port + index)) -U postgres -c CHECKPOINT; done
sync -f .
taskset -c "${CLIENT_CPUS:-24-31}" ./load -url "$url" "$@"
