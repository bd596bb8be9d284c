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
rest
read -r took user system <"$scratch/time"
peak=$(for p in $(field pid); do grep VmHWM "/proc/$p/status"; done | sort -k2 -n | awk 'END { print $2 }')
written=$(for p in $(field pid); do cat "/proc/$p/io"; done | awk '$1 == "write_bytes:" { sum += $2 } END { printf "%.0f", sum }')
awk -v rows="$TUPLES" -v copies="$REGIONS" -v disk="$(du -sb "$cluster" | cut -f1)" "BEGIN {
	each = 1000 / rows / copies
	client = ($user + $system) * 1000 * each
	printf \"committed in %.1f s, at rest after %d s; µs a row for each copy: client %.2f, nodes %.2f to the commit and %.2f after, %.2f in all\n\",
		$took, $SECONDS - $began, client, ($committed - $start) * each, ($now - $committed) * each, client + ($now - $start) * each
	printf \"the largest node peaked at %d MB; B a row for each copy: %.0f written, %.1f kept\n\", $peak / 1000, $written / rows / copies, disk / rows / copies
}"
if [[ -z ${FILE:-} ]] && ((VERIFY)); then bench --cluster "$cluster" --rate 2000 --duration 5s --warmup 2s --brief; fi
