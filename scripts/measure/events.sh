#!/bin/bash
# Failures and routine changes, back to back, beside a steady load. Three zones have a voter each. The first has two cells
# of one-thread nodes, and gets all checks and keyed writes through a proxy. The second has one node, since imports need
# two zones. The script takes the first cores that it may use, and needs jq.
#
#   scripts/measure/events.sh                    # 26 cores, ten minutes: two cells of four nodes, at 40% of their top rate
#   scripts/measure/events.sh half               # 16 cores: two cells of two
#   scripts/measure/events.sh small              # 4 cores: two cells of one
#   scripts/measure/events.sh small empty arrow  # only the control and these events
#   scripts/measure/events.sh half control=5 import=35    # with other seconds for each
#   OLD=/path/to/older/pemba scripts/measure/events.sh    # begins on that program, and upgrades before the control
#
# An event holds if no check fails, at most two seconds more than the control's have a p99 over 10 ms, and writes never
# pause for a second. The writes that a lost node held fail, and are counted: their callers would retry them.
# The script fails unless all hold, and every sampled answer is right.
# WORK keeps the logs and events.json. WARMUP is in seconds. STRETCH multiplies each event's seconds, TOOL_CORES runs the events' clients,
# and FLAGS go to the generator. With DIRECT=1 it is an ordinary client, which deals its calls to the nodes with no health checks.
here=$(dirname "$0")
mapfile -t cores < <(for span in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${span%-*}" "${span#*-}"; done)
span() { (IFS=, && echo "${cores[*]:$1:$2}"); }

case ${1:-} in
small)
	: "${NODES:=2}" "${TUPLES:=2000000}" "${IMPORTED:=1000000}" "${RATE:=5000}" "${WRITE_RATE:=250}" "${MEMORY:=256MiB}" "${PROCESSES:=1}"
	: "${PROXY_CORES:=$(span 2 1)}" "${VOTER_CORES:=$(span 3 1)}" "${GENERATOR_CORES:=$(span 2 1)}" "${TOOL_CORES:=$(span 3 1)}" "${ADDED_CORE:=$(span 3 1)}"
	shift
	;;
half)
	: "${NODES:=4}" "${TUPLES:=10000000}" "${RATE:=200000}" "${WRITE_RATE:=5000}" "${PROCESSES:=3}" "${ADDED_CORE:=$(span 4 1)}"
	: "${PROXY_CORES:=$(span 5 4)}" "${VOTER_CORES:=$(span 9 2)}" "${GENERATOR_CORES:=$(span 11 3)}" "${TOOL_CORES:=$(span 14 2)}"
	shift
	;;
esac
: "${NODES:=8}" "${IMPORTED:=5000000}" "${RATE:=400000}" "${WRITE_RATE:=10000}" "${MEMORY:=1700MiB}" "${PROCESSES:=6}" "${STRETCH:=1}"
: "${ADDED_CORE:=$(span 8 1)}" "${PROXY_CORES:=$(span 9 6)}" "${VOTER_CORES:=$(span 15 3)}" "${GENERATOR_CORES:=$(span 18 6)}" "${TOOL_CORES:=$(span 24 2)}"
: "${TOOL_CORES:?this form needs more cores}" "${SCENARIOS=huge-group,hot-folder,deep}"
source "$here/common.sh"
export PEMBA_ROUTING_KEY=benchmark-routing

# Each event is a function, with the seconds that it is given to end and to settle.
declare -A seconds=(
	[upgrade]=$((25 + NODES * 10)) [control]=20 [kill]=25 [pause]=15 [empty]=35 [add]=25 [remove]=20 [restart]=$((25 + NODES * 10))
	[leader]=15 [import]=50 [regrant]=50 [arrow]=35 [group]=15 [exports]=25
)
if (($# == 0)); then set -- kill pause empty add remove restart leader import regrant arrow group exports; fi
events=(${OLD:+upgrade} control) length=0
for event in "$@"; do
	if [[ $event == *=* ]]; then seconds[${event%=*}]=${event#*=}; fi
	if [[ ${event%=*} != control ]]; then events+=("${event%=*}"); fi
done
for event in "${events[@]}"; do length=$((length + STRETCH * ${seconds[$event]:?there is no event named $event})); done

config=$WORK/cluster.yaml proxy=127.0.0.1:$((PORT + 200)) program=${OLD:-$PEMBA}
voters=(voter-{0,1,2}) nodes=($(seq -f 'node-%g' 0 $((NODES - 1))))
declare -A pids

api() { echo "127.0.0.1:$((PORT + 100 + ${1#node-}))"; }
healthy() { curl -sf -m 1 "http://$(api "$1")/healthz"; }
tool() { taskset -c "$TOOL_CORES" nice "$@" >>"$WORK/tools.log" 2>&1; }
clean() { tool "$PEMBA" status --endpoint "$proxy"; }

write_config() {
	local name
	"$PEMBA" credentials "$WORK/credentials" >/dev/null
	printf 'all read-write %s\nrouter route %s\n' "$PEMBA_KEY" "$PEMBA_ROUTING_KEY" >"$WORK/keys.txt"
	printf 'credentials: credentials\nclients: {keys: keys.txt}\nvoters:\n'
	for name in "${voters[@]}"; do echo "  - {name: $name, region: z${name#voter-}, address: '127.0.0.1:$((PORT + 50 + ${name#voter-}))'}"; done
	echo nodes:
	echo "  - {name: far, region: z1, address: '127.0.0.1:$((PORT + 60))', api: '127.0.0.1:$((PORT + 160))'}"
	for name in "${nodes[@]}"; do
		echo "  - {name: $name, region: z0, address: '127.0.0.1:$((PORT + ${name#node-}))', api: '$(api "$name")'}"
	done
}

start() {
	local flags=(--config "$config" --name "$1" --data "$WORK/$1")
	case $1 in
	voter-*) launch "$1.log" taskset -c "$VOTER_CORES" "$program" voter "${flags[@]}" ;;
	far) launch "$1.log" taskset -c "$VOTER_CORES,$TOOL_CORES" "$program" node "${flags[@]}" --memory "$MEMORY" ;;
	node-$NODES)
		launch "$1.log" taskset -c "$ADDED_CORE" "$program" join "${flags[@]}" --memory "$MEMORY" --seed "127.0.0.1:$PORT" --region z0 --cell 0 \
			--address "127.0.0.1:$((PORT + NODES))" --listen "$(api "$1")"
		;;
	*) launch "$1.log" taskset -c "${cores[${1#node-}]}" "$program" node "${flags[@]}" --memory "$MEMORY" ;;
	esac
	pids[$1]=$pid
}

# end SIGNAL NAME
end() {
	kill "-$1" "${pids[$2]}"
	wait "${pids[$2]}" 2>/dev/null || true
}

# crowd SECONDS KIND CLIENTS
crowd() { tool timeout --preserve-status "$1" "$scratch/crowd" -endpoint "$proxy" -key "$PEMBA_KEY" "${@:2}"; }

event_control() { :; }
event_kill() { end KILL node-1 && sleep 5 && start node-1 && await healthy node-1; }
event_pause() { kill -STOP "${pids[node-0]}" && sleep 10 && kill -CONT "${pids[node-0]}"; }
event_empty() { end KILL node-1 && rm -r "$WORK/node-1" && start node-1 && await healthy node-1 && await clean; }
event_add() { start "node-$NODES" && await healthy "node-$NODES" && await clean; }
event_remove() { tool "$PEMBA" leave "node-$NODES" --config "$config"; }
event_upgrade() { program=$PEMBA && event_restart; }
event_group() { crowd 10 members 32; }
event_regrant() { crowd $((seconds[regrant] * 4 / 5)) regranters 1; } # Imports that touch every group and folder, back to back.

event_restart() {
	local name
	for name in "${voters[@]}" far "${nodes[@]}"; do
		await clean
		end TERM "$name"
		start "$name"
		if [[ $name == node-* ]]; then await healthy "$name"; fi
	done
}

event_leader() {
	local name
	name=$("$PEMBA" status --endpoint "$proxy" --json | jq -r .leader) || true
	end KILL "$name" && sleep 5 && start "$name"
}

event_import() {
	tool "$BENCH" bench load --endpoint "$proxy" --tuples "$IMPORTED" --seed $((SEED + 1)) --state "$scratch/imported" --streams 4
}

event_arrow() {
	"$PEMBA" schema read --endpoint "$proxy" >"$scratch/schema.zed" 2>/dev/null
	printf '\ndefinition attachment {\n\trelation doc: doc\n\tpermission view = doc->view\n}\n' >>"$scratch/schema.zed"
	tool "$PEMBA" schema write --endpoint "$proxy" "$scratch/schema.zed"
}

event_exports() {
	tool timeout $((seconds[exports] * 4 / 5)) "$PEMBA" backup "$scratch/backup" --endpoint "$proxy" &
	crowd $((seconds[exports] * 4 / 5)) exporters 4
	wait $! || (($? == 124)) # A large backup is cut short.
}

CGO_ENABLED=0 go build -C "$here/../.." -o "$scratch/crowd" ./tools/crowd
write_config >"$config"
for name in "${voters[@]}" far "${nodes[@]}"; do start "$name"; done
for name in "${nodes[@]}"; do await healthy "$name"; done
launch proxy.log taskset -c "$PROXY_CORES" "$PEMBA" proxy --listen "$proxy" --endpoint "$(api node-0),$(api node-1)"
await curl -sf "http://$proxy/healthz"
GENERATOR_CORES=$PROXY_CORES,$GENERATOR_CORES,$TOOL_CORES bench load --endpoint "$(api node-0)" ${SCENARIOS:+--scenario "$SCENARIOS"} >"$WORK/load.log" 2>&1
await clean
sleep "${SETTLE:-10}"

target=$proxy
if [[ -n ${DIRECT:-} ]]; then target=$(for name in "${nodes[@]}"; do api "$name"; done | paste -sd,); fi
warmup=${WARMUP:-10} origin=$(($(date +%s) + 8)) marks=()
bench --endpoint "$target" --rate "$RATE" --write-rate "$WRITE_RATE" --processes "$PROCESSES" ${SCENARIOS:+--scenario "$SCENARIOS"} ${SAMPLE:+--sample "$SAMPLE"} \
	--start $origin --warmup ${warmup}s --duration ${length}s --json "$WORK/events.json" --brief ${FLAGS:-} >"$WORK/run.log" 2>&1 &
generator=$! due=0
started=("$generator" "${started[@]}")
for event in "${events[@]}"; do
	sleep "$(jq -n "[$origin + $warmup + $due - now, 0] | max")"
	began=$(($(date +%s) - origin - warmup))
	echo "$(date +%T) $event" >>"$WORK/tools.log"
	"event_$event" || echo "$event did not succeed: see $WORK/tools.log"
	marks+=("$began=$event=$(($(date +%s) - origin - warmup - began))")
	due=$((due + STRETCH * seconds[$event]))
done
wait $generator || failed=$?
tail -n 2 "$WORK/run.log"
jq -r -f "$here/events.jq" "$WORK/events.json" --args "${marks[@]}" | tee "$scratch/verdicts"
! grep -q MISSED "$scratch/verdicts" && exit "${failed:-0}"
