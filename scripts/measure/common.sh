# What the measurement scripts share; docs/benchmarking.md describes them. Each argument of a script is
# the `pemba bench` flags of one run. Servers are pinned when they start, which also sets their thread count.
set -euo pipefail

: "${TUPLES:=20000000}" "${SEED:=1}" "${WORKLOAD:=quillhouse}" "${PORT:=17500}"
export PEMBA_KEY=benchmark
last_core=$(($(nproc --all) - 1))
started=()

# WORK keeps the loaded data for the next time. Without it, everything is removed at the end.
scratch=$(mktemp -d)
mkdir -p "${WORK:=$scratch}"
WORK=$(realpath "$WORK")

# BENCH is the generator, and PEMBA the server, which may be built from another commit.
if [[ -z ${BENCH:-} ]]; then
	BENCH=$scratch/pemba
	go build -C "$(dirname "${BASH_SOURCE[0]}")/../.." -o "$BENCH" ./cmd/pemba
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
	if [[ -d ${cgroup:-} ]]; then rmdir "$cgroup"; fi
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

listening() { (exec 3<>"/dev/tcp/127.0.0.1/$1"); }

# bench [SUBCOMMAND] FLAGS... runs the generator on its own cores.
bench() {
	taskset -c "$GENERATOR_CORES" "$BENCH" bench "$@" --workload "$WORKLOAD" --tuples "$TUPLES" --seed "$SEED" --state "$WORK/state"
}

loaded() { grep -qs '"loaded":\[""' "$WORK/state/bench.json"; }
