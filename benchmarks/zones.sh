#!/usr/bin/env bash
# Emulates three cloud zones on one machine of 32 cores: 1 ms is added to every round trip, and 2 ms to every sync.
# Runs a workload of the Go SDK for 3 minutes, beside Python and TypeScript clients:
#   benchmarks/zones.sh fleet
#   benchmarks/zones.sh turns --healthy 30s
#   benchmarks/zones.sh fleet --secure
# Further flags go to faults/run.sh. BUILD=DIRECTORY uses the output of faults/build.sh instead of building again.
set -euo pipefail
workload=${1:?usage: zones.sh WORKLOAD [FLAG...]}
directory=$(dirname "$0")
if [[ -z ${BUILD:-} ]]; then
  export BUILD=$directory/../bin/faults
  "$directory/faults/build.sh" "$BUILD" >&2
fi
exec "$BUILD/networkdelay" --round-trip "${ROUND_TRIP:-1ms}" --cpus "${RELAY_CPUS:-26-31}" -- \
  "$directory/faults/run.sh" --cpus 0-25 --nodes 3 --cores 4 --faults= --healthy 3m \
  --node-flags "--allow-tmpfs --test-sync-delay ${SYNC_DELAY:-2ms}" --bench-flags "--workload=$workload" "${@:2}"
