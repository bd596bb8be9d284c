#!/bin/bash
# Three zones of a voter and NODES nodes each, with no delay between them. With ZONES=0 it is pemba serve.
# The argument "serial" makes 300 writes over HTTP in each zone, one after another. It needs jq.
#
#   TUPLES=200000 scripts/measure/zones.sh serial "--rate 2000" "--rate 20000 --write-rate 5000"
source "$(dirname "$0")/common.sh"
: "${ZONES:=3}" "${NODES:=2}" "${SERVER_CORES:=0-15}" "${GENERATOR_CORES:=16-$last_core}" "${MEMORY:=512MiB}"
config=$WORK/cluster.yaml endpoints=() firsts=()

server() { launch "$1.log" taskset -c "$SERVER_CORES" "$PEMBA" "${@:2}"; }

if ((ZONES == 0)); then
	server serve serve --data "$WORK/serve" --listen "127.0.0.1:$PORT" --key "$PEMBA_KEY" --memory "$MEMORY"
	endpoints=("127.0.0.1:$PORT") firsts=("127.0.0.1:$PORT")
else
	[[ -d $WORK/credentials ]] || "$PEMBA" credentials "$WORK/credentials" >/dev/null
	voters= nodes=
	for zone in $(seq "$ZONES"); do
		base=$((PORT + 100 * zone))
		voters+="{name: z$zone-log, region: z$zone, address: '127.0.0.1:$base'}," firsts+=("127.0.0.1:$((base + 51))")
		for node in $(seq "$NODES"); do
			api=127.0.0.1:$((base + 50 + node))
			nodes+="{name: z$zone-$node, region: z$zone, address: '127.0.0.1:$((base + node))', api: '$api'}," endpoints+=("z$zone=$api")
		done
	done
	printf 'credentials: credentials\nvoters: [%s]\nnodes: [%s]\n' "$voters" "$nodes" >"$config"
	for zone in $(seq "$ZONES"); do
		server "z$zone-log" voter --config "$config" --name "z$zone-log"
		for node in $(seq "$NODES"); do server "z$zone-$node" node --config "$config" --name "z$zone-$node" --memory "$MEMORY"; done
	done
fi
for endpoint in "${endpoints[@]}"; do await curl -sf "http://${endpoint#*=}/healthz"; done
target=("${endpoints[@]/#/--endpoint=}")
if ! loaded; then
	bench load "${target[@]}" >"$WORK/load.log" 2>&1
fi
sleep "${SETTLE:-5}"

# serial API deletes a relationship that does not exist, so that the data stays as the generator knows it.
serial() {
	local relationship='{"resource": {"objectType": "group", "objectId": "serial"}, "relation": "member", "subject": {"object": {"objectType": "user", "objectId": "serial"}}}'
	taskset -c "$GENERATOR_CORES" curl -sSf --fail-early -o /dev/null -w '%{time_total}\n' -H "Authorization: Bearer $PEMBA_KEY" \
		--json "{\"updates\": [{\"operation\": \"OPERATION_DELETE\", \"relationship\": $relationship}]}" "http://$1/v1/relationships/write#[1-300]" |
		jq -rs 'map(. * 1e4 | round / 10) | sort | "\(.[149])/\(.[296])"'
}

for flags in "$@"; do
	if [[ $flags == serial ]]; then
		echo "serial writes, p50/p99 ms in each zone:" $(for api in "${firsts[@]}"; do serial "$api"; done)
		continue
	fi
	bench "${target[@]}" "${started[@]/#/--pid=}" --json - $flags | tee "$WORK/report.json" | jq -r '
		def short: if . == null then "failed" else . * 100 | round / 100 end;
		def quantiles: "\(.p50_ms | short)/\(.p99_ms | short)/\(.p999_ms | short)";
		"\(.checks.per_second | round) checks/s, \(.writes.per_second | round) writes/s, \(.cpu.server_cores | short) cores; p50/p99/p99.9 ms: "
			+ "writes \(.writes | quantiles), " + (.classes | map("\(.name) \(quantiles)") | join(", "))'
done
