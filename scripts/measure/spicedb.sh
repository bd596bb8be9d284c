#!/bin/bash
# SpiceDB and PostgreSQL, together on the cores of one-node.sh. It needs spicedb on the PATH, and
# PostgreSQL's programs in POSTGRES_BIN. Answers can be verified only from 7 s into a run.
# SpiceDB ends if it needs over SPICEDB_GIB of memory: on a mesh it would otherwise fill the machine.
#
#   scripts/measure/spicedb.sh "--rate 300 --warmup 10s --duration 30s"
source "$(dirname "$0")/common.sh"
: "${SERVER_CORES:=0-3}" "${GENERATOR_CORES:=4-$last_core}" "${POSTGRES_BIN:=$(pg_config --bindir)}" "${SPICEDB_GIB:=8}"
database=$WORK/postgres
uri="postgres://postgres@127.0.0.1:$((PORT + 1))/postgres?sslmode=disable"

# PostgreSQL refuses to run as root.
as_owner=()
if [[ $EUID == 0 ]]; then
	as_owner=(setpriv --reuid postgres --regid postgres --clear-groups)
	chmod a+x "$WORK"
	install -d -o postgres -m 700 "$database"
fi

# start CORES: the data fits in shared_buffers, commits stay durable, and SpiceDB keeps its default
# caches and 5 s quantization, with prepared statements and without request logs or metrics.
# By default it would end an import after 30 s.
start() {
	stop
	launch postgres.log taskset -c "$1" "${as_owner[@]}" "$POSTGRES_BIN/postgres" -D "$database" -p $((PORT + 1)) -k "" \
		-c listen_addresses=127.0.0.1 -c shared_buffers=16GB -c effective_cache_size=48GB -c work_mem=32MB \
		-c maintenance_work_mem=2GB -c max_wal_size=4GB -c random_page_cost=1.1 -c jit=off \
		-c max_parallel_workers_per_gather=0 -c track_commit_timestamp=on
	postgres=$pid
	await "$POSTGRES_BIN/pg_isready" -d "$uri"
	spicedb datastore migrate head --datastore-engine postgres --datastore-conn-uri "$uri" --skip-release-check >>"$WORK/spicedb.log" 2>&1
	launch spicedb.log env GOGC=1600 "GOMEMLIMIT=$((SPICEDB_GIB * 768))MiB" prlimit "--data=$((SPICEDB_GIB << 30))" \
		taskset -c "$1" spicedb serve --grpc-addr "127.0.0.1:$PORT" --grpc-preshared-key "$PEMBA_KEY" \
		--datastore-engine postgres --datastore-conn-uri "$uri&default_query_exec_mode=cache_statement&plan_cache_mode=force_generic_plan" \
		--datastore-conn-pool-read-max-open 32 --datastore-conn-pool-read-min-open 32 \
		--dispatch-max-depth 200 --grpc-max-conn-age 24h --streaming-api-response-delay-timeout 1h \
		--log-level warn --metrics-enabled=false --telemetry-endpoint "" --skip-release-check
	await listening "$PORT"
}

if ! loaded; then
	(cd / && "${as_owner[@]}" "$POSTGRES_BIN/initdb" -D "$database" -U postgres --auth trust --no-locale -E UTF8 >/dev/null)
	start "$SERVER_CORES,$GENERATOR_CORES"
	bench load --endpoint "127.0.0.1:$PORT" --streams 10
	"$POSTGRES_BIN/psql" -q "$uri" -c "VACUUM ANALYZE" -c CHECKPOINT
fi
start "$SERVER_CORES"
"$POSTGRES_BIN/psql" -q "$uri" -o /dev/null -c "CREATE EXTENSION IF NOT EXISTS pg_prewarm" \
	-c "SELECT pg_prewarm(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'i')"
for flags in "$@"; do
	bench --endpoint "127.0.0.1:$PORT" --pid "$pid,$postgres" $flags
done
