#!/bin/bash
# Every process of one region is killed under load, and started again 5 s later. It prints when each node had passed each
# phase of its start, and when checks and writes last failed. It needs jq. Each argument is the flags of one run.
#
#   SERVER_CORES=0-15 OTHER_CORES=16-19 GENERATOR_CORES=20-31 TUPLES=200000000 CAP=memory scripts/measure/restart.sh "--rate 400000"
#
# AGE is the seconds of load before the kill, and AFTER those after the start. The voter starts ELECTION seconds after the
# nodes, since one voter has no election to wait for. With COLD=1 the page cache is emptied first.
# With PEMBA_PROFILES set to a directory, the nodes leave a profile of their start there.
# PROXY_CORES and the other variables are those of cluster.sh.
here=$(dirname "$0")
: "${AGE:=20}" "${AFTER:=25}" "${ELECTION:=0}" "${SAMPLE:=20000}"
export REGIONS=1
source "$here/peak-settings.sh"
if [[ -n ${PROXY_CORES:-} ]]; then traffic=${traffic/--client stream/}; fi
restarts=("$@")
source "$here/cluster.sh" "$traffic --rate 1000 --duration 1s --brief" >/dev/null # This starts the cluster.

mapfile -t apis < <(jq -r '.nodes[] | select(.role == "node").api' "$manifest")
for flags in "${restarts[@]}"; do
	for api in "${apis[@]}"; do await is_warm "${api##*:}"; done
	origin=$(($(date +%s) + 4))
	bench --cluster "$WORK/cluster" "${regions[@]}" $traffic $flags --start $origin --warmup 1s --duration $((AGE + 5 + AFTER))s --json "$WORK/restart.json" --brief &
	generator=$!
	sleep "$(jq -n "$origin + 1 + $AGE - now")"
	kill -KILL $(jq '.nodes[].pid' "$manifest")
	if [[ -n ${COLD:-} ]]; then uncache "$WORK"; fi
	for name in "${names[@]}"; do : >"$WORK/cluster/$name.log"; done
	sleep "$(jq -n "[$origin + 6 + $AGE - now, 0] | max")"
	began=$EPOCHREALTIME waiters=()
	for name in "${names[@]}"; do relaunch "$name"; done
	for i in "${!apis[@]}"; do
		(
			node=$(jq --arg name "${names[i]}" '.nodes[] | select(.name == $name).pid' "$manifest") port=${apis[i]##*:}
			until [[ -n $(metric "$port" pemba_warming) ]]; do sleep 0.2; done
			kill -USR1 "$node"
			until is_warm "$port"; do sleep 0.2; done
			echo "${names[i]} was warm after $(seconds_since "$began") s"
			kill -USR2 "$node"
		) &
		waiters+=($!)
	done
	sleep "$ELECTION"
	relaunch us-east-log
	wait "${waiters[@]}"
	grep -oP '((read|restored) the skeleton|vouched|taking clients).*' "$WORK/cluster/us-east-1.log" | sed 's/" name=[^ ]*//'
	wait "$generator" || true
	jq -r --argjson start $((1 + AGE + 5)) '[.checks, .writes | .series[$start:] | ([to_entries[] | select(.value.failed > 0).key + 1] | max // 0)]
		| "checks failed for \(.[0]) s after the start, and writes for \(.[1])"' "$WORK/restart.json"
done
