#!/bin/bash
# How a node's costs grow with what it owns. For each argument, a node is loaded with so many tuples, killed and started
# again, with its saved skeleton and without, and then copied by a second. Each start is with none of its files in the
# page cache, and the first comes after WRITING seconds of 20,000 writes a second. LOAD_CORES may be more than SERVER_CORES.
#
#   scripts/measure/growth.sh 10000000 100000000 1000000000
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-3}" "${COPY_CORES:=4-7}" "${GENERATOR_CORES:=$COPY_CORES}" "${LOAD_CORES:=$SERVER_CORES}" "${WRITING:=30}"
: "${STEPS:=restart rebuild refill}"
root=$WORK

metric() { curl -sf -H "Authorization: Bearer $PEMBA_KEY" "http://127.0.0.1:$((PORT + $1))/metrics" | awk -v name="$2" 'index($0, name) == 1 { sum += $NF } END { printf "%.0f", sum }'; }
serving() { curl -sf "http://127.0.0.1:$((PORT + $1))/healthz"; }
whole() { serving "$1" && (($(metric "$1" pemba_skeleton_subjects) && !$(metric "$1" pemba_warming))); }
saved() { whole 0 && (($(stat -c %s "$WORK/node-0/skeleton") * 2 > $(metric 0 'pemba_resident_bytes{kind="skeleton"}'))); }
each() { awk "BEGIN { printf \"%.1f\", $1 / $TUPLES }"; }

# start NUMBER CORES
start() {
	began=$EPOCHREALTIME
	launch "$1.log" taskset -c "$2" "$PEMBA" node --config "$WORK/$1.yaml" --name "node-$1"
}

# note EVENT prints the time and the CPU since the newest node started.
note() {
	awk -v what="$1" -v tuples="$TUPLES" -v began="$began" -v now="$EPOCHREALTIME" -v tick="$(getconf CLK_TCK)" \
		'{ printf "%s %.1f s (%.2f µs); ", what, now - began, ($14 + $15) / tick * 1e6 / tuples }' "/proc/$pid/stat"
}

peak() { echo "peak $(each "$(awk '/VmHWM/ { print $2 }' "/proc/$pid/status") * 1024") B"; }

restart() {
	kill -KILL "$pid" && wait "$pid" 2>/dev/null || true
	rm -f "$@"
	uncache "$WORK/node-0"
	start 0 "$SERVER_CORES"
	await serving 0 && note serving
	await whole 0 && note "with its skeleton" && peak
}

verify() { bench --endpoint "127.0.0.1:$((PORT + $1))" --rate 2000 --warmup 0s --sample 4000 --brief "${@:2}" >>"$WORK/runs.txt"; }

for TUPLES in "$@"; do
	WORK=$root/$TUPLES
	mkdir "$WORK" && "$PEMBA" credentials "$WORK/credentials" >/dev/null
	cat >"$WORK/0.yaml" <<-END
		data: .
		credentials: credentials
		memory: $((TUPLES * 36 / 2 ** 20 + 256))MiB
		voters: [{name: log, region: here, address: "127.0.0.1:$((PORT + 4))"}]
		nodes:
		- {name: node-0, region: here, address: "127.0.0.1:$((PORT + 2))", api: "127.0.0.1:$PORT"}
	END
	cat "$WORK/0.yaml" - >"$WORK/1.yaml" <<<"- {name: node-1, region: here, address: \"127.0.0.1:$((PORT + 3))\", api: \"127.0.0.1:$((PORT + 1))\"}"
	launch voter.log taskset -c "$COPY_CORES" "$PEMBA" voter --config "$WORK/0.yaml" --name log
	start 0 "$LOAD_CORES"
	await serving 0
	echo -n "$TUPLES tuples, with CPU and bytes for each: "
	bench load --endpoint "127.0.0.1:$PORT" --streams 24 >"$WORK/runs.txt" 2>&1 && note loaded
	await whole 0 && note "with its skeleton"
	await saved && note saved
	echo "disk $(each "$(du -sb "$WORK/node-0" | cut -f1)") B, resident $(each "$(metric 0 pemba_resident_bytes)") B, $(peak)"
	for step in $STEPS; do
		echo -n "  $step: "
		case $step in
		restart)
			verify 0 --duration "${WRITING}s" --write-rate 20000
			restart
			verify 0 --duration 2s
			;;
		rebuild) restart "$WORK/node-0/skeleton" ;;
		refill)
			start 1 "$COPY_CORES"
			await grep -q "copied slots" "$WORK/1.log" && note copied
			await whole 1 && note serving && peak
			verify 1 --duration 2s
			;;
		esac
	done
	stop
	rm -r "$WORK"/node-?
done
