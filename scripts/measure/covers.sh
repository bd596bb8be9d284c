#!/usr/bin/env bash
# Times the lists of examples/postgres on generated documents, on one node or on a cell of NODES. DATABASE is the connection string
# of an empty PostgreSQL database, or of the one that WORK was loaded with. Each argument is the flags of one run.
. "$(dirname "$0")/common.sh"
: "${DATABASE:?name a PostgreSQL database}" "${NODES:=1}" "${DOCUMENTS:=2000000}" "${MEMORY:=1GiB}"
: "${SERVER_CORES:=0-3}" "${GENERATOR_CORES:=4-$last_core}"

CGO_ENABLED=0 go build -C "$(dirname "$0")/../.." -o "$scratch/measure" ./examples/postgres/measure
if ((NODES == 1)); then
	endpoint=127.0.0.1:$PORT
	launch node.log taskset -c "$SERVER_CORES" "$PEMBA" serve --data "$WORK/data" --listen "$endpoint" --memory "$MEMORY"
	await curl -f "http://$endpoint/healthz"
else
	rm -f "$WORK/data/cluster.json"
	launch local.log taskset -c "$SERVER_CORES" "$PEMBA" local --dir "$WORK/data" --regions 1 --nodes "$NODES" --cells 1 --base-port "$PORT" --memory "$MEMORY" --threads "${THREADS:-0}"
	await test -s "$WORK/data/cluster.json"
	endpoint=$(jq -r 'first(.nodes[] | select(.role == "node")).api' "$WORK/data/cluster.json")
fi

measure() { taskset -c "$GENERATOR_CORES" "$scratch/measure" --endpoint "$endpoint" --database "$DATABASE" --documents "$DOCUMENTS" --seed "$SEED" "$@"; }

if [[ ! -e $WORK/loaded ]]; then
	measure --load
	touch "$WORK/loaded"
fi
sleep "${SETTLE:-20}" # Nodes merge an import, and read their lists into memory.
for flags; do
	# shellcheck disable=SC2086
	measure $flags
done
