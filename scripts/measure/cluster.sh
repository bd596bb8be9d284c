#!/bin/bash
# Five regions of eight nodes. All checks go to us-east, whose nodes have 16 cores between them.
# With SPREAD=1, checks go to every region and all servers share SERVER_CORES.
# The cluster is restarted before a run of the cold scenario. Flags that begin with STOP or KILL send that
# signal to a node 5 s into the run, and checks only to the others. A stopped node goes on after 3 s.
#
#   scripts/measure/cluster.sh "--top --rate 100000" "--rate 140000 --scenario deep,new-enemy"
source "$(dirname "$0")/common.sh"
: "${NODES:=8}"
cluster=("$PEMBA" local --dir "$WORK/cluster" --regions 5 --nodes "$NODES" --base-port "$PORT")
if [[ -n ${SPREAD:-} ]]; then
	: "${SERVER_CORES:=0-25}" "${GENERATOR_CORES:=26-$last_core}"
	OTHER_CORES=$SERVER_CORES pins=() regions=()
else
	: "${SERVER_CORES:=0-15}" "${OTHER_CORES:=16-27}" "${GENERATOR_CORES:=28-$last_core}"
	pins=(--pin "us-east=$SERVER_CORES" --pin "us-east-log=$OTHER_CORES") regions=(--check-region us-east)
fi

start() {
	stop
	since=$SECONDS
	rm -f "$WORK/cluster/cluster.json"
	launch cluster.log "$@"
	await test -f "$WORK/cluster/cluster.json"
}

if ! loaded; then
	start "${cluster[@]}"
	GENERATOR_CORES=0-$last_core bench load --cluster "$WORK/cluster" ${SCENARIOS:+--scenario "$SCENARIOS"}
	sleep "${SETTLE:-90}"
	stop
fi
for flags in "$@"; do
	if [[ ${#started[@]} == 0 || $flags == *cold* ]]; then
		start taskset -c "$OTHER_CORES" "${cluster[@]}" "${pins[@]}" --pin "all=$OTHER_CORES"
		echo "serving after $((SECONDS - since)) s"
	fi
	if [[ $flags =~ ^(STOP|KILL)(.*) ]]; then
		victim=$(grep -A3 '"name": "us-east-3"' "$WORK/cluster/cluster.json" | grep -oP '"pid": \K\d+')
		(sleep 5 && kill "-${BASH_REMATCH[1]}" "$victim" && sleep 3 && kill -CONT "$victim" 2>/dev/null) &
		flags="${BASH_REMATCH[2]} --avoid us-east-3"
	fi
	bench --cluster "$WORK/cluster" "${regions[@]}" $flags
done
