#!/bin/bash
# A voter's restart beside a dead voter, after MINUTES of keyed writes. Three voters and two nodes run on loopback. One voter is killed
# for good, and each of the others is then killed and started in turn, with the writes still coming. It prints the voters' memory,
# and the time from each start to the next saved keyed write. An hour at 20,000 a second needs six cores and 35 GB of disk.
#
#   [MINUTES=60] [CORES=0-5] scripts/measure/aged-voter.sh WRITE_RATE
: "${TUPLES:=100000}"
source "$(dirname "$0")/common.sh"
: "${CORES:=0-$last_core}" "${MINUTES:=60}"
api=127.0.0.1:$((PORT + 5)) rate=$1
declare -A pids

"$PEMBA" credentials "$WORK/credentials" >/dev/null
{
	printf 'data: .\ncredentials: credentials\nmemory: 2GiB\ncells: 1\nclients: {plaintext: true}\nvoters:\n'
	for i in 0 1 2; do echo "- {name: voter-$i, region: region-$i, address: \"127.0.0.1:$((PORT + i))\"}"; done
	echo nodes:
	for i in 0 1; do echo "- {name: node-$i, region: region-$i, address: \"127.0.0.1:$((PORT + 3 + i))\", api: \"127.0.0.1:$((PORT + 5 + i))\"}"; done
} >"$WORK/cluster.yaml"

start() { launch "$1.log" taskset -c "$CORES" "$PEMBA" "${1%-*}" --config "$WORK/cluster.yaml" --name "$1" && pids[$1]=$pid; }
crash() { kill -KILL "${pids[$1]}" && { wait "${pids[$1]}" 2>/dev/null || true; }; }
memory() { awk '/^Vm(RSS|HWM)/ { printf " %s %d MiB", $1, $2 / 1024 }' "/proc/${pids[$1]}/status"; }
generator() { taskset -c "$CORES" "$BENCH" bench "$@" --endpoint "$api" --tuples "$TUPLES" --seed "$SEED" --state "$WORK/state"; }
load() { generator --rate 100 --write-rate "$rate" --warmup 0s --duration "$1" --sample 0 --json "$WORK/run.json" >/dev/null 2>>"$WORK/bench.log" || true; }
revision() { curl -sf -H "Authorization: Bearer $PEMBA_KEY" "http://$api/status.json" | jq .revision; }
keyed_write() {
	curl -sf -m 0.5 -H "Authorization: Bearer $PEMBA_KEY" -H "Idempotency-Key: $EPOCHREALTIME" "http://$api/v1/relationships/write" -d '{"updates": [{
		"operation": "OPERATION_TOUCH", "relationship": {"resource": {"objectType": "group", "objectId": "probe"}, "relation": "member",
		"subject": {"object": {"objectType": "user", "objectId": "probe"}}}}]}'
}

for name in voter-{0..2} node-{0,1}; do start "$name"; done
for i in 5 6; do await curl -sf "127.0.0.1:$((PORT + i))/healthz"; done
generator load 2>>"$WORK/bench.log"
for ((minute = 0; minute < MINUTES; minute += step)); do
	step=$((MINUTES - minute < 5 ? MINUTES - minute : 5))
	load "${step}m"
	echo "minute $((minute + step)): revision $(revision), $(jq '[.writes.series[].failed // 0] | add' "$WORK/run.json") writes failed," \
		"voter-0 has$(memory voter-0) and $(du -sm "$WORK/voter-0" | cut -f1) MiB on disk"
done

load 100s &
writer=$!
sleep 5
crash voter-2
for name in voter-0 voter-1 voter-0 voter-1; do
	sleep 15
	await keyed_write
	before=$(memory "$name")
	crash "$name"
	began=$EPOCHREALTIME
	start "$name"
	await keyed_write
	echo "$name: a keyed write was saved $(seconds_since "$began") s after its start. Before:$before. Then:$(memory "$name")"
done
wait $writer
echo "at the end: revision $(revision), voter-0 has$(memory voter-0), and voter-1$(memory voter-1)"
