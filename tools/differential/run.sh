#!/usr/bin/env bash
# Starts an empty Pemba node and an empty SpiceDB on loopback, and compares their answers.
# Needs spicedb on the PATH. Arguments go to differential (try -h).
set -euo pipefail
cd "$(dirname "$0")/../.."

port=${BASE_PORT:-15500} # This and the next are used.
key=differential
dir=$(mktemp -d)
pids=()

stop() {
	kill "${pids[@]}" 2>/dev/null || true
	wait
	rm -rf "$dir"
}
trap stop EXIT

go build -o "$dir/" ./cmd/pemba ./tools/differential
spicedb serve --datastore-engine memory --grpc-preshared-key $key --grpc-addr "127.0.0.1:$((port + 1))" \
	--metrics-enabled=false --telemetry-endpoint "" --skip-release-check --log-level error >"$dir/spicedb.log" 2>&1 &
pids+=($!)
"$dir/pemba" serve --data "$dir/data" --listen "127.0.0.1:$port" --key $key >"$dir/pemba.log" 2>&1 &
pids+=($!)

"$dir/differential" -pemba "127.0.0.1:$port" -spicedb "127.0.0.1:$((port + 1))" -key $key "$@"
