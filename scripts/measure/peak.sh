#!/bin/bash
# The peak on one machine: five regions of one cell of four nodes, the first four scenarios, keyed writes, and single
# checks from the Go client in every region. It needs jq.
#
#   scripts/measure/peak.sh                                      # 2 million checks a second, for twelve minutes
#   WARMUP=5s DURATION=30s scripts/measure/peak.sh 1000000 "2000000 --unkeyed"
#   DURATION=1m scripts/measure/peak.sh "1000000 --sync-rate 200000"
#   PEMBA=/path/to/older/pemba LOADED=/tmp/older scripts/measure/peak.sh
#
# Each argument is the rate of one run, and any further flags. A run is judged for DURATION, after a WARMUP in which
# the nodes' deltas fill. The argument "load" only loads the data.
# LOADED is a directory that keeps the data as it was loaded. The runs start from a copy of it, so keep one for each server program.
# OUT is a directory for the last run's report.json, every run's reports.json, and the profiles.
# PROFILE lists any of node, voter, local (the links) and run (the generator). The TOP lines of their CPU and allocation
# profiles are printed, with all processes of a kind added up, and PPROF holds flags such as -cum.
# With STALLS=1, perf samples the cores, and tools/stalls says what the checks of over 10 ms waited for.
# PROCESSES is how many the generator has: by default one for each of its cores, if the regions can share them evenly.
# Set SCENARIOS empty for plain traffic, and PEMBA_ROUTING_KEY empty for a client that has to learn owners from hints.
# PEMBA, BENCH, REGIONS, CELLS, TUPLES, SEED, CAP, MEMORY, HISTORY, THREADS and the cores are as in cluster.sh.
set -euo pipefail
here=$(dirname "$0")
source "$here/peak-settings.sh"
source "$here/top.sh"
if [[ -z ${CAP:-} ]]; then export MEMORY=${MEMORY:-1700MiB}; fi # That is what the cap leaves at 200 million tuples.
if [[ -z ${WORK:-} ]]; then
	WORK=$(mktemp -d)
	trap 'rm -rf "$WORK"' EXIT
fi
export WORK
mkdir -p "${OUT:=$WORK}"
if [[ -z ${BENCH:-} ]]; then # It must outlive the cluster, since perf reads its symbols afterwards.
	export BENCH=$WORK/pemba
	CGO_ENABLED=0 go build -C "$here/../.." -o "$BENCH" ./cmd/pemba
fi
if [[ -n ${LOADED:-} ]]; then WORK=$LOADED "$here/cluster.sh"; fi
if [[ ${1:-} == load ]]; then
	if [[ -z ${LOADED:-} ]]; then "$here/cluster.sh"; fi
	exit
fi
if [[ -n ${LOADED:-} ]]; then
	cp -a "$LOADED/." "$WORK"
	sync -f "$WORK"
fi
if [[ -n ${PROFILE:-} ]]; then
	export PEMBA_PROFILES=$(realpath "$OUT")/profiles
	rm -rf "$PEMBA_PROFILES"
	mkdir -p "$PEMBA_PROFILES"
	go tool -n pprof >/dev/null # Go builds the tool on first use, which must not be during a run.
fi

# profile COMMAND prints where its processes spent their time, and where they allocated, in the measured seconds.
profile() {
	local prefix=$PEMBA_PROFILES/$1
	echo "$1, % of CPU time alone and with callees:"
	top "$prefix"-*.pprof || return
	go tool pprof -proto "$prefix"-*.allocs-before >"$prefix.allocs-before" 2>/dev/null || return
	go tool pprof -proto -sample_index alloc_space -base "$prefix.allocs-before" "$prefix"-*.allocs >"$prefix.allocs" 2>/dev/null || return
	echo "$1, % of allocated bytes alone and with callees:"
	top -sample_index alloc_space "$prefix.allocs"
}

# stalls ends the sampling, and prints what the slow checks waited for.
stalls() {
	kill "$sampler"
	wait "$sampler"
	perf script -i "$WORK/perf.data" -F pid,cpu,time,ip,sym --no-inline 2>/dev/null | "$WORK/stalls" "$OUT/report.json"
}

if [[ -n ${STALLS:-} ]]; then
	if (($# > 1)); then echo "STALLS takes one run" >&2 && exit 1; fi
	go build -C "$here/../.." -o "$WORK/stalls" ./tools/stalls
fi

runs=()
for run in "${@:-${RATE:-2000000}}"; do
	runs+=("$traffic --warmup ${WARMUP:-6m} --duration ${DURATION:-6m} --json - ${STALLS:+--list-slow} --rate $run")
done
"$here/cluster.sh" "${runs[@]}" | while read -r line; do
	if [[ $line != '{'* ]]; then
		echo "$line"
		if [[ -n ${STALLS:-} && $line == serving* ]]; then
			taskset -c "${LINK_CORES:-$SERVER_CORES}" perf record -q -e cpu-clock -c 618000 -g -k CLOCK_REALTIME --no-buildid \
				-C "$SERVER_CORES,$GENERATOR_CORES" -o "$WORK/perf.data" -- tail --pid $$ -f /dev/null </dev/null &
			sampler=$!
		fi
		continue
	fi
	tee -a "$OUT/reports.json" <<<"$line" >"$OUT/report.json"
	for command in ${PROFILE:+${PROFILE//,/ }}; do profile "$command" || echo "a profile of $command is missing"; done
	if [[ -n ${STALLS:-} ]]; then stalls || true; fi
	jq -r -f "$here/peak.jq" "$OUT/report.json"
done
