#!/bin/bash
# A large node: one voter, and one node of 16 cores that holds everything, with the links that 30 billion tuples need.
# Each argument is the flags of one run. Every run begins with a start, which is timed, and ends with a SIGKILL.
# Flags that begin with UNSAVED have the saved skeleton removed first, so that the run has a whole save beside it.
# With no other flags, a run sends nothing. It needs jq.
#
#   scripts/measure/large.sh UNSAVED "--rate 1500000"    # 1 billion tuples: 64 GB of memory and 70 GB of disk
#   TUPLES=40000000 SERVER_CORES=0-1 OTHER_CORES=2 GENERATOR_CORES=3 scripts/measure/large.sh "--rate 200000"
#
# The argument "build FILE" only builds the program, for PEMBA and BENCH. With no argument the script only loads the data.
# With CAP=disk the node has memory for little more than its skeleton, and the kernel caps its page cache:
#
#   CAP=disk scripts/measure/large.sh "--scenario cold --rate 30000"
#
# UNCACHED=1, or a cap, empties the page cache of the node's files before each start.
# PROFILE lists any of start, run and locks. The TOP lines of the node's profile of each are printed.
set -euo pipefail
here=$(dirname "$0")
build() {
	CGO_ENABLED=0 go build -C "$here/../.." -o "$1" \
		-ldflags "-X quillhouse.example/pemba/internal/storage/skeleton.leastNumbers=2800000000" ./cmd/pemba
}
if [[ ${1:-} == build ]]; then build "$(realpath "$2")" && exit; fi
: "${TUPLES:=1000000000}"
source "$here/common.sh"
source "$here/top.sh"
if [[ $BENCH == "$scratch"/* ]]; then build "$BENCH"; fi
: "${SERVER_CORES:=0-15}" "${OTHER_CORES:=16-17}" "${GENERATOR_CORES:=18-$last_core}"
confine=()
if [[ -n ${CAP:-} ]]; then
	: "${MEMORY:=$((TUPLES * 8 / 1048576 + 32))MiB}" "${UNCACHED:=1}"
	cap node $((2 * TUPLES))
	printf '#!/bin/bash\n[[ $1 == us-east-1 ]] && shift && exec %s "$@"\n' "${confine[*]@Q}" >"$scratch/wrapper"
	chmod +x "$scratch/wrapper"
	confine=(--wrapper "$scratch/wrapper")
fi
: "${MEMORY:=$((TUPLES * 32 / 1048576 + 512))MiB}" "${WRITE_RATE:=20000}" "${WARMUP:=10s}" "${DURATION:=30s}"
dir=$WORK/cluster
cluster=("$PEMBA" local --dir "$dir" --regions 1 --nodes 1 --cells 1 --base-port "$PORT" --memory "$MEMORY")
export PEMBA_PROFILES=$WORK/profiles

is_saved() { [[ -f $dir/us-east-1/skeleton ]]; }
cpu_seconds() { awk -v tick="$(getconf CLK_TCK)" '{ printf "%d", ($14 + $15) / tick }' "/proc/$node/stat"; }
saved_bytes() { du -scb "$dir"/us-east-1/skeleton* 2>/dev/null | tail -n 1 | cut -f1; }
disk_reads() { echo "$(metric "$PORT" 'pemba_fetches_total{source="disk"}')/$(awk '$1 == "read_bytes:" { printf "%d", $2 / 1e6 }' "/proc/$node/io")"; }
profiles() { [[ ,${PROFILE:-}, == *,$1,* ]]; }

# start FLAGS... starts the cluster, and leaves the node's process id in $node.
start() {
	rm -rf "$dir/cluster.json" "$PEMBA_PROFILES"
	mkdir -p "$dir" "$PEMBA_PROFILES"
	: >"$dir/us-east-1.log"
	launch cluster.log "${cluster[@]}" "$@"
	await listening "$PORT"
	node=$(pgrep -P "$pid" -f 'name us-east-1')
}

kill_node() {
	kill -KILL "$node"
	tail --pid "$node" -s 0.1 -f /dev/null
	stop
}

# print_profile TITLE SUFFIX prints the node's profile, once that has been written.
print_profile() {
	await test -s "$PEMBA_PROFILES/node-$node.mutex"
	echo " $1: $(top "$PEMBA_PROFILES/node-$node.$2" | paste -sd,)"
	if [[ -n ${OUT:-} ]]; then cp "$PEMBA_PROFILES/node-$node.$2" "$OUT/$1.$2"; fi
}

warm_up() {
	local began=$EPOCHREALTIME
	start --pin "us-east-1=$SERVER_CORES" --pin "all=$OTHER_CORES" "${confine[@]}"
	if profiles start; then kill -USR1 "$node"; fi
	until is_warm "$PORT"; do kill -0 "$node" && sleep 0.2 || exit; done
	echo "warm after $(seconds_since "$began") s and $(cpu_seconds) of CPU:" \
		"$(grep -oP '(read|restored) the skeleton.*' "$dir/us-east-1.log" | sed -E 's/" name=[^ ]*//; s/ (revision|relationships)=[0-9]+//; s/(\.[0-9])[0-9]+/\1/g')"
	if profiles start; then
		kill -USR2 "$node"
		print_profile start pprof
		rm "$PEMBA_PROFILES"/*
	fi
	await test -f "$dir/cluster.json"
}

# send FLAGS... makes one run. Its saves are the growth of the skeleton's files.
send() {
	local reads
	reads=$(disk_reads)
	(sleep "$WARMUP" && echo "$(saved_bytes) $EPOCHREALTIME" >"$scratch/saved" && sleep "$DURATION" && echo "$(saved_bytes) $EPOCHREALTIME" >>"$scratch/saved") &
	local sampler=$!
	if ! profiles run && ! profiles locks; then local -x PEMBA_PROFILES=; fi
	bench --cluster "$dir" --client stream --processes "$(taskset -c "$GENERATOR_CORES" nproc)" --write-rate "$WRITE_RATE" \
		--warmup "$WARMUP" --duration "$DURATION" --json - "$@" | jq -r -f "$here/peak.jq" | grep -v '^ \(each minute, [nlw]\|servers\)'
	wait "$sampler"
	paste -s "$scratch/saved" | awk '{ printf " saves %.1f MB/s;", ($3 - $1) / 1e6 / ($4 - $2) }'
	awk "BEGIN { printf \" %.0f%% of lists in memory\", 100 * $(metric "$PORT" 'pemba_resident_bytes{kind="owned"}') / $(metric "$PORT" pemba_list_bytes) }"
	echo "; lists read, and MB from the disk: $reads before, $(disk_reads) after"
	if profiles run; then print_profile run pprof; fi
	if profiles locks; then TOP=4 PPROF="-hide ^(sync|runtime|internal/sync)\." print_profile locks mutex; fi
}

if ! loaded; then
	began=$EPOCHREALTIME
	start --threads "$(nproc)"
	await test -f "$dir/cluster.json"
	GENERATOR_CORES=$(taskset -cp $$ | cut -d: -f2 | xargs) bench load --cluster "$dir" --streams "$(nproc)"
	echo "loaded in $(seconds_since "$began") s, and $(cpu_seconds) of the node's CPU; $(du -sm "$dir" | cut -f1) MiB;" \
		"$(grep -oP 'import: sorted.*' "$dir/us-east-1.log" | sed 's/".*took=/ in /')"
	stop
fi
for flags in "$@"; do
	if [[ $flags == UNSAVED* ]]; then rm -rf "$dir"/us-east-1/skeleton*; fi
	if [[ -n ${UNCACHED:-} ]]; then uncache "$dir/us-east-1"; fi
	warm_up
	if [[ -n ${flags#UNSAVED} ]]; then send ${flags#UNSAVED}; fi
	await is_saved
	kill_node
done
