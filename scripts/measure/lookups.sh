#!/bin/bash
# The same lookups, one at a time, on one node and on spicedb.sh's SpiceDB, which take turns on the same cores.
# Each argument is the flags of one run of tools/lookuptime.
#
#   WORKLOAD=bindings scripts/measure/lookups.sh "-samples 50" "-samples 50 -fresh"
: "${TUPLES:=1000000}"
runs=("$@")
set --
source "$(dirname "$0")/spicedb.sh"
node=127.0.0.1:$((PORT + 2))
launch node.log taskset -c "$SERVER_CORES" "$PEMBA" serve --data "$scratch/node" --listen "$node" --key "$PEMBA_KEY"
await curl -sf "http://$node/healthz"
WORK=$scratch/pemba-state bench load --endpoint "$node"
sleep "${SETTLE:-15}"
for flags in "${runs[@]:-}"; do
	taskset -c "$GENERATOR_CORES" go run -C "$(dirname "$0")/../.." ./tools/lookuptime -endpoint "$node,127.0.0.1:$PORT" \
		-workload "$WORKLOAD" -tuples "$TUPLES" -seed "$SEED" $flags
done
