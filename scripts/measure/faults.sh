#!/bin/bash
# Faults under the peak's traffic, on one machine, with two cells in each region. A node is killed, another is paused,
# the leader is killed, and a whole region goes silent. Each is repaired before the next. It needs jq and three regions.
#
#   scripts/measure/faults.sh 500000 [FLAGS]
#   REGIONS=3 NODES=4 TUPLES=2000000 SERVER_CORES=0-3 GENERATOR_CORES=4 scripts/measure/faults.sh 30000
#
# It prints what each event did, and leaves the report in WORK/faults.json. The variables are those of peak.sh.
# Clients here are as near to other regions as to their own.
here=$(dirname "$0")
: "${CELLS:=2}"
source "$here/peak-settings.sh"
traffic="$traffic --rate $*"
source "$here/cluster.sh" "$traffic --duration 5s --sample 1000 --brief" # This starts the cluster, and waits until it is warm.

warmup=5 origin=$(($(date +%s) + 10)) events=()
bench --cluster "$WORK/cluster" $traffic --failover --start $origin --warmup ${warmup}s --duration 100s --json "$WORK/faults.json" --brief &
generator=$!

# at SECOND EVENT waits for one of the measured seconds to begin.
at() {
	events+=("$1=$2")
	sleep "$(jq -n "[$origin + $warmup + $1 - now, 0] | max")"
}

# signal SIGNAL NAME signals a process, or all those of a region.
signal() { kill "-$1" $(jq --arg name "$2" '.nodes[] | select(.name == $name or .region == $name).pid' "$manifest"); }

leader() {
	curl -sf -H "Authorization: Bearer $PEMBA_KEY" "http://$(jq -r '[.nodes[].api | select(. != "")][-2]' "$manifest")/metrics" |
		sed -n 's/^pemba_voter_leader{voter="\(.*\)"} 1$/\1/p'
}

at 0 "no fault"
at 5 "a node is killed" && signal KILL us-west-1
at 12 "it starts again" && relaunch us-west-1
at 30 "another is paused" && signal STOP us-east-2
at 38 "it goes on" && signal CONT us-east-2
voter=$(leader)
at 45 "the leader is killed" && signal KILL "$voter"
at 52 "it starts again" && relaunch "$voter"
at 65 "a region goes silent" && signal STOP eu-west
at 80 "it comes back" && signal CONT eu-west
wait $generator
jq -r -f "$here/faults.jq" "$WORK/faults.json" --args "${events[@]}"
