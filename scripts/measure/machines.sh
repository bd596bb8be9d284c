#!/bin/bash
# A cluster on real machines. Run each step on all of them at once, with the same settings and each one's own HOST.
#
#   machines.sh FOLDER HOST start | stop | erase | load | rest
#   machines.sh FOLDER HOST proxy|direct NAME RATE WRITE_RATE [FLAGS]     one run, and then its floor
#   machines.sh FOLDER HOST merge NAME                                    its report, on the control machine
#
# FOLDER holds what `pemba credentials FOLDER/credentials` wrote, and a file `machines` with a line "HOST REGION ROLE" for each.
# A role is voter, node, generator or, for one of them, control. Checks go to the regions that have generators.
# The control machine keeps the verifier's state, and runs the onboarding scenario. Records reach it over HTTP, from Python's server.
# With OFFLINE=1 a merge asks no node, so it can run beside the next run. Then merge every run, in order.
# It needs root for the cap on memory, which CAP=none lifts. Set SCENARIOS, WARMUP, DURATION and FLOOR (seconds) as you like.
# LAGGING names the node that lags in the new-enemy scenario, in place of each region's last.
# CRASH=HOST kills that node CRASH_AT seconds into a run's measurement, starts it again at once, and times its return.
# FAULTS lists events as SECOND:ACTION:WHO, such as "10:KILL:leader 20:start:leader 30:STOP:b 40:CONT:b". WHO is a host, a region, or the first leader
# that the list names. faults.jq sums up such a run's report. If LOGCHECK names the built tools/logcheck, merge looks for every acknowledged write in the log.
# From its start, each machine notes every second where its time goes, in LOGS/samples.log, which spent.awk sums up.
# PROFILE=SECOND:LENGTH takes a CPU profile of this machine's node, voter or proxy during a run, as LOGS/NAME.pprof.
#
# For one cell of small machines, set CELLS=1, CAP=none, MEMORY to each node's --memory, and REQUESTS to the number of requests that a check
# sends to peers, which the floor then sends too. Give each node's machine the step `rest` after `load`: it waits until the node is warm and idle.
#
# To rehearse on one machine, use loopback addresses as hosts, and give each its own WORK, PROXY_PORT and LAG_PORT, and its address as BIND. PORT is the first port.
set -euo pipefail
folder=$(realpath "$1") host=$2 step=$3
shift 3
: "${PEMBA:=pemba}" "${BENCH:=$PEMBA}" "${WORK:=/var/tmp/pemba-machines}" "${LOGS:=$WORK}" "${TUPLES:=200000000}" "${SEED:=1}" "${CELLS:=2}"
: "${SCENARIOS=huge-group,hot-folder,deep,new-enemy,onboarding}" "${WARMUP:=10}" "${DURATION:=30}" "${FLOOR:=10}" "${LEAD:=22}" "${CAP:=memory}" "${CRASH_AT:=10}"
export PEMBA_KEY=benchmark PEMBA_ROUTING_KEY=benchmark-routing PEMBA_PROFILES=$WORK/profiles
: "${PORT:=7000}" "${BIND:=0.0.0.0}" "${COUNTED:=subproblems_|checks_total|fetches_total}"
voter_port=$PORT node_port=$((PORT + 1)) api_port=$((PORT + 51)) echo_port=$((PORT + 57)) lag_port=${LAG_PORT:-$((PORT + 58))}
proxy_port=${PROXY_PORT:-$((PORT + 60))} records_port=$((PORT + 80))
records=$WORK/records
mkdir -p "$records" "$WORK/pids" "$PEMBA_PROFILES"

# hosts ROLE [REGION] lists machines, and joined PORT makes one comma-separated word of its input's lines.
hosts() { awk -v role="$1" -v region="${2:-}" '$3 == role && (region == "" || $2 == region) { print $1 }' "$folder/machines"; }
joined() { sed "s/\$/:$1/" | paste -sd,; }
read -r region role < <(awk -v host="$host" '$1 == host { print $2, $3 }' "$folder/machines")
# place ROLE prints this machine's number among those, such as 2/8.
place() { hosts "$1" | awk -v host="$host" '$1 == host { n = NR } END { print n "/" NR }'; }
part=$(place generator)
data=(--tuples "$TUPLES" --seed "$SEED" --plaintext --endpoint "$(awk '$3 == "node" { print $2 "=" $1 }' "$folder/machines" | joined $api_port)")
if [[ -n $SCENARIOS ]]; then data+=(--scenario "$SCENARIOS"); fi

# load has each node's machine generate a part of the data and give it to its own node, so that a row crosses the network once.
load() {
	"$BENCH" bench load --tuples "$TUPLES" --seed "$SEED" ${SCENARIOS:+--scenario "$SCENARIOS"} --plaintext --endpoint "$region=$host:$api_port" \
		--part "$(place node)" --state "$WORK/state" "$@"
}

# launch NAME COMMAND... starts a process that outlasts the step.
launch() {
	setsid "${@:2}" >>"$LOGS/$1.log" 2>&1 </dev/null &
	echo $! >"$WORK/pids/$1"
}

stop() {
	for file in "$WORK"/pids/*; do
		if [[ -f $file ]] && pid=$(cat "$file") && kill "$pid" 2>/dev/null; then
			timeout 20 tail --pid "$pid" -s 0.1 -f /dev/null || kill -KILL "$pid"
		fi
		rm -f "$file"
	done
}

describe() {
	printf 'data: %s\ncredentials: %s\ncells: %s\nclients: {keys: %s, plaintext: true}\n' "$WORK/data" "$folder/credentials" "$CELLS" "$WORK/keys"
	echo voters:
	awk -v port=$voter_port '$3 == "voter" { printf "  - {name: %s, region: %s, address: \"%s:%d\"}\n", $1, $2, $1, port }' "$folder/machines"
	echo nodes:
	awk -v port=$node_port -v api=$api_port \
		'$3 == "node" { printf "  - {name: %s, region: %s, address: \"%s:%d\", api: \"%s:%d\"}\n", $1, $2, $1, port, $1, api }' "$folder/machines"
}

launch_node() {
	local confine=() memory=(${MEMORY:+--memory "$MEMORY"})
	if [[ $CAP != none ]]; then
		# The node owns its share of the data set, and of ADDED, which is what the scenarios and the runs add.
		local bytes=$(((TUPLES + ${ADDED:-0}) * CELLS / $(hosts node "$region" | wc -l) * 40 + (512 << 20))) cgroup=/sys/fs/cgroup/memory/pemba limit=memory.limit_in_bytes
		if [[ ! -d /sys/fs/cgroup/memory ]]; then cgroup=/sys/fs/cgroup/pemba limit=memory.max; fi
		mkdir -p $cgroup
		echo "$bytes" >$cgroup/$limit
		confine=(sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' $cgroup) memory=(--memory "$((bytes >> 20))MiB") # The node lowers it to what fits.
	fi
	launch node "${confine[@]}" "$PEMBA" node --config "$WORK/cluster.yaml" --name "$host" --bind "$BIND" "${memory[@]}"
}

start_node() {
	if [[ $SCENARIOS == *new-enemy* && $host == "${LAGGING:-$(hosts node "$region" | tail -n 1)}" ]]; then
		echo "proxy: 127.0.0.1:$lag_port" >>"$WORK/cluster.yaml"
		launch lag "$BENCH" bench lag --config "$WORK/cluster.yaml" --name "$host"
	fi
	launch_node
	launch echo "$BENCH" bench echo --listen "$BIND:$echo_port" --peer "$(hosts node "$region" | { grep -vxF "$host" || true; } | joined $echo_port)"
}

await_health() {
	local deadline=$((SECONDS + 300))
	until curl -sf -m 2 "http://$1:$api_port/healthz" >/dev/null; do
		if ((SECONDS > deadline)); then echo "$1 has not served for five minutes" >&2 && exit 1; fi
		sleep 0.1
	done
}

metrics() { curl -sf -H "Authorization: Bearer $PEMBA_KEY" "http://$host:$api_port/metrics" | grep -E "^pemba_($1)"; }
node_ticks() { awk '{ print $14 + $15 }' "/proc/$(cat "$WORK/pids/node")/stat"; }
await_warmth() { until [[ $(metrics warming) == "pemba_warming 0" ]]; do node_ticks >/dev/null && sleep 0.5 || exit; done; }

# rest waits until the node is warm and uses under a third of a core, and prints its sizes.
rest() {
	local before used
	while await_warmth && before=$(node_ticks) && sleep 3 && used=$(($(node_ticks) - before)) && ((used > $(getconf CLK_TCK))); do :; done
	echo "at rest after $SECONDS s, and $((before / $(getconf CLK_TCK))) s of CPU since its start;" \
		"$(awk '/VmHWM/ { print int($2 * 1.024e-3) }' "/proc/$(cat "$WORK/pids/node")/status") MB of memory at most; $(du -sB MB "$WORK/data" | cut -f1) on disk"
	metrics 'halo_|skeleton_|list_bytes|resident_bytes' >"$LOGS/sizes.txt"
}

# crash TIME kills the node at that time, and starts it again.
crash() {
	sleep $(($1 - $(date +%s)))
	local killed=$EPOCHREALTIME pid
	pid=$(cat "$WORK/pids/node")
	since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $killed }"; }
	kill -KILL "$pid"
	while grep -qsE '^(State:.[^Z]|Threads:.([2-9]|1[0-9]))' "/proc/$pid/status"; do sleep 0.05; done
	echo "$host ended $(since) s after SIGKILL"
	launch_node
	await_health "$host"
	echo "$host served after $(since) s"
	await_warmth
	echo "$host was warm after $(since) s"
}

launch_voter() { launch voter "$PEMBA" voter --config "$WORK/cluster.yaml" --name "$host" --bind "$BIND"; }
sleep_until() { sleep "$(awk "BEGIN { left = $1 - $EPOCHREALTIME; print (left > 0 ? left : 0) }")"; }

# count TIME prints how far the node's metrics that match COUNTED rise in the DURATION from that time.
count() {
	{ sleep_until "$1" && metrics "$COUNTED" && sleep_until $(($1 + DURATION)) && metrics "$COUNTED"; } |
		awk '$1 in before { printf "%s %d\n", $1, $2 - before[$1] } { before[$1] = $2 }'
}

# faults TIME does this machine's part of FAULTS, whose seconds count from that time.
faults() {
	local event second action who leader=
	for event in $FAULTS; do
		IFS=: read -r second action who <<<"$event"
		if [[ $who == leader && $role == voter ]]; then
			sleep_until $(($1 + second - 1))
			who=${leader:=$(host=$(hosts node | head -n 1) metrics 'voter_leader.* 1$' | cut -d'"' -f2)}
		fi
		if [[ $who != "$host" && $who != "$region" ]]; then continue; fi
		sleep_until $(($1 + second))
		if [[ $action == start ]]; then "launch_$role"; else kill "-$action" "$(cat "$WORK/pids/$role")"; fi
		echo "$action at $second s"
	done
}

# profile TIME NAME takes the PROFILE, whose second counts from that time.
profile() {
	local process=${role/generator/proxy} pid
	sleep_until $(($1 + ${PROFILE%:*}))
	pid=$(cat "$WORK/pids/$process")
	kill -USR1 "$pid" && sleep "${PROFILE#*:}" && kill -USR2 "$pid" && sleep 2
	mv "$PEMBA_PROFILES/$process-$pid.pprof" "$LOGS/$2.pprof"
}

# sample prints the kernel's counters every second, as lines of "TIME NAME COUNTS...".
sample() {
	while sleep 1; do
		# A process that has ended has no file, and cat goes on without it.
		cat /proc/{stat,net/dev,diskstats} $(sed 's|.*|/proc/&/stat|' "$WORK"/pids/*) 2>/dev/null |
			awk -v now="$EPOCHREALTIME" -v names="$(cd "$WORK/pids" && grep -H . -- * | paste -sd:)" '
				BEGIN { for (n = split(names, pair, ":"); n > 0; n -= 2) name[pair[n]] = pair[n - 1] }
				$1 == "cpu" { print now, "machine", $2 + $3, $4 + $7 + $8, $6, $9, $5 }
				$1 ~ /:$/ && $11 > 0 { print now, "net:" $1, $2, $3, $10, $11 }
				$3 ~ /^([sv]d[a-z]|nvme.n.)$/ { print now, "disk:" $3, $6 * 512, $10 * 512, $13 }
				$2 ~ /^\(/ { print now, name[$1], $14, $15, $12, $24 }' OFMT=%.0f || true
	done
}

start() {
	printf 'benchmark read-write %s\n' "$PEMBA_KEY" >"$WORK/keys"
	if "$PEMBA" proxy --help >/dev/null 2>&1; then echo "proxy route $PEMBA_ROUTING_KEY" >>"$WORK/keys"; fi
	describe >"$WORK/cluster.yaml"
	launch records python3 -m http.server -b "$BIND" -d "$records" $records_port
	launch samples "$0" "$folder" "$host" sample
	case $role in
	voter) launch_voter ;;
	node) start_node ;;
	generator) launch proxy "$BENCH" proxy --listen "127.0.0.1:$proxy_port" --plaintext --endpoint "$(hosts node "$region" | joined $api_port)" ;;
	control) for node in $(hosts node); do await_health "$node"; done ;;
	esac
}

# agree NAME prints the time at which a run starts, which the control machine chooses.
agree() {
	# The file appears whole, since the others are already asking for it.
	if [[ $role == control ]]; then echo $(($(date +%s) + LEAD)) >"$records/next" && mv "$records/next" "$records/$1.start"; fi
	curl -sf --retry 900 --retry-delay 1 --retry-all-errors "http://$(hosts control):$records_port/$1.start"
}

run() {
	local name=$1 rate=$2 through=() pattern=() start
	start=$(agree "$name")
	local times=(--start "$start" --warmup "${WARMUP}s" --duration "${DURATION}s") record=(--record "$records/$name.rec")
	if [[ $step == proxy ]]; then through=(--proxy "127.0.0.1:$proxy_port") pattern=(--gathered); fi
	# In a cell so wide that checks send requests, a proxy has about one check for each packet.
	if [[ -n ${REQUESTS:-} ]]; then pattern=(--requests "$REQUESTS"); fi
	if [[ $host == "${CRASH:-}" ]]; then crash $((start + WARMUP + CRASH_AT)) & fi
	if [[ -n ${FAULTS:-} && $role =~ voter|node ]]; then faults $((start + WARMUP)) & fi
	if [[ -n ${PROFILE:-} && $role != control ]]; then profile $((start + WARMUP)) "$name" & fi
	case $role in
	voter) "$BENCH" bench cpu "${times[@]}" "${record[@]}" --role other ;;
	node)
		count $((start + WARMUP)) >"$LOGS/$name.counts" &
		"$BENCH" bench cpu "${times[@]}" "${record[@]}"
		;;
	control) if [[ $SCENARIOS == *onboarding* ]]; then "$BENCH" bench onboard "${data[@]}" "${times[@]}" "${record[@]}"; fi ;;
	generator)
		"$BENCH" bench run "${data[@]}" "${times[@]}" "${record[@]}" --part "$part" --rate "$rate" --write-rate "$3" \
			--check-region "$region" "${through[@]}" "${@:4}" || true # The merge judges the run.
		;;
	esac
	wait
	touch "$records/$name.ran"
	if [[ $role == control ]]; then await_generators "$name.ran"; fi
	if ((FLOOR > 0)); then floor "$name" "$rate" "${pattern[@]}"; fi
	touch "$records/$name.done"
	if [[ $role == control ]]; then await_generators "$name.done"; fi
}

# floor NAME RATE [FLAGS] times a bare echo between the same machines.
floor() {
	local start
	start=$(LEAD=6 agree "$1.floor")
	if [[ $role == generator ]]; then
		"$BENCH" bench floor --echo "$(hosts node "$region" | joined $echo_port)" --region "$region" --rate "$2" --part "$part" "${@:3}" \
			--start "$start" --warmup 2s --duration "${FLOOR}s" --record "$records/$1.floor" || true
	fi
}

await_generators() {
	for machine in $(hosts generator); do
		curl -sf --retry 900 --retry-delay 1 --retry-all-errors "http://$machine:$records_port/$1"
	done
}

merge() {
	local gathered=$WORK/gathered/$1
	mkdir -p "$gathered"
	# Not every machine has both records.
	awk -v port=$records_port -v name="$1" -v to="$gathered" '{ for (i = 0; i < 2; i++) { kind = i ? "floor" : "rec"
		printf "url = http://%s:%d/%s.%s\noutput = %s/%s.%s\n", $1, port, name, kind, to, $1, kind } }' "$folder/machines" |
		curl -sf --parallel --connect-timeout 5 --config - 2>/dev/null || true
	local node asked=()
	node=$(hosts node | head -n 1):$api_port
	# With a node to ask, the verifier first reads any writes that were committed between runs.
	if [[ -z ${OFFLINE:-} ]]; then asked=(--plaintext --endpoint "$node"); fi
	if [[ -n ${LOGCHECK:-} ]]; then "$LOGCHECK" -endpoint "$node" -key "$PEMBA_KEY" "$gathered"/* 2>&1 | tee "$LOGS/$1.logcheck"; fi
	"$BENCH" bench merge "${asked[@]}" --state "$WORK/state" --json "$LOGS/$1.json" "${@:2}" "$gathered"/* | tee "$LOGS/$1.txt"
	rm -r "$gathered"
}

case $step in
start | stop | sample) "$step" ;;
erase) stop && rm -rf "$WORK"/{data,state,records} ;;
load | rest) if [[ $role == node ]]; then "$step" "$@"; fi ;;
proxy | direct) run "$@" ;;
floor) floor "$@" ;;
merge) if [[ $role == control ]]; then merge "$@"; fi ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" && exit 2 ;;
esac
