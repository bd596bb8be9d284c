#!/bin/bash
# What a load costs: its time, the CPU of every process until the nodes have come to rest, their memory and their disk.
# An argument is more flags for the load. FILE=rows.txt has `pemba import` load that file of TUPLES rows instead,
# under the schema in SCHEMA. VERIFY=0 leaves out the checks that follow a generated load.
#
#   REGIONS=5 NODES=4 TUPLES=200000000 scripts/measure/load.sh
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-$last_core}" "${GENERATOR_CORES:=$SERVER_CORES}" "${REGIONS:=1}" "${NODES:=4}" "${MEMORY:=1GiB}" "${THREADS:=4}" "${VERIFY:=1}"
cluster=$WORK/cluster

# field NAME prints that field of each of the cluster's processes.
field() { grep -o "\"$1\": *\"\?[0-9.:]*" "$cluster/cluster.json" | grep -o '[0-9][0-9.:]*$'; }

# cpu prints the milliseconds that the cluster's processes have used.
cpu() { for p in $(field pid); do cat "/proc/$p/stat"; done | awk -v tick="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%d", sum * 1000 / tick }'; }

# rest waits until the cluster uses little more than it did when it was empty.
rest() {
	for ((before = 0, now = $(cpu); now - before > 2 * idle + 300; before = now, now = $(cpu))); do sleep 2; done
}

# each EXPRESSION divides a total by the rows of all the copies.
each() { awk "BEGIN { printf \"%.2f\", ($1) / $TUPLES / $REGIONS }"; }

sizes() {
	local peak written
	peak=$(for p in $(field pid); do grep VmHWM "/proc/$p/status"; done | sort -k2 -n | awk 'END { print $2 }')
	written=$(for p in $(field pid); do cat "/proc/$p/io"; done | awk '$1 == "write_bytes:" { sum += $2 } END { printf "%.0f", sum }')
	echo "largest node $((peak / 1000)) MB; B a row: $(each "$written") written, $(each "$(du -sb "$cluster" 2>/dev/null | cut -f1)") kept"
}

load() {
	if [[ -z ${FILE:-} ]]; then
		bench load --cluster "$cluster" "$@"
	else
		taskset -c "$GENERATOR_CORES" "$BENCH" import "$FILE" --endpoint "$(field api | paste -sd,)" "$@"
	fi
}

launch cluster.log taskset -c "$SERVER_CORES" "$PEMBA" local --dir "$cluster" --regions "$REGIONS" --nodes "$NODES" --cells 1 \
	--base-port "$PORT" --threads "$THREADS" --memory "$MEMORY"
await test -f "$cluster/cluster.json"
if [[ -n ${FILE:-} ]]; then
	python3 -c 'import json, sys; print(json.dumps({"schema": sys.stdin.read()}))' <"$SCHEMA" |
		curl -fsS -o /dev/null -H "Authorization: Bearer $PEMBA_KEY" --data-binary @- "http://$(field api | sed -n 1p)/v1/schema/write"
fi
empty=$(cpu)
sleep 2
start=$(cpu) began=$SECONDS
idle=$((start - empty)) TIMEFORMAT='%R %U %S'
{ time load ${1:-} >&3 2>&3; } 3>&1 2>"$scratch/time"
committed=$(cpu)
read -r took user system <"$scratch/time"
echo "committed in $took s; µs a row for each copy: client $(each "($user + $system) * 1e6"), nodes $(each "($committed - $start) * 1e3"); $(sizes)"
rest
echo "at rest after $((SECONDS - began)) s; $(each "($now - $committed) * 1e3") µs more; $(sizes)"
if [[ -z ${FILE:-} ]] && ((VERIFY)); then bench --cluster "$cluster" --rate 2000 --duration 5s --warmup 2s --brief; fi
