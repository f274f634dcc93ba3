#!/usr/bin/env bash
# Runs small commits and, from a second process, a disturbing workload on one new cluster.
# It prints the latencies of both.
# Arguments select the disturbance, for example: benchmarks/isolation.sh --workload upload --rate 20
set -euo pipefail
export QCOMMIT=${QCOMMIT:-bin/qcommit}
duration=${DURATION:-10s}

# local.sh calls this script again as its observer, with the cluster's directory as the argument.
if [[ -n ${DISTURBANCE_REPORT:-} ]]; then
  read -ra flags <<<"$DISTURBANCE_FLAGS"
  endpoints=$(grep -oP '"grpc_address": *"\K[^"]+' "$1/cluster.json" | paste -sd,)
  taskset -c "${DISTURBANCE_CPUS:-0-7}" "$QCOMMIT" bench --json --endpoints "$endpoints" --duration "$duration" \
    --verify-share 0.05 "${flags[@]}" >"$DISTURBANCE_REPORT" || true
  exit
fi

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
read -ra small_flags <<<"${SMALL_FLAGS:---workload append --rate 10000}"
DISTURBANCE_REPORT=$directory/disturbance DISTURBANCE_FLAGS="$*" OBSERVER=$0 WAIT_FOR_OBSERVER=1 \
  "$(dirname "$0")/local.sh" --duration "$duration" --verify-share 0.02 "${small_flags[@]}" >"$directory/small"
python3 - "$directory/small" "$directory/disturbance" <<'PYTHON'
import json, sys
for path in sys.argv[1:]:
    report = json.load(open(path))
    latencies = "".join(f"; {kind} p50 {value['p50_ms']:.1f} p99 {value['p99_ms']:.1f}"
                        for kind, value in report["latencies"].items()
                        if kind in ("small_commit", "large_commit", "full_read"))
    print(f"{report['workload']}: {report['commits_per_s']:.1f}/s, {report['error_count']} errors, "
          f"{report['violation_count']} violations{latencies}")
PYTHON
