#!/bin/bash
# The peak on one machine: five regions of one cell of four nodes, the first four scenarios, and single checks from
# the Go client in every region. Each argument is the rate of one run, and any further flags. It needs jq.
#
#   scripts/measure/peak.sh 1000000 "2000000 --duration 60s"
#   PROFILE=node REGIONS=1 TUPLES=2000000 SERVER_CORES=0-2 GENERATOR_CORES=3 scripts/measure/peak.sh 50000
#
# With no argument it only loads the data, which WORK keeps. Set SCENARIOS empty for plain traffic,
# and PEMBA_ROUTING_KEY empty for a client that has to learn owners from the nodes' hints.
# PROFILE lists any of node, voter, local (the links) and run (the generator). The TOP lines of their CPU profiles are printed, with all
# processes of a kind added up, and PPROF holds flags such as -cum. The last run's profiles stay in WORK/profiles,
# its report in WORK/report.json, and every run's in WORK/reports.json.
# PROCESSES is how many the generator has: by default one for each of its cores, if the regions can share them evenly.
# REGIONS, CELLS, TUPLES, CAP, MEMORY, THREADS and the cores are as in cluster.sh.
set -euo pipefail
here=$(dirname "$0")
source "$here/peak-settings.sh"
if [[ -z ${WORK:-} ]]; then
	WORK=$(mktemp -d)
	trap 'rm -rf "$WORK"' EXIT
fi
export WORK
if [[ -n ${PROFILE:-} ]]; then
	export PEMBA_PROFILES=$WORK/profiles
	rm -rf "$PEMBA_PROFILES"
	mkdir -p "$PEMBA_PROFILES"
	go tool -n pprof >/dev/null # Go builds the tool on first use, which must not be during a run.
fi

# profile COMMAND prints the share of its processes' time that each function took by itself, and with what it calls.
profile() {
	echo "$1, % alone and with callees:"
	go tool pprof -top -nodecount "${TOP:-12}" ${PPROF:-} "$PEMBA_PROFILES/$1"-*.pprof 2>/dev/null |
		awk '$2 ~ /^[0-9.]+%$/ { sub(/\[.*(\]|$)/, "", $6); sub(/.*\//, "", $6); gsub(/[(*)]/, "", $6); printf "%.1f %.0f %s\n", $2, $5, $6 }'
}

runs=()
for run in "$@"; do
	runs+=("$traffic --duration ${DURATION:-30s} --json - --rate $run")
done
"$here/cluster.sh" "${runs[@]}" | while read -r line; do
	if [[ $line != '{'* ]]; then
		echo "$line"
		continue
	fi
	tee -a "$WORK/reports.json" <<<"$line" >"$WORK/report.json"
	for command in ${PROFILE:+${PROFILE//,/ }}; do profile "$command" || echo "no profile"; done
	jq -r -f "$here/peak.jq" "$WORK/report.json"
done
