#!/bin/bash
# Two nodes that each hold everything. For each run, the second is emptied, and copies its slots from the first while
# both answer checks. An empty argument is a refill with no checks. Each is timed beside a plain copy of the first's files.
#
#   scripts/measure/refill.sh "" "--rate 20000" "--rate 100000"
#
# With PEMBA_PROFILES set to a directory, both nodes leave a profile of each refill there.
source "$(dirname "$0")/common.sh"
: "${SOURCE_CORES:=0-3}" "${SERVER_CORES:=4-7}" "${GENERATOR_CORES:=8-$last_core}"
cluster=$WORK/cluster

launch cluster.log "$PEMBA" local --dir "$cluster" --regions 1 --nodes 2 --base-port "$PORT" ${MEMORY:+--memory "$MEMORY"} \
	--pin "us-east-1=$SOURCE_CORES" --pin "us-east-2=$SERVER_CORES" --pin "all=$GENERATOR_CORES"
await test -f "$cluster/cluster.json"
loaded || GENERATOR_CORES=$(taskset -cp $$ | cut -d: -f2 | xargs) bench load --cluster "$cluster" --streams "$(nproc)"
await is_warm "$PORT"
sleep "${SETTLE:-45}"
await test -f "$cluster/us-east-1/skeleton"

field() { tr -d ' \t\n"' <"$cluster/cluster.json" | grep -o "name:$1,[^}]*" | grep -o "$2:[^,]*" | cut -d: -f2-; }
node=$(field us-east-2 pid) api=$(field us-east-2 api)
for flags in "$@"; do
	kill -KILL "$node"
	while listening "${api##*:}" 2>/dev/null; do sleep 0.1; done
	rm -r "$cluster/us-east-2"
	sync -f "$WORK"
	began=$EPOCHREALTIME
	cp -r --reflink=never "$cluster/us-east-1" "$WORK/copy" 2>/dev/null || true # The node may remove a file meanwhile.
	sync -f "$WORK"
	echo "a plain copy of $(du -sm "$WORK/copy" | cut -f1) MiB took $(seconds_since "$began") s"
	rm -r "$WORK/copy"
	sync -f "$WORK"
	: >"$WORK/emptied.log"
	run=
	if [[ -n $flags ]]; then
		bench --cluster "$cluster" --failover --sample 0 --warmup 2s $flags &
		run=$!
		sleep 3
	fi
	began=$EPOCHREALTIME
	launch emptied.log taskset -c "$SERVER_CORES" "$PEMBA" node --config "$cluster/cluster.yaml" --name us-east-2
	node=$pid
	await listening "${api##*:}"
	kill -USR1 "$node" "$(field us-east-1 pid)"
	until grep -q "copied slots" "$WORK/emptied.log" && is_warm "${api##*:}"; do kill -0 "$node" && sleep 0.2 || exit; done
	echo "warm after $(seconds_since "$began") s"
	kill -USR2 "$node" "$(field us-east-1 pid)"
	grep -oP '(copied slots|copied another|(read|restored) the skeleton).*' "$WORK/emptied.log" | sed 's/" name=[^ ]*//'
	if [[ -n $run ]]; then wait "$run"; else sleep 2; fi
done
