#!/bin/bash
# refill.sh over a bad network. The node that keeps its data is in a network namespace of its own, behind tools/tunnel,
# so its checks share a queue with the copy. It needs root, jq and python3. Each argument is the flags of one run.
#
#   scripts/measure/refill-link.sh "--rate 100000 --write-rate 20000 --duration 60s"
#   LINK="-rate 12 -stalls 0" scripts/measure/refill-link.sh "--rate 5000 --duration 60s"
#
# LINK holds the tunnel's flags. AGE is the seconds of writes before the first run, in which the log is trimmed past the load.
# With PEMBA_PROFILES set to a directory, both nodes leave a profile of each refill there.
if [[ -z ${IN_NAMESPACE:-} ]]; then IN_NAMESPACE=1 exec unshare --net "$0" "$@"; fi
source "$(dirname "$0")/common.sh"
: "${SOURCE_CORES:=0-3}" "${SERVER_CORES:=4-7}" "${LINK_CORES:=8-11}" "${GENERATOR_CORES:=12-$last_core}"
: "${TUNNEL:=$scratch/tunnel}"
if [[ ! -x $TUNNEL ]]; then go build -C "$(dirname "$0")/../.." -o "$TUNNEL" ./tools/tunnel; fi
near=10.99.0.1 far=10.99.0.2

launch tunnel.log unshare --net sleep infinity
await grep -qx sleep "/proc/$pid/comm"
afar=(nsenter --net="/proc/$pid/ns/net") namespace=$pid
launch tunnel.log taskset -c "$LINK_CORES" "$TUNNEL" ${LINK:-}
await ip link set far netns "$namespace"
configure='link set lo up\naddress add %s peer %s dev %s\nlink set %s mtu 60000 up\n'
printf "$configure" $near $far near near | ip -batch -
printf "$configure" $far $near far far | "${afar[@]}" ip -batch -

if [[ ! -d $WORK/credentials ]]; then "$PEMBA" credentials "$WORK/credentials" >/dev/null; fi
echo "benchmark read-write $PEMBA_KEY" >"$WORK/keys"
cat >"$WORK/cluster.yaml" <<-END
	{data: $WORK/data, credentials: $WORK/credentials, cells: 2, log_tail: 20s, ${MEMORY:+memory: $MEMORY,} clients: {keys: $WORK/keys, plaintext: true},
	 voters: [{name: log, region: here, address: "$near:$((PORT + 2))"}],
	 nodes: [{name: source, region: here, address: "$far:$((PORT + 1))", api: "$far:$PORT"},
	  {name: emptied, region: here, address: "$near:$((PORT + 1))", api: "$near:$PORT"}]}
END
launch log.log taskset -c "$GENERATOR_CORES" "$PEMBA" voter --config "$WORK/cluster.yaml" --name log
launch source.log "${afar[@]}" taskset -c "$SOURCE_CORES" "$PEMBA" node --config "$WORK/cluster.yaml" --name source
source=$pid
start_emptied() {
	launch emptied.log taskset -c "$SERVER_CORES" "$PEMBA" node --config "$WORK/cluster.yaml" --name emptied
	node=$pid
}
start_emptied
endpoints=(--plaintext --endpoint "$near:$PORT" --endpoint "$far:$PORT")
await curl -sf "http://$far:$PORT/healthz"
loaded || bench load "${endpoints[@]}"
METRICS_HOST=$far await is_warm "$PORT"
await test -f "$WORK/data/source/skeleton"
if [[ -n ${AGE:-} ]]; then bench "${endpoints[@]}" --sample 0 --rate 1000 --write-rate 20000 --duration "${AGE}s" --brief >/dev/null || true; fi
sleep "${SETTLE:-5}"

launch files.log "${afar[@]}" python3 -m http.server --bind $far --directory "$WORK/data/source" $((PORT + 3))
await curl -sf "http://$far:$((PORT + 3))"
began=$EPOCHREALTIME
copied=$(find "$WORK/data/source" -type f -size +1M -printf "http://$far:$((PORT + 3))/%P\n" |
	xargs -P 4 -n 4 timeout "${PLAIN_SECONDS:-60}" curl -s | wc -c || true)
echo "a plain copy of $((copied / 1000000)) MB ran at $(jq -n "$copied / 1e6 / (now - $began) | round") MB/s"

received() { awk '$1 == "near:" { print $2 }' /proc/net/dev; }
for flags in "$@"; do
	kill -KILL "$node"
	wait "$node" 2>/dev/null || true
	rm -r "$WORK/data/emptied"
	: >"$WORK/emptied.log"
	bench "${endpoints[@]}" --failover --sample "${SAMPLE:-0}" --warmup 2s --brief --json "$WORK/refill.json" $flags &
	run=$!
	sleep 6
	began=$EPOCHREALTIME before=$(received)
	start_emptied
	await curl -s "http://$near:$PORT/healthz"
	kill -USR1 "$node" "$source"
	until grep -q "copied slots" "$WORK/emptied.log" || ! kill -0 "$run" 2>/dev/null; do sleep 0.1; done
	jq -rn "(now - $began) as \$took | ($(du -sb "$WORK/data/emptied" 2>/dev/null | cut -f1) / 1e6) as \$stored |
		\"after \(\$took * 10 | round / 10) s it had \(\$stored | round) MB on disk, which is \(\$stored / \$took | round) MB/s, \" +
		\"and \(($(received) - $before) / 1e6 | round) MB had crossed the link\""
	until METRICS_HOST=$near is_warm "$PORT" || ! kill -0 "$run" 2>/dev/null; do sleep 0.2; done
	if kill -0 "$run" 2>/dev/null; then echo "warm after $(seconds_since "$began") s"; else echo "the load ended first"; fi
	kill -USR2 "$node" "$source"
	grep -oP '(copied slots|copied another|(read|restored) the skeleton).*' "$WORK/emptied.log" | sed 's/" name=[^ ]*//' || true
	wait "$run" || true
done
