#!/bin/bash
# The gRPC server that does no work, on the cores and under the load of one-node.sh.
#
#   scripts/measure/noop.sh "--top --rate 100000" "--top --rate 1000000 --bulk 50"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-3}" "${GENERATOR_CORES:=4-$last_core}"

# Its heap is tiny, so by default it would collect garbage hundreds of times a second.
launch noop.log env GOGC=off GOMEMLIMIT=1GiB taskset -c "$SERVER_CORES" "$BENCH" bench noop --listen "127.0.0.1:$PORT"
await listening "$PORT"
for flags in "$@"; do
	bench --endpoint "127.0.0.1:$PORT" --pid "$pid" --sample 0 $flags
done
