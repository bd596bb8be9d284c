#!/bin/bash
# Five regions of eight nodes. All checks go to us-east, whose nodes have 16 cores between them.
# With SPREAD=1, checks go to every region and all servers share SERVER_CORES.
# The cluster is restarted before a run of the cold scenario.
#
#   scripts/measure/cluster.sh "--top --rate 100000" "--rate 140000 --scenario deep,new-enemy"
source "$(dirname "$0")/common.sh"
: "${NODES:=8}"
cluster=("$PEMBA" local --dir "$WORK/cluster" --regions 5 --nodes "$NODES" --base-port "$PORT")
if [[ -n ${SPREAD:-} ]]; then
	: "${SERVER_CORES:=0-25}" "${GENERATOR_CORES:=26-$last_core}"
	OTHER_CORES=$SERVER_CORES pins=() regions=()
else
	: "${SERVER_CORES:=0-15}" "${OTHER_CORES:=16-23}" "${GENERATOR_CORES:=24-$last_core}"
	pins=(--pin "us-east=$SERVER_CORES" --pin "us-east-log=$OTHER_CORES") regions=(--check-region us-east)
fi

start() {
	stop
	rm -f "$WORK/cluster/cluster.json"
	launch cluster.log "$@"
	await test -f "$WORK/cluster/cluster.json"
}

if ! loaded; then
	start "${cluster[@]}"
	GENERATOR_CORES=0-$last_core bench load --cluster "$WORK/cluster"
	sleep "${SETTLE:-10}"
	stop
fi
for flags in "$@"; do
	if [[ ${#started[@]} == 0 || $flags == *cold* ]]; then
		start taskset -c "$OTHER_CORES" "${cluster[@]}" "${pins[@]}" --pin "all=$OTHER_CORES"
	fi
	bench --cluster "$WORK/cluster" "${regions[@]}" $flags
done
