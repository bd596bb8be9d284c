#!/bin/bash
# What grows with the number of nodes. For each argument it runs REGIONS (five) of two cells so wide, with no delay between them,
# and measures an idle node, the log's delay, status and a pause of the first voter. It then kills a tenth of the nodes, times their repair,
# which includes a dead_after of 10 s, and times their return with empty disks. It needs jq, and 80 MB for each node.
# Give the voters VOTER_CORES of their own, or hundreds of starting nodes will starve them.
#
#   scripts/measure/many-nodes.sh 4 24 96
: "${TUPLES:=50000}"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-$last_core}" "${GENERATOR_CORES:=$SERVER_CORES}" "${VOTER_CORES:=$SERVER_CORES}" "${IDLE:=10}" "${REGIONS:=5}"
if [[ -z ${LOGDELAY:-} ]]; then LOGDELAY=$scratch/logdelay && go build -C "$(dirname "$0")/../.." -o "$LOGDELAY" ./tools/logdelay; fi
root=$WORK regions=$REGIONS

start() {
	launch "node-$1.log" env GOMAXPROCS=1 taskset -c "$SERVER_CORES" "$PEMBA" node --config "$WORK/cluster.yaml" --name "node-$1"
	pids[$1]=$pid
}

status() { "$BENCH" status --endpoint "127.0.0.1:$PORT" "$@"; }

# count STATE NUMBER succeeds if so many nodes are in that state, and no others are on their way to another.
count() {
	sleep 0.4
	{ status --json || true; } | jq -e --arg state "$1" "[.regions[].nodes[].state] | all(. == \$state or . == \"active\") and (map(select(. == \$state)) | length) == $2"
}

# timed WHAT COMMAND...
timed() {
	local began=$EPOCHREALTIME
	"${@:2}" >>"$WORK/runs.txt" 2>&1
	awk "BEGIN { printf \"$1 %.2f s; \", $EPOCHREALTIME - $began }"
}

# logged KIND TEXT counts the lines that have it, in the logs of all processes of a kind.
logged() { cat "$WORK/$1"-*.log | grep -c "$2" || true; }

churn() { echo "so far $(logged log 'asks for votes') campaigns, $(logged node 'another log voter') changes of voter, $(logged node 'refusing checks') lapses"; }

# sample prints each node's CPU in ms, its wake-ups and its memory in MB.
sample() {
	for p in "${pids[@]}"; do echo "/proc/$p"/task/*/schedstat "/proc/$p/status"; done |
		xargs -s 1000000 awk 'FILENAME ~ /sched/ { cpu += $1 / 1e6; wakes += $3 } /^RssAnon/ { print cpu, wakes, $2 / 1e3; cpu = wakes = 0 }'
}

idle() {
	sample >"$scratch/before" && sleep "$IDLE" && sample >"$scratch/after"
	paste "$scratch"/{before,after} | awk -v by="$IDLE" '{ print ($4 - $1) / by, ($5 - $2) / by, $6 }' | sort -g |
		awk '{ cpu[NR] = $1; wakes += $2; memory += $3 } END {
			printf "  idle, each second: median %.1f ms of CPU, most %.1f; mean %d wake-ups; %d MB\n", cpu[int(NR / 2)], cpu[NR], wakes / NR, memory / NR }'
}

for width in "$@"; do
	WORK=$root/$width nodes=$((regions * 2 * width)) pids=() voters=()
	mkdir "$WORK" && "$PEMBA" credentials "$WORK/credentials" >/dev/null
	{
		printf 'data: .\ncredentials: credentials\nmemory: 64MiB\ndead_after: 10s\nvoters:\n'
		for ((r = 0; r < regions; r++)); do echo "- {name: log-$r, region: region-$r, address: \"127.0.0.1:$((PORT + 2 * nodes + r))\"}"; done
		echo nodes:
		for ((n = 0; n < nodes; n++)); do
			echo "- {name: node-$n, region: region-$((n / 2 / width)), address: \"127.0.0.1:$((PORT + nodes + n))\", api: \"127.0.0.1:$((PORT + n))\"}"
		done
	} >"$WORK/cluster.yaml"
	for ((r = 0; r < regions; r++)); do
		launch "log-$r.log" env GOMAXPROCS=2 taskset -c "$VOTER_CORES" "$PEMBA" voter --config "$WORK/cluster.yaml" --name "log-$r"
		voters[r]=$pid
	done
	for ((n = 0; n < nodes; n++)); do start "$n"; done
	region=$(seq -s, -f 127.0.0.1:%g "$PORT" $((PORT + 2 * width - 1)))
	echo -n "$nodes nodes: "
	timed started await status
	timed loaded bench load --endpoint "127.0.0.1:$PORT"
	timed warm await status
	# Checks open the links that a cluster in use has. Thousands of handshakes at once may make some of them late.
	bench --endpoint "$region" --rate 2000 --duration 5s --warmup 0s --brief >>"$WORK/runs.txt" 2>&1 || echo -n "the first checks did not all pass; "
	sleep 10
	for _ in 1 2 3; do timed status status; done
	echo
	idle
	echo "  log: $("$LOGDELAY" -endpoint "$region" -key "$PEMBA_KEY")"
	kill -STOP "${voters[0]}" && sleep 3 && kill -CONT "${voters[0]}"
	echo -n "  a voter paused for 3 s: "
	timed sound await status
	churn
	# Nodes take turns between the cells, so these are a tenth of each.
	mapfile -t tenth < <(seq 0 $((nodes - 1)) | awk '$1 % 20 == 9 || $1 % 20 == 18')
	for n in "${tenth[@]}"; do kill -KILL "${pids[n]}" && wait "${pids[n]}" 2>/dev/null || true; done
	echo -n "  ${#tenth[@]} killed: "
	timed status eval '! status 2>&1'
	timed repaired await count out "${#tenth[@]}"
	for n in "${tenth[@]}"; do rm -r "$WORK/node-$n" && start "$n"; done
	timed back await count active "$nodes"
	bench --endpoint "$region" --rate 2000 --duration 2s --warmup 0s --brief >>"$WORK/runs.txt"
	echo -n "verified; "
	churn
	kill -KILL "${pids[@]}"
	stop 2>/dev/null
done
