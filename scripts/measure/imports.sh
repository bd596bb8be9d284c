#!/bin/bash
# Checks in one cell, first alone and then beside an import of 50,000 rows every 2 s. The rows are new documents,
# shared with the data set's users and groups, or with TYPE=tag are of a type that no check reads.
# An argument is more flags for `pemba bench`.
#
#   NODES=3 scripts/measure/imports.sh "--rate 20000"
: "${TUPLES:=2000000}"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-11}" "${GENERATOR_CORES:=12-15}" "${NODES:=3}" "${TYPE:=doc}"
cluster=$WORK/cluster

launch cluster.log taskset -c "$SERVER_CORES" "$PEMBA" local --dir "$cluster" --regions 1 --nodes "$NODES" --cells 1 --base-port "$PORT" --memory 512MiB
await test -f "$cluster/cluster.json"
endpoint=$(tr -d ' \t\n' <"$cluster/cluster.json" | grep -o '"api":"[^"]\+' | cut -d'"' -f4 | tail -n 1)
bench load --cluster "$cluster"
"$BENCH" backup "$scratch/backup" --endpoint "$endpoint" >/dev/null 2>&1
zcat "$scratch/backup/relationships.txt.gz" | grep '^doc:.*#viewer@' | cut -d@ -f2 | shuf -n 50000 >"$scratch/subjects"
schema=$(tr '\n\t' '; ' <"$scratch/backup/schema.zed" | sed 's/;/\\n/g')
curl -sSf -o /dev/null -H "Authorization: Bearer $PEMBA_KEY" "$endpoint/v1/schema/write" \
	-d "{\"schema\": \"$schema definition tag { relation viewer: user | user:* | group#member }\"}"

keep_importing() {
	for ((n = 0; ; n++)); do
		sleep 2 &
		awk -v run="$TYPE:new-$$-$n" '{ printf "%s-%d#viewer@%s\n", run, NR / 2, $0 }' "$scratch/subjects" | uniq |
			taskset -c "$GENERATOR_CORES" "$BENCH" import - --endpoint "$endpoint" || true
		wait
	done
}

sleep 10
bench --cluster "$cluster" --brief ${1:-}
launch imports.log keep_importing
bench --cluster "$cluster" --brief ${1:-}
tail -n 3 "$WORK/imports.log"
