#!/bin/bash
# What a write costs, and what a flood of them or a silent leader does. Each argument is one run:
#
#   serve         the CPU time of pemba serve, at 20,000 writes/s
#   cluster       that of three voters and three nodes
#   peak          that of five regions of four nodes
#   eighth        that of eight nodes in one cell, of which only the first takes writes
#   flood=RATE    three regions of four nodes, with the voters on one core. Another key checks and writes meanwhile
#   silent        five regions at 20,000 writes/s, whose leader is stopped for 3 s
#   killed        the same, but the leader is killed
#
#   TUPLES=1000000 scripts/measure/writes.sh serve cluster flood=100000 flood=1000000
#
# It needs jq.
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-21}" "${OTHER_CORES:=22}" "${GENERATOR_CORES:=23-$last_core}" "${SECONDS_EACH:=15}"
manifest=$WORK/cluster/cluster.json shape=
if [[ -z ${FLOOD:-} ]]; then
	FLOOD=$scratch/writeflood
	go build -C "$(dirname "$0")/../.." -o "$FLOOD" ./tools/writeflood
fi
echo "flood read-write flood-secret-of-some-length" >"$WORK/keys"

# cluster FLAGS... starts and loads a new local cluster, unless the one that is running has the same flags.
cluster() {
	if [[ $shape == "$*" ]]; then return; fi
	stop
	rm -rf "$WORK/cluster" "$WORK/state"
	launch cluster.log "$PEMBA" local --dir "$WORK/cluster" --base-port "$PORT" --key "$PEMBA_KEY" --keys "$WORK/keys" --pin "all=$SERVER_CORES" "$@"
	await test -f "$manifest"
	bench load --cluster "$WORK/cluster" >"$WORK/load.log" 2>&1
	shape=$*
}

# list FILTER joins what jq selects from the cluster's processes.
list() { jq -r "[.nodes[] | $1] | join(\",\")" "$manifest"; }

flood() {
	taskset -c "$GENERATOR_CORES" "$FLOOD" -key flood-secret-of-some-length -tuples "$TUPLES" -seconds "$SECONDS_EACH" "$@"
}

for run in "$@"; do
	echo "== $run"
	case $run in
	serve)
		stop
		shape=
		rm -rf "$WORK/serve" "$WORK/state"
		launch serve.log taskset -c "${SERVE_CORES:-0-3}" "$PEMBA" serve --data "$WORK/serve" --listen "127.0.0.1:$PORT" --key "$PEMBA_KEY" --keys "$WORK/keys"
		await listening "$PORT"
		bench load --endpoint "127.0.0.1:$PORT" >"$WORK/load.log" 2>&1
		flood -endpoint "127.0.0.1:$PORT" -pid "$pid" | tail -n 2
		;;
	cluster | peak)
		if [[ $run == peak ]]; then cluster --regions 5 --nodes 4 --cells 1; else cluster --regions 3 --nodes 1 --cells 1 --threads 4; fi
		flood -endpoint "$(list 'select(.role == "node").api')" -pid "$(list .pid)" | tail -n 2
		;;
	eighth)
		cluster --regions 1 --nodes 8 --cells 1
		flood -endpoint "$(list 'select(.name == "us-east-1").api')" -pid "$(list .pid)" | tail -n 2
		;;
	flood=*)
		cluster --regions 3 --nodes 4 --pin "us-east-log=$OTHER_CORES" --pin "us-west-log=$OTHER_CORES" --pin "eu-west-log=$OTHER_CORES"
		rate=${run#*=} floods=()
		generators=$((1 + rate / 250001))
		for i in $(seq "$generators"); do
			flood -endpoint "$(list 'select(.role == "node").api')" -rate $((rate / generators)) -start $((EPOCHSECONDS + 7)) >"$WORK/flood-$i" &
			floods+=($!)
		done
		sleep 6
		bench --cluster "$WORK/cluster" --rate 12000 --write-rate 100 --warmup 1s --duration "${SECONDS_EACH}s" --sample 0 2>&1 |
			grep -E '^(all checks|fresh token|writes  |failed: [0-9.]+%)' | tr -s ' ' || true
		wait "${floods[@]}"
		echo "$generators generators, of which the first saw:"
		tail -n 1 "$WORK/flood-1" | tr -s ' '
		;;
	silent | killed)
		cluster --regions 5 --nodes 1 --cells 1 --threads 3
		leader=$(grep -h 'the log has a leader' "$(list 'select(.name == "asia-east-log").output')" | tail -n 1 | grep -oE '[a-z]+-[a-z]+-log' | tail -n 1)
		victim=$(list "select(.name == \"$leader\").pid")
		if [[ $run == killed ]]; then
			(sleep 6 && kill -KILL "$victim") &
			shape=
		else
			(sleep 6 && kill -STOP "$victim" && sleep 3 && kill -CONT "$victim") &
		fi
		echo "$leader is stopped; the slowest second, and the mean:"
		SECONDS_EACH=8 flood -endpoint "$(list 'select(.role == "node").api')" -start $((EPOCHSECONDS + 4)) >"$WORK/flood-1"
		sort -n -k 5 <(sed '1,2d;$d' "$WORK/flood-1") | tail -n 1
		tail -n 1 "$WORK/flood-1"
		head -n 1 "$WORK/flood-1"
		sleep 5 # The lead may go back.
		;;
	esac
done
