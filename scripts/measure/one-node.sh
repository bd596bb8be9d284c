#!/bin/bash
# One node on four cores. It is restarted before a run of the cold scenario.
# The kernel caps its memory and page cache: with CAP=memory at 512 MiB plus 40 B a tuple, and with CAP=disk at 256 MiB
# plus 5 B. Each start is then after a SIGKILL, with none of its files in the page cache.
# Flags that begin with FLOOD=RATE have a second key send that many checks a second from FLOOD_CORES, for 8 s from 3 s in.
# With FLOOD=RATE:SIZE it sends them in bulk calls of that size. The key quota-of-the-benchmark has a quota that no run reaches.
# Flags that begin with CROWD=KIND:CLIENTS have a second key run tools/crowd throughout, on what the generator leaves of its cores.
#
#   scripts/measure/one-node.sh "--top --rate 100000" "--top --rate 400000 --bulk 50"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-3}" "${GENERATOR_CORES:=4-$last_core}"
serve=("$PEMBA" serve --data "$WORK/node" --listen "127.0.0.1:$PORT" --key "$PEMBA_KEY" --keys "$WORK/keys")
prefix=(taskset -c "$SERVER_CORES")
cat >"$WORK/keys" <<END
flood read-only flood-of-benchmark-checks
crowd read-write crowd-beside-the-benchmark
END
if [[ "$*" == *quota-of-the-benchmark* ]]; then # Earlier versions refuse a file that has a quota.
	echo 'quota read-write,rate=10000000,concurrency=10000 quota-of-the-benchmark' >>"$WORK/keys"
fi

restart() {
	if [[ -n ${CAP:-} && ${#started[@]} != 0 ]]; then kill -KILL "$pid"; fi
	stop
	if [[ -n ${CAP:-} ]]; then uncache "$WORK/node"; fi
	local since=$SECONDS
	launch node.log "${prefix[@]}" "${serve[@]}"
	await listening "$PORT"
	if [[ $flags == *cold* ]]; then
		await curl -sf "http://127.0.0.1:$PORT/healthz"
		echo "serving after $((SECONDS - since)) s"
	fi
}

if ! loaded; then
	launch node.log "${serve[@]}"
	await listening "$PORT"
	bench load --endpoint "127.0.0.1:$PORT"
	sleep "${SETTLE:-45}"
	stop
fi
if [[ -n ${CAP:-} ]]; then
	cap node "$TUPLES"
	prefix=("${confine[@]}" "${prefix[@]}") serve+=(--memory "$memory")
	echo "memory is capped at $cap_mb MB"
fi
for flags in "$@"; do
	if [[ ${#started[@]} == 0 || $flags == *cold* ]]; then restart; fi
	flood= crowd=
	if [[ $flags =~ ^CROWD=([a-z]+):([0-9]+)(.*) ]]; then
		flags=${BASH_REMATCH[3]}
		if [[ -z ${CROWD:-} ]]; then CROWD=$scratch/crowd && go build -C "$(dirname "$0")/../.." -o "$CROWD" ./tools/crowd; fi
		chrt --idle 0 taskset -c "$GENERATOR_CORES" "$CROWD" -endpoint "127.0.0.1:$PORT" -key crowd-beside-the-benchmark \
			"${BASH_REMATCH[@]:1:2}" >"$scratch/crowd.out" &
		crowd=$!
		pid=$crowd await grep -q ready "$scratch/crowd.out"
	fi
	if [[ $flags =~ ^FLOOD=([0-9]+):?([0-9]*)(.*) ]]; then
		flags=${BASH_REMATCH[3]}
		sleep 3 && WORK=$scratch/flood GENERATOR_CORES=${FLOOD_CORES:-$GENERATOR_CORES} bench --endpoint "127.0.0.1:$PORT" --key flood-of-benchmark-checks \
			--pid "$pid" --brief --rate "${BASH_REMATCH[1]}" --bulk "${BASH_REMATCH[2]:-0}" --write-rate 0 --sample 0 --warmup 0s --duration 8s &
		flood=$!
	fi
	bench --endpoint "127.0.0.1:$PORT" --pid "$pid" $flags
	if [[ -n $flood ]]; then wait "$flood"; fi
	if [[ -n $crowd ]]; then kill "$crowd" && wait "$crowd" && tail -n 1 "$scratch/crowd.out"; fi
	grep VmHWM "/proc/$pid/status"
done
