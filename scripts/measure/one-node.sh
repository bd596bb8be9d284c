#!/bin/bash
# One node on four cores. It is restarted before a run of the cold scenario.
# The kernel caps its memory and page cache: with CAP=memory at 512 MiB plus 20 B a tuple, and with CAP=disk at 256 MiB
# plus 5 B. Each start is then after a SIGKILL, with none of its files in the page cache.
# Flags that begin with FLOOD=RATE have a second key send that many checks a second, for 8 s from 3 s in.
#
#   scripts/measure/one-node.sh "--top --rate 100000" "--top --rate 400000 --bulk 50"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-3}" "${GENERATOR_CORES:=4-$last_core}"
serve=("$PEMBA" serve --data "$WORK/node" --listen "127.0.0.1:$PORT" --key "$PEMBA_KEY" --keys "$WORK/keys")
prefix=(taskset -c "$SERVER_CORES")
echo "flood read-only flood-of-benchmark-checks" >"$WORK/keys"

# cap makes later starts run in a memory cgroup below this script's own.
cap() {
	local bytes=$((TUPLES * 20 + (512 << 20)))
	if [[ $CAP == disk ]]; then bytes=$((TUPLES * 5 + (256 << 20))); fi
	if [[ -d /sys/fs/cgroup/memory ]]; then
		cgroup=/sys/fs/cgroup/memory$(awk -F: '$2 == "memory" { print $3 }' /proc/self/cgroup)/pemba-on-disk-$$
		mkdir "$cgroup"
		echo "$bytes" >"$cgroup/memory.limit_in_bytes"
		prefix=(sh -c 'echo $$ >"$0/cgroup.procs" && exec "$@"' "$cgroup" "${prefix[@]}")
	else
		prefix=(systemd-run --quiet --scope -p "MemoryMax=$bytes" -p MemorySwapMax=0 "${prefix[@]}")
	fi
	serve+=(--memory "${MEMORY:-$((bytes * 7 / 10 >> 20))MiB}")
	echo "memory is capped at $((bytes / 1000000)) MB"
}

restart() {
	if [[ -n ${CAP:-} && ${#started[@]} != 0 ]]; then kill -KILL "$pid"; fi
	stop
	if [[ -n ${CAP:-} ]]; then
		# Pages that are cached already would not count against the cap.
		sync
		find "$WORK/node" -type f -exec dd if={} iflag=nocache count=0 status=none \;
	fi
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
if [[ -n ${CAP:-} ]]; then cap; fi
for flags in "$@"; do
	if [[ ${#started[@]} == 0 || $flags == *cold* ]]; then restart; fi
	flood=
	if [[ $flags =~ ^FLOOD=([0-9]+)(.*) ]]; then
		flags=${BASH_REMATCH[2]}
		sleep 3 && WORK=$scratch/flood bench --endpoint "127.0.0.1:$PORT" --key flood-of-benchmark-checks --pid "$pid" --brief \
			--rate "${BASH_REMATCH[1]}" --write-rate 0 --sample 0 --warmup 0s --duration 8s &
		flood=$!
	fi
	bench --endpoint "127.0.0.1:$PORT" --pid "$pid" $flags
	if [[ -n $flood ]]; then
		wait "$flood"
		grep VmHWM "/proc/$pid/status"
	fi
done
