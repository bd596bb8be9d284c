#!/bin/bash
# Five regions of eight nodes. All checks go to us-east, whose nodes have 16 cores between them.
# With SPREAD=1, checks go to every region and all servers share SERVER_CORES.
# The delayed links run on LINK_CORES, or else beside the servers. THREADS replaces each server's share of threads, and HISTORY how long old snapshots are kept.
# With OWN_CORES=1 as well as SPREAD, each node has one of SERVER_CORES, in turn, and one thread. The voters share OTHER_CORES, or else them all.
# The cluster is restarted before a run of the cold scenario. Flags that begin with STOP or KILL send that
# signal to a node 5 s into the run, and checks only to the others. A stopped node goes on after 3 s.
# With CAP=memory or CAP=disk each node is capped as in one-node.sh, for the tuples that it owns. That needs jq.
# With PROXY_CORES, checks go through a proxy in us-east on those cores, which also uses the node that gets a signal. That needs jq.
#
#   scripts/measure/cluster.sh "--top --rate 100000" "--rate 140000 --scenario deep,new-enemy"
source "$(dirname "$0")/common.sh"
: "${REGIONS:=5}" "${NODES:=8}" "${CELLS:=2}"
manifest=$WORK/cluster/cluster.json
cluster=("$PEMBA" local --dir "$WORK/cluster" --regions "$REGIONS" --nodes "$NODES" --cells "$CELLS" --base-port "$PORT" ${HISTORY:+--history "$HISTORY"})
if [[ -n ${SPREAD:-} ]]; then
	: "${SERVER_CORES:=0-25}" "${GENERATOR_CORES:=26-$last_core}"
	: "${OTHER_CORES:=$SERVER_CORES}"
	pins=() regions=()
else
	: "${SERVER_CORES:=0-15}" "${OTHER_CORES:=16-27}" "${GENERATOR_CORES:=28-$last_core}"
	pins=(--pin "us-east=$SERVER_CORES" --pin "us-east-log=$OTHER_CORES") regions=(--check-region us-east)
fi
: "${LINK_CORES:=$OTHER_CORES}"
if [[ -n ${SPREAD:-} ]] || ((REGIONS > 1)); then pins+=(--pin "all=$OTHER_CORES"); fi
region_names=(us-east us-west eu-west eu-north asia-east) names=()
for ((i = 0; i < REGIONS * NODES; i++)); do names+=("${region_names[i / NODES]}-$((i % NODES + 1))"); done
if [[ -n ${OWN_CORES:-} ]]; then
	mapfile -t cores < <(for span in ${SERVER_CORES//,/ }; do seq "${span%-*}" "${span#*-}"; done)
	for i in "${!names[@]}"; do pins+=(--pin "${names[i]}=${cores[i % ${#cores[@]}]}"); done
fi
if [[ -n ${THREADS:-} ]]; then pins+=(--threads "$THREADS"); fi
if [[ -n ${CAP:-} ]]; then
	cap us-east-1 $((TUPLES * CELLS / NODES))
	cluster+=(--memory "$memory") pins+=(--wrapper "$scratch/wrapper")
	echo "each node's memory is capped at $cap_mb MB"
elif [[ -n ${MEMORY:-} ]]; then
	cluster+=(--memory "$MEMORY")
fi

if [[ -n ${PROXY_CORES:-} ]]; then
	export PEMBA_ROUTING_KEY=${PEMBA_ROUTING_KEY-routing}
	regions+=(--proxy "us-east=127.0.0.1:$((PORT + 1000))")
fi

# report_caps says how the nodes have fared under their caps.
report_caps() {
	local api
	for api in $(jq -r '.nodes[] | select(.role == "node").api' "$manifest"); do
		curl -sf -m 10 -H "Authorization: Bearer $PEMBA_KEY" "http://$api/metrics" || true
	done | awk -v all=$((REGIONS * NODES)) '{ count[$1]++; sum[$1] += $2; if ($2 > most[$1]) most[$1] = $2 } END {
		printf "of %d nodes, %d are up and %d have subjects; at most %d MB of skeleton and %d of lists; %d lists read from disk\n",
			all, count["pemba_warming"], sum["pemba_skeleton_subjects"], most["pemba_resident_bytes{kind=\"skeleton\"}"] / 1e6,
			most["pemba_resident_bytes{kind=\"owned\"}"] / 1e6, sum["pemba_fetches_total{source=\"disk\"}"] }'
}

start_proxy() {
	launch proxy.log taskset -c "$PROXY_CORES" "$PEMBA" proxy --listen "127.0.0.1:$((PORT + 1000))" \
		--endpoint "$(jq -r '.nodes[] | select(.name == "us-east-1").api' "$manifest")"
	await curl -sf "http://127.0.0.1:$((PORT + 1000))/healthz"
}

start() {
	stop
	since=$SECONDS
	rm -f "$manifest"
	launch cluster.log "$@"
	await test -f "$manifest"
}

# relaunch NAME starts a process that has been killed.
relaunch() {
	local entry='.nodes[] | select(.name == $name)' command
	mapfile -t command < <(jq -r --arg name "$1" "$entry.command[]" "$manifest")
	launch "cluster/$1.log" "${command[@]}"
	jq --arg name "$1" "($entry.pid) = $pid" "$manifest" >"$scratch/manifest" && cp "$scratch/manifest" "$manifest"
}

# write_wrapper makes each node's cap, and the program that starts the node under it.
write_wrapper() {
	local name
	echo '#!/bin/bash' >"$scratch/wrapper"
	for name in "${names[@]}"; do
		cap "$name" $((TUPLES * CELLS / NODES))
		echo "[[ \$1 == $name ]] && shift && exec ${confine[*]@Q} \"\$@\"" >>"$scratch/wrapper"
	done
	chmod +x "$scratch/wrapper"
}

start_pinned() {
	if [[ -n ${CAP:-} ]]; then
		stop
		write_wrapper
		uncache "$WORK"
	fi
	start taskset -c "$LINK_CORES" "${cluster[@]}" "${pins[@]}"
	links=$pid
	if [[ -n ${PROXY_CORES:-} ]]; then start_proxy; fi
	echo "serving after $((SECONDS - since)) s"
}

# load CORES loads the data, with the generator on those.
load() { GENERATOR_CORES=$1 bench load --cluster "$WORK/cluster" ${SCENARIOS:+--scenario "$SCENARIOS"}; }

# settle waits for merges, and for the skeletons that are being saved.
settle() {
	sleep "${SETTLE:-90}"
	while compgen -G "$WORK/cluster/*/skeleton.new" >/dev/null; do sleep 1; done
}

if ! loaded && [[ ${CAP:-} == memory && -n ${OWN_CORES:-} && -z ${PROXY_CORES:-} ]]; then # A restart would take minutes.
	start_pinned
	taskset -apc "$LINK_CORES,$GENERATOR_CORES" "$links" >/dev/null
	load "$LINK_CORES,$GENERATOR_CORES"
	taskset -apc "$LINK_CORES" "$links" >/dev/null
	since=$SECONDS
	until [[ $(report_caps) == *"and ${#names[@]} have subjects"* ]]; do
		if ((SECONDS - since > 1200)); then echo "after 20 minutes, $(report_caps)" >&2 && exit 1; fi
		sleep 4
	done
	settle
elif ! loaded; then
	start "${cluster[@]}"
	load "$(taskset -cp $$ | cut -d: -f2 | xargs)"
	settle
	stop
fi
for flags in "$@"; do
	if [[ ${#started[@]} == 0 || $flags == *cold* ]]; then start_pinned; fi
	if [[ $flags =~ ^(STOP|KILL)(.*) ]]; then
		victim=$(grep -A3 '"name": "us-east-3"' "$manifest" | grep -oP '"pid": \K\d+')
		(sleep 5 && kill "-${BASH_REMATCH[1]}" "$victim" && sleep 3 && kill -CONT "$victim" 2>/dev/null) &
		flags="${BASH_REMATCH[2]} --avoid us-east-3"
	fi
	bench --cluster "$WORK/cluster" "${regions[@]}" $flags
	if [[ -n ${CAP:-} ]]; then report_caps; fi
done
