#!/usr/bin/env bash
# Tests the status page in headless Chromium, against a local cluster. It needs node, npm and chromium.
# Usage: tools/browser/run.sh [SCREENSHOT.png]     PORT sets the first of the 1,000 ports to use.
set -euo pipefail
screenshot=${1:+$(realpath -m "$1")}
cd "$(dirname "$0")/../.."

work=$(mktemp -d)
trap 'kill "${cluster:-}" 2>/dev/null && wait "$cluster"; rm -rf "$work"' EXIT
go build -o "$work/pemba" ./cmd/pemba
cp tools/browser/page.mjs "$work"
npm install --silent --prefix "$work" playwright-core@1.64.1

"$work/pemba" local --dir "$work/cluster" --key secret --base-port "${PORT:-27000}" >"$work/local.log" 2>&1 &
cluster=$!
until [[ -f $work/cluster/cluster.json ]]; do
  kill -0 "$cluster" 2>/dev/null || { cat "$work/local.log"; exit 1; }
  sleep 0.1
done
node "$work/page.mjs" "$(command -v chromium)" "$work/cluster/cluster.json" secret "$screenshot"
