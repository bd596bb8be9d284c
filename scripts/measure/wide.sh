#!/bin/bash
# Hundreds of nodes on one machine: what a load costs the busiest process, and what an idle one costs.
# An argument is more flags for `pemba bench load`. IDLE=0 measures the load alone.
#
#   REGIONS=1 NODES=200 CELLS=10 scripts/measure/wide.sh
: "${TUPLES:=2000000}"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-11}" "${GENERATOR_CORES:=12-15}" "${REGIONS:=1}" "${NODES:=200}" "${CELLS:=10}" "${IDLE:=30}"
cluster=$WORK/cluster

# sample prints each process's role and id, its CPU in ms, its wake-ups, the kB that it has written to
# sockets and files, and the packets sent on its open connections, and their number.
sample() {
	ss -tinpHO state established >"$scratch/sockets"
	tr -d ' \t\n' <"$cluster/cluster.json" | grep -o '"role":"[a-z]*","pid":[0-9]*' | tr -c 'a-z0-9\n' ' ' |
		awk -v sockets="$scratch/sockets" '
		function after(text, label) { return match(text, label "[0-9]+") ? substr(text, RSTART + length(label), RLENGTH - length(label)) : 0 }
		BEGIN { while ((getline line <sockets) > 0) { pid = after(line, "pid="); open[pid]++; sent[pid] += after(line, " segs_out:") } }
		{
			cpu = wakes = written = 0
			for (files = "cat /proc/" $4 "/task/*/schedstat /proc/" $4 "/io"; (files | getline line) > 0;) {
				if (split(line, field) == 3) { cpu += field[1] / 1e6; wakes += field[3] } else if (field[1] == "wchar:") written = field[2] / 1e3
			}
			close(files)
			printf "%s %d %f %d %f %d %d\n", $2, $4, cpu, wakes, written, sent[$4], open[$4]
		}'
}

# measure TITLE DIVISOR COMMAND... prints the mean and the greatest that a process used during the command.
measure() {
	sample >"$scratch/before"
	"${@:3}"
	sample >"$scratch/after"
	echo "$1"
	awk -v by="$2" '
		NR == FNR { for (i = 3; i <= 6; i++) before[$2, i] = $i; next }
		{
			count[$1]++
			for (i = 3; i <= 7; i++) { used = i < 7 ? ($i - before[$2, i]) / by : $i; sum[$1, i] += used; if (used > most[$1, i]) most[$1, i] = used }
		}
		END {
			printf "%-6s%22s%22s%22s%22s%22s\n", "", "CPU ms", "wake-ups", "kB written", "packets", "connections"
			for (role in count) {
				printf "%-6s", role
				for (i = 3; i <= 7; i++) printf "%22s", sprintf("%.1f / %.1f", sum[role, i] / count[role], most[role, i])
				print ""
			}
		}' "$scratch/before" "$scratch/after"
}

launch cluster.log taskset -c "$SERVER_CORES" "$PEMBA" local --dir "$cluster" --regions "$REGIONS" --nodes "$NODES" --cells "$CELLS" \
	--base-port "$PORT" --threads 1 --memory 64MiB
await test -f "$cluster/cluster.json"
sleep 5
measure "The load, in all (mean / most)" 1 bench load --cluster "$cluster" ${1:-}
if ((IDLE == 0)); then exit; fi
# Checks open the links that a cluster in use has.
bench --cluster "$cluster" --rate 2000 --duration 5s >"$scratch/run.txt" 2>&1 || cat "$scratch/run.txt"
sleep 10
measure "Idle, each second (mean / most)" "$IDLE" sleep "$IDLE"
