#!/bin/bash
# What follows the leader's death, with the kernel's own TCP on the delayed links. Five regions of a voter and a node each have a
# network namespace. It prints each second from the one before the kill, which comes AT seconds into the writes.
# With RESTARTS=N every process is killed instead, and started 5 s later, so many times. It needs root, iproute2 and jq.
#
#   [MTU=60000] [CONGESTION=cubic] scripts/measure/failover.sh WRITE_RATE
: "${TUPLES:=100000}"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-$last_core}" "${VOTER_CORES:=$SERVER_CORES}" "${THREADS:=2}" "${MTU:=1500}" "${AT:=8}"
if [[ -z ${DELAYLINKS:-} ]]; then DELAYLINKS=$scratch/delaylinks && go build -C "$(dirname "$0")/../.." -o "$DELAYLINKS" ./tools/delaylinks; fi
regions=(us-east us-west eu-west eu-north asia-east) spaces=() client=5
declare -A pids

# The sixth namespace is the generator's.
for i in {0..5}; do launch links.log unshare -n sleep infinity && spaces+=("$pid"); done
sleep 0.3
launch links.log taskset -c "$SERVER_CORES" "$DELAYLINKS" "${spaces[@]}"
inside() { nsenter -n -t "${spaces[$1]}" taskset -c "$SERVER_CORES" "${@:2}"; }
for i in {0..5}; do
	await inside "$i" ip address add "10.9.0.$((i + 1))/24" dev tun0
	inside "$i" sh -c "ip link set lo up && ip link set tun0 mtu $MTU txqueuelen 5000 up ${CONGESTION:+&& sysctl -qw net.ipv4.tcp_congestion_control=$CONGESTION}"
done

"$PEMBA" credentials "$WORK/credentials" >/dev/null
{
	printf 'data: .\ncredentials: credentials\nmemory: 1GiB\ncells: 1\nclients: {plaintext: true}\nvoters:\n'
	for i in {0..4}; do echo "- {name: voter-$i, region: ${regions[i]}, address: \"10.9.0.$((i + 1)):$PORT\"}"; done
	echo nodes:
	for i in {0..4}; do echo "- {name: node-$i, region: ${regions[i]}, address: \"10.9.0.$((i + 1)):$((PORT + 1))\", api: \"10.9.0.$((i + 1)):$((PORT + 2))\"}"; done
} >"$WORK/cluster.yaml"

start() {
	for name in {voter,node}-{0..4}; do
		if [[ $name == voter-* ]]; then cores=$VOTER_CORES; else cores=$SERVER_CORES; fi
		launch "$name.log" nsenter -n -t "${spaces[${name#*-}]}" taskset -c "$cores" \
			"$PEMBA" "${name%-*}" --config "$WORK/cluster.yaml" --name "$name" --threads "$THREADS"
		pids[$name]=$pid
	done
}

leaders() { cat "$WORK"/voter-*.log | grep 'has a leader' | sort; }

start
for i in {1..5}; do await inside $client curl -sf "10.9.0.$i:$((PORT + 2))/healthz"; done
data=(--plaintext --endpoint "$(for i in {0..4}; do echo "${regions[i]}=10.9.0.$((i + 1)):$((PORT + 2))"; done | paste -sd,)" --tuples "$TUPLES" --seed "$SEED" --state "$WORK/state")
inside $client "$BENCH" bench load "${data[@]}" 2>/dev/null
origin=$((EPOCHSECONDS + 3))
inside $client "$BENCH" bench "${data[@]}" --rate 1500 --write-rate "$1" --start $origin --warmup "$((AT - 1))s" --duration 8s \
	--sample 2000 --json "$WORK/run.json" --brief | grep -o '[0-9]* verified.*' &
generator=$!
sleep "$(jq -n "$origin + $AT - now")"
for ((i = 0; i < ${RESTARTS:-0}; i++)); do
	kill -KILL "${pids[@]}" && sleep 5
	began=$EPOCHREALTIME known=$(leaders | wc -l)
	start
	until (($(leaders | wc -l) > known)); do sleep 0.02; done
	echo "the log had a leader $(seconds_since "$began") s after the start"
	sleep 3
done
if ((${RESTARTS:-0} == 0)); then kill -KILL "${pids[$(leaders | tail -n 1 | grep -oP 'leader=\K\S+')]}"; fi
wait $generator || true
jq -r --argjson at "$AT" 'def each(f): [.series[$at - 1:$at + 6][] | f // "failed"] | join(" ");
	"fresh tokens, p99: \(.classes[] | select(.name | test("fresh")) | each(.p99_ms | numbers | round))",
	(.writes | "writes, p50: \(each(.p50_ms)); p99: \(each(.p99_ms)); failed: \(each(.failed))")' "$WORK/run.json"
kill -KILL "${pids[@]}" 2>/dev/null || true
