#!/bin/bash
# The small-machines scenario: CELLS cells of WIDTH nodes, each with a --memory of 45 B for each tuple that it owns, so that
# none has room for the skeleton. ROOM=1 adds 8 B for each tuple of the whole, to compare with. It needs curl and jq.
# Runs begin once every node is warm, and each ends with the cell's counts of subproblems.
# Checks go through a proxy, unless the flags begin with DIRECT.
# Flags that begin with STOP or KILL send that signal to a node 5 s into the run. A stopped node goes on after 3 s.
# With STARVE, that node instead shares the core STARVED_CORE with a far weightier process for 10 s. That needs root.
#
#   WORKLOAD=roles scripts/measure/small-machines.sh "--rate 20000" "--top --rate 20000"
: "${TUPLES:=48000000}"
source "$(dirname "$0")/common.sh"
: "${WIDTH:=48}" "${CELLS:=1}" "${SERVER_CORES:=0-$((last_core - 4))}" "${GENERATOR_CORES:=$((last_core - 3))-$last_core}"
: "${MEMORY:=$(((TUPLES * 45 / WIDTH + TUPLES * 8 * ${ROOM:-0}) >> 10))KiB}"
manifest=$WORK/cluster/cluster.json proxy=127.0.0.1:$((PORT + 1000))
export PEMBA_ROUTING_KEY=routing

nodes() { jq -r ".nodes[] | select(.role == \"node\").$1" "$manifest"; }

# totals PATTERN prints the sum over all nodes of each metric that matches.
totals() {
	nodes api | sed 's|.*|http://&/metrics|' | xargs curl -sf -H "Authorization: Bearer $PEMBA_KEY" |
		awk -v pattern="^pemba_($1)" '$1 ~ pattern { sum[$1] += $2 } END { for (name in sum) printf "%s %.0f\n", name, sum[name] }' | sort
}

is_warm() { sleep 1 && [[ $(totals warming) == "pemba_warming 0" ]]; }

start() {
	local since=$SECONDS
	rm -f "$manifest"
	launch cluster.log taskset -c "$SERVER_CORES" env GOMAXPROCS="${THREADS:-4}" "$PEMBA" local --dir "$WORK/cluster" \
		--regions 1 --cells "$CELLS" --nodes $((WIDTH * CELLS)) --base-port "$PORT" --memory "$MEMORY"
	await test -f "$manifest"
	await is_warm
	echo "warm after $((SECONDS - since)) s, with --memory $MEMORY"
}

starve() {
	local threads=$(ls "/proc/$1/task")
	taskset -acp "$STARVED_CORE" "$1" && renice -n 19 -p $threads
	timeout 10 taskset -c "$STARVED_CORE" nice -n "${STARVER_NICE:-3}" sh -c 'while :; do :; done' || true
	renice -n 0 -p $(ls "/proc/$1/task") && taskset -acp "$SERVER_CORES" "$1"
}

start
if ! loaded; then
	bench load --cluster "$WORK/cluster" ${SCENARIOS:+--scenario "$SCENARIOS"}
	sleep "${SETTLE:-60}"
	await is_warm
fi
launch proxy.log taskset -c "$GENERATOR_CORES" "$PEMBA" proxy --listen "$proxy" --endpoint "$(nodes api | paste -sd,)"
await curl -sf "http://$proxy/healthz"
totals 'halo_|skeleton_omitted|list_bytes|resident_bytes'
for flags in "$@"; do
	if [[ $flags =~ ^(STOP|KILL)(.*) ]]; then
		victim=$(nodes pid | sed -n 3p)
		(sleep 5 && kill "-${BASH_REMATCH[1]}" "$victim" && sleep 3 && kill -CONT "$victim" 2>/dev/null) &
		flags=${BASH_REMATCH[2]}
	fi
	if [[ $flags == STARVE* ]]; then
		(sleep 5 && starve "$(nodes pid | sed -n 3p)" >/dev/null) &
		flags=${flags#STARVE}
	fi
	if [[ $flags == DIRECT* ]]; then flags=${flags#DIRECT}; else flags+=" --proxy us-east=$proxy"; fi
	bench --cluster "$WORK/cluster" $flags
	totals 'subproblems_|home_|fetches_|halo_(bytes|cut)' || true
done
