#!/usr/bin/env bash
# Lints and tests the TypeScript SDK, and then installs and runs its package outside the checkout.
# Requires Node.js 20.19 or later, and Go.
# QCOMMIT_BINARY is the absolute path of a qcommit binary; by default one is built.
set -euo pipefail
cd "$(dirname "$0")"
if [ -z "${QCOMMIT_BINARY:-}" ]; then
  make -C ../.. build
  export QCOMMIT_BINARY="$PWD/../../bin/qcommit"
fi
npm ci --ignore-scripts --no-audit --no-fund
npm run lint
npm test
npm run build
QCOMMIT_SDK_DRIVER="node ../../sdk/typescript/test/conformance-driver.js" \
  go test -count 1 -parallel 8 ../../test/sdkconformance
