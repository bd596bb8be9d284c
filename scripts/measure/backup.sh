#!/bin/bash
# A continuous backup of three regions under each run's load: how far it trails, and what it costs. The backup is killed
# and started again between runs. At the end it is restored into a single node, whose rows are compared with the cluster's.
#
#   scripts/measure/backup.sh "--rate 5000 --write-rate 20000 --duration 60s"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-15}" "${OTHER_CORES:=16-17}" "${GENERATOR_CORES:=18-$last_core}" "${REGIONS:=3}"
cluster=$WORK/cluster live=$scratch/live

launch cluster.log "$PEMBA" local --dir "$cluster" --regions "$REGIONS" --nodes 1 --cells 1 --base-port "$PORT" --pin "all=$SERVER_CORES"
await test -f "$cluster/cluster.json"
loaded || bench load --cluster "$cluster"
api=$(tr -d ' \t\n"' <"$cluster/cluster.json" | grep -o 'name:us-east-1,[^}]*' | grep -o 'api:[^,]*' | cut -d: -f2-)

age() { curl -s -H "Authorization: Bearer $PEMBA_KEY" "$api/metrics" | awk '$1 == "pemba_backup_age_seconds" { print $2 }'; }
current() { age | awk '{ known = 1; exit !($1 < 1.5) } END { if (!known) exit 1 }'; }
follow() {
	launch backup.log taskset -c "$OTHER_CORES" "$PEMBA" backup "$live" --follow --endpoint "$api"
	follower=$pid
	sleep 2
	await current
}

follow
for flags in "$@"; do
	bench --cluster "$cluster" --sample 0 $flags &
	run=$!
	while kill -0 "$run" 2>/dev/null; do age && sleep 0.2; done | sort -g |
		awk '{ ages[NR] = $1 } END { printf "backup age: median %.2f s, worst %.2f s, of %d samples\n", ages[int((NR + 1) / 2)], ages[NR], NR }'
	wait "$run"
	echo "backup CPU: $(ps -o time= -p "$follower"), changes: $(du -chs "$live"/changes-* | tail -1), bases: $(du -chs "$live"/base-* | tail -1)"
	kill -KILL "$follower"
	follow
done

single=127.0.0.1:$((PORT + 900))
launch restored.log taskset -c "$SERVER_CORES" "$PEMBA" serve --data "$scratch/restored" --listen "$single"
await listening $((PORT + 900))
XDG_CACHE_HOME=$scratch taskset -c "$GENERATOR_CORES" "$PEMBA" restore "$live" --endpoint "$single"
for endpoint in "$api" "$single"; do
	"$PEMBA" backup "$scratch/$endpoint" --endpoint "$endpoint" >/dev/null
	gzip -dc "$scratch/$endpoint/relationships.txt.gz" | LC_ALL=C sort | cksum
done | uniq | awk 'END { print NR == 1 ? "the restored rows are the same" : "THE RESTORED ROWS DIFFER"; exit NR != 1 }'
