# What the measurement scripts share; docs/internals/benchmarking.md describes them. Each argument of a script is
# the `pemba bench` flags of one run. Servers are pinned when they start, which also sets their thread count.
set -euo pipefail

: "${TUPLES:=20000000}" "${SEED:=1}" "${WORKLOAD:=quillhouse}" "${PORT:=17500}"
export PEMBA_KEY=benchmark
last_core=$(($(nproc --all) - 1))
started=() cgroups=()

# WORK keeps the loaded data for the next time. Without it, everything is removed at the end.
scratch=$(mktemp -d)
mkdir -p "${WORK:=$scratch}"
WORK=$(realpath "$WORK")

# BENCH is the generator, and PEMBA the server, which may be built from another commit.
if [[ -z ${BENCH:-} ]]; then
	BENCH=$scratch/pemba
	CGO_ENABLED=0 go build -C "$(dirname "${BASH_SOURCE[0]}")/../.." -o "$BENCH" ./cmd/pemba
fi
: "${PEMBA:=$BENCH}"

# launch LOG COMMAND... starts a server in the background, and leaves its process id in $pid.
launch() {
	"${@:2}" >>"$WORK/$1" 2>&1 &
	pid=$!
	started=("$pid" "${started[@]}")
}

# stop ends the servers, the newest first.
stop() {
	for pid in "${started[@]}"; do
		kill "$pid" 2>/dev/null || true
		wait "$pid" || true
	done
	started=()
}

finish() {
	stop
	if ((${#cgroups[@]} > 0)); then rmdir "${cgroups[@]}"; fi
	rm -rf "$scratch"
}
trap finish EXIT

# await COMMAND... waits up to five minutes for the command to succeed, while the newest server lives.
await() {
	for _ in {1..3000}; do
		if "$@" >/dev/null 2>&1; then return; fi
		kill -0 "$pid" 2>/dev/null || break
		sleep 0.1
	done
	echo "the server did not start; its log ends:" >&2
	tail -n 5 "$WORK"/*.log >&2
	exit 1
}

# cap NAME OWNED leaves in $confine the prefix of a command that runs a node under the kernel's cap on its memory and page
# cache, and in $memory its --memory. The cap is 512 MiB plus 40 B for each of the OWNED tuples, or with CAP=disk 256 MiB plus 5 B.
cap() {
	local bytes=$(($2 * 40 + (512 << 20)))
	if [[ $CAP == disk ]]; then bytes=$(($2 * 5 + (256 << 20))); fi
	cap_at "$1" "$bytes"
	cap_mb=$((bytes / 1000000)) memory=${MEMORY:-$((bytes * 7 / 10 >> 20))MiB}
}

# cap_at NAME BYTES leaves in $confine the prefix for a cap of that size.
cap_at() {
	local bytes=$2
	if [[ -d /sys/fs/cgroup/memory ]]; then
		local cgroup=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)/pemba-$$-$1
		if [[ ! -d $cgroup ]]; then mkdir "$cgroup" && cgroups+=("$cgroup"); fi
		echo "$bytes" >"$cgroup/memory.limit_in_bytes"
		confine=(sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup")
	else
		confine=(systemd-run --quiet --scope -p "MemoryMax=$bytes" -p MemorySwapMax=0)
	fi
}

# uncache DIR drops its files from the page cache, where they would not count against a cap.
uncache() {
	sync -f "$1"
	find "$1" -type f -exec dd if={} iflag=nocache count=0 status=none \;
}

listening() { (exec 3<>"/dev/tcp/127.0.0.1/$1"); }

# bench [SUBCOMMAND] FLAGS... runs the generator on its own cores.
bench() {
	taskset -c "$GENERATOR_CORES" "$BENCH" bench "$@" --workload "$WORKLOAD" --tuples "$TUPLES" --seed "$SEED" --state "$WORK/state"
}

loaded() { grep -qs '"loaded":\[""' "$WORK/state/bench.json"; }

# metric PORT NAME prints one of a node's metrics.
metric() { curl -sf -m 10 -H "Authorization: Bearer $PEMBA_KEY" "http://${METRICS_HOST:-127.0.0.1}:$1/metrics" | awk -v name="$2" '$1 == name { printf "%.0f", $2 }'; }

# is_warm PORT succeeds once a node serves, with its lists and a whole skeleton in memory.
is_warm() { [[ $(metric "$1" pemba_serving) == 1 && $(metric "$1" pemba_warming) == 0 && $(metric "$1" pemba_skeleton_subjects) == 1 ]]; }

seconds_since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $1 }"; }
