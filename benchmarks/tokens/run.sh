#!/usr/bin/env bash
# A LOAD of local.sh that creates tenants, and then runs qcommit bench with a token per request:
#   SECURE=1 LOAD=benchmarks/tokens/run.sh benchmarks/local.sh --workload fleet --sessions 120000
# It needs "go build -o bin/tokens ./benchmarks/tokens".
# TENANTS=0 gives the baseline, which has the same session IDs, one token and no policy. QUOTAS=false omits the policies.
set -euo pipefail
endpoints=$2
tenants=$(mktemp)
trap 'rm -f "$tenants"' EXIT
if [[ ${TENANTS:-} == 0 ]]; then
  seq -f 'tenant-%g/' 0 99999 >"$tenants"
else
  bin/tokens -endpoints "$endpoints" -tenants "${TENANTS:-100000}" -samples "${SAMPLES:-200}" \
    -quotas="${QUOTAS:-true}" -output "$tenants"
fi
bin/qcommit bench --json --tenants "$tenants" "$@"
