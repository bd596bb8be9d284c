#!/bin/bash
# one-node.sh for each of WORKLOADS, several side by side. LANES lists the cores of each lane as SERVER:GENERATOR.
# All the data is loaded first, so that no load disturbs a run. It prints one line for each run.
#
#   scripts/measure/workloads.sh "--rate 250000 --duration 30s"
source "$(dirname "$0")/common.sh"
: "${WORKLOADS:=mesh mesh-linked mesh-tangled mesh-cycles wiki shifts portal bindings library conditional records roles broadcast}"
: "${LANES:=0-3:4-7 8-11:12-15 16-19:20-23 24-27:28-31}"
read -ra workloads <<<"$WORKLOADS"
read -ra lanes <<<"$LANES"
export BENCH PEMBA TUPLES SEED

# one_node INDEX FLAGS... runs one workload, on its own port and data.
one_node() {
	WORKLOAD=${workloads[$1]} WORK=$WORK/${workloads[$1]} PORT=$((PORT + $1)) "$(dirname "$0")/one-node.sh" "${@:2}"
}

# run_lane CORES FLAGS... takes each workload that no other lane has taken. A run that fails does not stop the rest.
run_lane() {
	for i in "${!workloads[@]}"; do
		mkdir "$scratch/taken-$i" 2>/dev/null || continue
		SERVER_CORES=${1%:*} GENERATOR_CORES=${1#*:} one_node "$i" "${@:2}" 2>&1 |
			sed -u "/^VmHWM/d; s/^/${workloads[i]}: /" || touch "$scratch/failed"
	done
}

for i in "${!workloads[@]}"; do
	one_node "$i" >/dev/null || touch "$scratch/failed" &
done
wait
for lane in "${lanes[@]}"; do
	run_lane "$lane" "${@/%/ --brief}" &
done
wait
[[ ! -e $scratch/failed ]]
