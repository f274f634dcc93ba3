#!/usr/bin/env bash
# Usage: build.sh OUTPUT_DIRECTORY [SOURCE_DIRECTORY]
# Builds what run.sh needs. The nodes and the three SDKs come from SOURCE_DIRECTORY, by default this tree.
# The load generators always come from this tree, so that two versions get the same load and the same checks.
# Needs go, npm and micromamba on the PATH.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
output_directory=$(realpath -m "${1:?usage: build.sh OUTPUT_DIRECTORY [SOURCE_DIRECTORY]}")
source_directory=$(realpath "${2:-$root}")
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT
export CGO_ENABLED=0
go build -C "$root" -o "$output_directory/faults" ./benchmarks/faults
go build -C "$root" -o "$output_directory/networkdelay" ./benchmarks/networkdelay

tar -C "$source_directory" -c --exclude node_modules --exclude '.venv*' go.mod go.sum client cmd internal proto sdk |
  tar -C "$copy" -x
cd "$copy"
rm -rf internal/devtools/{bench,devcluster} cmd/qcommit/bench*.go
mkdir -p internal/devtools
cp -r "$root"/internal/devtools/{bench,devcluster} internal/devtools/
cp "$root"/cmd/qcommit/bench*.go cmd/qcommit/
# In a source tree without the package cli, other commands call printReport of the replaced bench.go.
if [[ ! -d cmd/internal/cli ]]; then
  tar -C "$root" -c cmd/internal/cli/{output,terminal}.go | tar -x
  printf '%s\n' 'package main' 'import "github.com/qcommit/qcommit/cmd/internal/cli"' \
    'var printReport = cli.PrintReport' >cmd/qcommit/print_report.go
fi
# An SDK without writers cannot run the stream workloads.
if ! grep -rq AcquireWriter client; then
  printf '%s\n' 'package bench' 'import ("context"; "errors")' \
    'func (sdkService) OpenTurn(context.Context, int, string, func(uint64, error)) (TurnWriter, error) {' \
    'return nil, errors.New("the SDK of the measured source tree has no writers") }' \
    >internal/devtools/bench/stream_writer.go
fi
generator_files=(internal/devtools/{bench,devcluster}/*.go cmd/qcommit/bench*.go)
if [[ ! -d internal/api/grpcwire ]]; then
  sed -i 's/grpcwire/grpcdial/' "${generator_files[@]}"
fi
# A package that the generator imports may be in another directory of the source tree, or be newer than it.
for package in $(grep -ohP '"github.com/qcommit/qcommit/\Kinternal/[^"]+' "${generator_files[@]}" | sort -u); do
  if [[ -d $package ]]; then continue; fi
  old_path=$(find internal -type d -name "${package##*/}")
  if [[ -n $old_path ]]; then
    sed -i "s|/$package\"|/$old_path\"|" "${generator_files[@]}"
  else
    tar -C "$root" -c "$package" | tar -x
  fi
done
# Such a package may need modules that the source tree lacks. All others keep their versions.
grep -oP '^\t\K\S+ v\S+' "$root/go.mod" | while read -r module version; do
  grep -qF "$module v" go.mod || go mod edit -require "$module@$version"
done
sort -u -o go.sum go.sum "$root/go.sum"
go build -trimpath -tags faults -o "$output_directory/qcommit" ./cmd/qcommit

if [[ ! -x $output_directory/conda/bin/python ]]; then
  micromamba create --yes --quiet --override-channels --channel conda-forge --prefix "$output_directory/conda" \
    python=3.12 protobuf=6.33 python-xxhash=3 backports.zstd=1
fi
rm -rf "$output_directory/python"
cp -r sdk/python/src "$output_directory/python"
cp "$root/sdk/python/load_worker.py" "$output_directory/python/"

cd sdk/typescript
npm ci --silent --ignore-scripts
npm run --silent build >/dev/null
npm prune --silent --omit dev --omit peer --omit optional --ignore-scripts
rm -rf "$output_directory/typescript"
cp -r . "$output_directory/typescript"
cp "$root/sdk/typescript/scripts/load-worker.js" "$output_directory/typescript/"
