#!/bin/bash
# Two cells of one node keep OBJECTS live objects, while ten times as many come and go in an hour.
# Each node has the --memory that docs/sizing.md advises, and is capped at the least limit for that.
# The servers and the driver share CORES. The arguments are flags of tools/churn.
#
#   OBJECTS=150000 CORES=0 scripts/measure/churn.sh -minutes 60
source "$(dirname "$0")/common.sh"
: "${OBJECTS:=150000}" "${CORES:=0}" "${HISTORY:=1m}"
go build -C "$(dirname "$0")/../.." -o "$scratch/churn" ./tools/churn

# An object has five relationships, and each needs 35 bytes.
memory_mib=$(((OBJECTS * 5 * 35 >> 20) + 1))
limit_mib=$((memory_mib * 155 / 100 + 301))
echo '#!/bin/bash' >"$scratch/wrapper"
for name in us-east-1 us-east-2; do
	cap_at "$name" $((limit_mib << 20))
	echo "[[ \$1 == $name ]] && shift && exec ${confine[*]@Q} \"\$@\"" >>"$scratch/wrapper"
done
chmod +x "$scratch/wrapper"
echo "each node has --memory ${memory_mib}MiB, a cap of $limit_mib MiB and a history of $HISTORY"

launch cluster.log taskset -c "$CORES" "$PEMBA" local --dir "$WORK/cluster" --base-port "$PORT" \
	--regions 1 --nodes 2 --cells 2 --memory "${memory_mib}MiB" --history "$HISTORY" --wrapper "$scratch/wrapper"
await test -f "$WORK/cluster/cluster.json"
status=0
GOGC=400 taskset -c "$CORES" "$scratch/churn" -cluster "$WORK/cluster" -objects "$OBJECTS" "$@" || status=$?
echo "the cluster takes $(du -sm "$WORK/cluster" | cut -f1) MiB of disk, and its last warnings are:"
grep -E 'WARN|ERROR' "$WORK"/cluster/*.log | tail -n 10 || true
exit "$status"
