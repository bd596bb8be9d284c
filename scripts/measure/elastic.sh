#!/bin/bash
# Three regions of four nodes. While us-east answers a verified run, it gains a cell, widens one and shrinks
# again. Then one of its nodes is restarted, first on its own disk and then on an empty one.
#
#   scripts/measure/elastic.sh "--rate 20000"
: "${TUPLES:=4000000}"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-11}" "${GENERATOR_CORES:=12-15}" "${STEP:=20}"
cluster=$WORK/cluster

note() { printf '%6.1f s  %s\n' "$(((${EPOCHREALTIME/./} - since) / 100000))e-1" "$*"; }

copied() { grep -q "copied slots" "$WORK/$1.log"; }

# join NAME CELL PORT
join() {
	launch "$1.log" taskset -c "$SERVER_CORES" "$PEMBA" join --config "$cluster/cluster.yaml" --seed "127.0.0.1:$((PORT + 990))" \
		--name "$1" --cell "$2" --address "127.0.0.1:$3" --listen "127.0.0.1:$(($3 + 1))" --data "$scratch/$1" --threads 2
}

launch cluster.log taskset -c "$SERVER_CORES" "$PEMBA" local --dir "$cluster" --regions 3 --nodes 4 --base-port "$PORT" --threads 2
await test -f "$cluster/cluster.json"
loaded || bench load --cluster "$cluster"
sleep "${SETTLE:-10}"

since=${EPOCHREALTIME/./}
bench --cluster "$cluster" --check-region us-east --duration "$((4 * STEP))s" ${1:-} >"$scratch/run.txt" &
run=$!
sleep "$STEP"
note "a third cell of two nodes joins"
join new-1 2 $((PORT + 900))
join new-2 2 $((PORT + 902))
sleep "$STEP"
note "cell 0 widens"
join wider 0 $((PORT + 904))
sleep "$STEP"
note "all three leave"
"$PEMBA" leave new-1 new-2 wider --config "$cluster/cluster.yaml" | tail -n 1
note "they have left"
wait "$run" || failed=$?
cat "$scratch/run.txt"
grep -h 'copied slots' "$WORK"/{new-1,new-2,wider}.log "$cluster"/us-east-?.log

node=$(tr -d ' \t\n' <"$cluster/cluster.json" | grep -o '"name":"us-east-4"[^}]*"pid":[0-9]*' | grep -o '[0-9]*$')
serving() { curl -sf "http://127.0.0.1:$((PORT + 3))/healthz"; }
for disk in own empty; do
	kill -KILL "$node"
	while listening $((PORT + 3)) 2>/dev/null; do sleep 0.1; done
	if [[ $disk == empty ]]; then rm -r "$cluster/us-east-4"; fi
	since=${EPOCHREALTIME/./}
	launch "$disk.log" taskset -c "$SERVER_CORES" "$PEMBA" node --config "$cluster/cluster.yaml" --name us-east-4 --threads 2
	node=$pid
	await serving
	note "a node on its $disk disk serves"
done
await copied empty
note "it holds its slots again"
grep -h 'copied slots' "$WORK/empty.log"
exit "${failed:-0}"
