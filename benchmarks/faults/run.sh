#!/usr/bin/env bash
# Runs the fleet workload and Python and TypeScript clients through a schedule of faults on a local cluster:
#   benchmarks/faults/run.sh                                    5 nodes of 1 core at 30,000 commits/s
#   benchmarks/faults/run.sh --nodes 3 --cores 4 --rate 60000
# --help lists the flags. SOURCE=DIRECTORY measures the nodes and SDKs of another source tree.
# BUILD=DIRECTORY uses the output of build.sh instead of building again.
set -euo pipefail
if [[ -z ${BUILD:-} ]]; then
  BUILD=$(dirname "$0")/../../bin/faults
  "$(dirname "$0")/build.sh" "$BUILD" ${SOURCE:+"$SOURCE"} >&2
fi
exec "$BUILD/faults" --binary "$BUILD/qcommit" --python-worker "$BUILD/conda/bin/python $BUILD/python/load_worker.py" \
  --typescript-worker "node $BUILD/typescript/load-worker.js" "$@"
