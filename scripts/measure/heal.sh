#!/bin/bash
# Whether a region heals with the load still on. Each event happens twice: to idle nodes, and beside RATE checks a second.
# By default that is 80% of the most that the warm nodes answer. The script takes the first cores that it may use, and needs jq.
#
#   scripts/measure/heal.sh                                                     # two cells of one node, each with a skeleton: 5 cores
#   TUPLES=8000000 NODES=3 CELLS=1 MEMORY=28MiB scripts/measure/heal.sh cold    # a wide cell with halos: 5 cores
#
# An event holds if the nodes are warm again, and checks have stopped failing, within three times what the idle nodes took,
# and two seconds for clients to notice. Each run lasts for SECONDS_EACH after its event begins, and its answers are verified.
here=$(dirname "$0")
mapfile -t cores < <(for span in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${span%-*}" "${span#*-}"; done)
span() { (IFS=, && echo "${cores[*]:$1:$2}"); }
: "${TUPLES:=10000000}" "${NODES:=2}" "${CELLS:=2}" "${THREADS:=1}" "${MEMORY:=1GiB}" "${WRITE_RATE:=2000}" "${SECONDS_EACH:=40}" "${SAMPLE:=5000}"
: "${VOTER_CORES:=$(span $((NODES * THREADS)) 1)}" "${GENERATOR_CORES:=$(span $((NODES * THREADS + 1)) 8)}" "${FLAGS:=--client stream}"
: "${GENERATOR_CORES:?this needs more cores}"
source "$here/common.sh"
export PEMBA_ROUTING_KEY=benchmark-routing
if (($# == 0)); then set -- pause flood restart unsaved cold arrow import $( ((CELLS == 1)) || echo empty); fi
config=$WORK/cluster.yaml last=$((NODES - 1)) imports=0 subjects=0
declare -A pids

api() { echo "127.0.0.1:$((PORT + 100 + $1))"; }
endpoints=$(for node in $(seq 0 $last); do api "$node"; done | paste -sd,)
tool() { taskset -c "$VOTER_CORES" nice "$@" >>"$WORK/tools.log" 2>&1; }
offer() { bench --endpoint "$endpoints" --brief $FLAGS "$@"; }

write_config() {
	[[ -e $WORK/credentials ]] || "$PEMBA" credentials "$WORK/credentials" >/dev/null
	printf 'all read-write %s\nrouter route %s\n' "$PEMBA_KEY" "$PEMBA_ROUTING_KEY" >"$WORK/keys.txt"
	printf 'credentials: credentials\ncells: %d\nclients: {keys: keys.txt}\nvoters:\n' "$CELLS"
	echo "  - {name: voter, region: z, address: '127.0.0.1:$((PORT + 50))'}"
	echo nodes:
	for node in $(seq 0 $last); do
		echo "  - {name: node-$node, region: z, address: '127.0.0.1:$((PORT + node))', api: '$(api "$node")'}"
	done
}

start() {
	launch "node-$1.log" taskset -c "$(span $(($1 * THREADS)) "$THREADS")" "$PEMBA" node --config "$config" --name "node-$1" --data "$WORK/node-$1" --memory "$MEMORY"
	pids[$1]=$pid
}

end() { kill -KILL "${pids[$1]}" && { wait "${pids[$1]}" 2>/dev/null || true; }; }
unsave() { rm -rf "$WORK/node-$1"/{skeleton,halo}*; }

all_warm() {
	local node
	for node in $(seq 0 $last); do
		curl -sf -m 2 -H "Authorization: Bearer $PEMBA_KEY" "http://$(api "$node")/metrics" | awk -v subjects="$subjects" '
			{ is[$1] = $2 }
			END { exit !(is["pemba_serving"] && !is["pemba_warming"] && !is["pemba_slots_missing"] && is["pemba_halo_wanted_lists"] < 1000 &&
				is["pemba_skeleton_subjects"] >= subjects) }' || return
	done
}

event_none() { :; }
event_pause() { kill -STOP "${pids[$last]}" && sleep 5 && kill -CONT "${pids[$last]}"; }
event_flood() { offer --rate $((2 * RATE)) --write-rate 0 --sample 0 --warmup 0s --duration 5s >>"$WORK/tools.log" 2>&1 || true; }
event_restart() { end $last && start $last; }
event_unsaved() { end $last && unsave $last && start $last; }
event_empty() { end $last && rm -r "$WORK/node-$last" && start $last; }

event_cold() {
	for node in $(seq 0 $last); do end "$node" && unsave "$node"; done
	for node in $(seq 0 $last); do start "$node"; done
}

# The arrow makes documents inner objects, whose links the skeleton or the halo must then read.
event_arrow() { tool "$PEMBA" schema write --endpoint "$(api 0)" "$scratch/arrow.zed" && sleep 0.3; }
undo_arrow() { tool "$PEMBA" schema write --endpoint "$(api 0)" "$scratch/schema.zed"; }

event_import() {
	imports=$((imports + 1))
	tool "$BENCH" bench load --endpoint "$(api 0)" --workload "$WORKLOAD" --tuples $((TUPLES / 20)) --seed $((EPOCHSECONDS + imports)) --state "$scratch/import-$imports" --streams 2
}

# happen EVENT LIMIT leaves in $ended when its steps did, and in $warm the seconds from then until all nodes were warm.
happen() {
	"event_$1" || echo "$1 did not succeed: see $WORK/tools.log"
	ended=$EPOCHREALTIME warm=never
	until all_warm; do
		if ((EPOCHSECONDS > $2)); then return; fi
		sleep 0.25
	done
	warm=$(seconds_since "$ended")
}

# settle EVENT also waits for the nodes to save what the next restart is to find.
settle() {
	if [[ $(type -t "undo_$1") ]]; then "undo_$1"; fi
	await all_warm
	sleep "${SETTLE:-3}"
}

# capacity prints the most checks a second that the nodes answer, as more and more are offered.
capacity() {
	local rate most=0 answered
	for ((rate = ${FIRST_RATE:-10000}; ; rate += rate / 4)); do
		offer --rate $rate --write-rate "$WRITE_RATE" --sample 0 --warmup 1s --duration 2s --json "$scratch/probe.json" >>"$WORK/tools.log" 2>&1 || true
		answered=$(jq '[.checks.series[1:3][].answered] | add / 2 | floor' "$scratch/probe.json")
		if ((answered > most)); then most=$answered; fi
		if ((answered < rate * 95 / 100)); then break; fi
	done
	echo $most
}

write_config >"$config"
launch voter.log taskset -c "$VOTER_CORES" "$PEMBA" voter --config "$config" --name voter --data "$WORK/voter"
for node in $(seq 0 $last); do start "$node"; done
for node in $(seq 0 $last); do await curl -sf "http://$(api "$node")/healthz"; done
loaded || GENERATOR_CORES=$VOTER_CORES,$GENERATOR_CORES bench load --endpoint "$(api 0)" >"$WORK/load.log" 2>&1
SETTLE=${FIRST_SETTLE:-15} settle none
subjects=$(metric $((PORT + 100)) pemba_skeleton_subjects)
if [[ -z ${RATE:-} ]]; then RATE=$(($(capacity) * 8 / 10)); fi
echo "beside $RATE checks a second"
"$PEMBA" schema read --endpoint "$(api 0)" >"$scratch/schema.zed" 2>/dev/null
printf '\ndefinition attachment {\n\trelation doc: doc\n\tpermission view = doc->view\n}\n' | cat "$scratch/schema.zed" - >"$scratch/arrow.zed"

printf 'event\tidle, s\twarm, s\tlast failure, s\tfailed\n'
warmup=3
for event in "$@"; do
	happen "$event" $((EPOCHSECONDS + 300))
	idle=$warm
	settle "$event"
	origin=$((EPOCHSECONDS + 4))
	rm -f "$WORK/$event.json"
	offer --rate "$RATE" --write-rate "$WRITE_RATE" --sample "$SAMPLE" --start $origin --warmup ${warmup}s --duration "${SECONDS_EACH}s" \
		--json "$WORK/$event.json" >"$WORK/$event.log" 2>&1 &
	generator=$!
	sleep "$(jq -n "[$origin + $warmup - now, 0] | max")"
	happen "$event" $((origin + warmup + SECONDS_EACH))
	wait $generator || true
	jq -r --arg event "$event" --arg warm "$warm" --argjson idle "$idle" --argjson ended "$(jq -n "$ended - $origin")" '
		.checks.series as $all | ([$all | to_entries[] | select(.value.failed > 0) | .key + 1] | max // 0) as $last
		| (if $last >= ($all | length) - 1 then "never" else [$last - $ended, 0] | max * 10 | round / 10 end) as $failing
		| [$event, $idle, $warm, $failing, ([$all[].failed] | add),
			if all($warm, $failing; . != "never" and tonumber <= 3 * $idle + 2) then "held" else "MISSED" end]
		| map(tostring) | join("\t")' "$WORK/$event.json" | tee -a "$scratch/verdicts"
	grep -q ' verified, 0 wrong' "$WORK/$event.log" || tail -n 3 "$WORK/$event.log" | tee -a "$scratch/wrong"
	settle "$event"
done
! grep -q MISSED "$scratch/verdicts" && [[ ! -s $scratch/wrong ]]
