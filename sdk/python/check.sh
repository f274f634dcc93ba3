#!/usr/bin/env bash
# Lints, type-checks and tests the Python SDK. Needs go and micromamba on the PATH.
#   check.sh [PYTEST_ARGUMENTS...]   runs all checks
#   check.sh generate                regenerates src/qcommit/v1 from sessions.proto
# QCOMMIT_BINARY names a qcommit binary to test against; by default one is built.
set -euo pipefail
cd "$(dirname "$0")"

environment=$PWD/.venv
packages=(
  python=3.12 grpcio-tools=1.78 protobuf=6.33 python-xxhash=3 backports.zstd=1 openai-agents=0.10 jiter uvloop
  anyio=4.15 pytest=9 ruff=0.16 mypy=1.20 types-protobuf hatchling pip
)
langgraph_packages=(python=3.12 langgraph=1.1 cachetools types-cachetools pycryptodome)
all_packages="${packages[*]} ${langgraph_packages[*]}"

create_environment() {
  micromamba create --yes --quiet --override-channels --channel conda-forge --prefix "$@"
}

if [[ $(cat "$environment/packages.txt" 2>/dev/null) != "$all_packages" ]]; then
  rm -rf "$environment"
  create_environment "$environment" "${packages[@]}"
  # conda-forge's langsmith requires an old openai-agents, so LangGraph is solved separately and imported as a fallback.
  create_environment "$environment/langgraph" "${langgraph_packages[@]}"
  site_packages=lib/python3.12/site-packages
  echo "$environment/langgraph/$site_packages" >"$environment/$site_packages/langgraph.pth"
  echo "$all_packages" >"$environment/packages.txt"
fi
export PATH=$environment/bin:$PATH

generate_code() {
  python -m grpc_tools.protoc -I ../../proto --python_out="$1" --pyi_out="$1" qcommit/v1/sessions.proto
}

if [[ ${1:-} == generate ]]; then
  generate_code src
  exit
fi

generate_code "$environment"
for file in qcommit/v1/sessions_pb2.py qcommit/v1/sessions_pb2.pyi; do
  cmp -s "$environment/$file" "src/$file" ||
    { echo "src/$file is outdated; run sdk/python/check.sh generate" >&2; exit 1; }
done

ruff format --check . ../../test/knownbugs
ruff check . ../../test/knownbugs
mypy
if [[ -z ${QCOMMIT_BINARY:-} ]]; then
  make -C ../.. build
fi
pytest "$@"
if [[ $# == 0 ]]; then
  PYTHONPATH=$PWD/src QCOMMIT_SDK_DRIVER="python ../../sdk/python/tests/conformance_driver.py" \
    go test -count 1 -parallel 8 ../../test/sdkconformance
fi
