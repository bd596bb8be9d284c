#!/usr/bin/env bash
# Starts one Pemba node, SpiceDB on PostgreSQL and a bare server, on loopback, and times each call on all three.
# Needs spicedb on the PATH and PostgreSQL's server programs. Arguments go to calltime (try -h).
set -euo pipefail
cd "$(dirname "$0")/../.."

port=${BASE_PORT:-16500} # This and the next five are used.
pg_bin=${PG_BIN:-$(pg_config --bindir)}
key=calltime
dir=$(mktemp -d)
pids=()

# PostgreSQL refuses to run as root.
as_postgres() {
	if [ "$(id -u)" = 0 ]; then (cd / && runuser -u postgres -- "$@"); else "$@"; fi
}

stop() {
	kill "${pids[@]}" 2>/dev/null || true
	wait
	as_postgres "$pg_bin/pg_ctl" -s -D "$dir/pg/data" -m fast stop || true
	rm -rf "$dir"
}
trap stop EXIT

go build -o "$dir/" ./cmd/pemba ./tools/calltime
chmod 755 "$dir"
mkdir -m 777 "$dir/pg"
as_postgres "$pg_bin/initdb" -D "$dir/pg/data" -U postgres --auth trust >/dev/null
as_postgres "$pg_bin/pg_ctl" -s -w -D "$dir/pg/data" -l "$dir/pg/log" start -o \
	"-h 127.0.0.1 -p $((port + 3)) -k $dir/pg -c track_commit_timestamp=on -c shared_buffers=2GB -c random_page_cost=1.1 -c autovacuum_naptime=1s"

uri="postgres://postgres@127.0.0.1:$((port + 3))/postgres?sslmode=disable"
spicedb datastore migrate head --datastore-engine postgres --datastore-conn-uri "$uri" --skip-release-check >"$dir/migrate.log" 2>&1
# SpiceDB gets prepared statements and a rare collector, as in scripts/measure/spicedb.sh.
# Generic plans suit its checks, but make its reads by filter a hundred times slower on the office's data.
plans=force_generic_plan
if [[ $* == *-office* ]]; then plans=auto; fi
GOGC=1600 GOMEMLIMIT=6GiB spicedb serve --datastore-engine postgres \
	--datastore-conn-uri "$uri&default_query_exec_mode=cache_statement&plan_cache_mode=$plans" \
	--grpc-preshared-key $key --grpc-addr "127.0.0.1:$((port + 1))" \
	--http-enabled --http-addr "127.0.0.1:$((port + 2))" --metrics-enabled=false \
	--telemetry-endpoint "" --skip-release-check --log-level error >"$dir/spicedb.log" 2>&1 &
pids+=($!)
"$dir/pemba" serve --data "$dir/data" --listen "127.0.0.1:$port" --key $key >"$dir/pemba.log" 2>&1 &
pids+=($!)
bare=(-bare "127.0.0.1:$((port + 4))" -bare-http "127.0.0.1:$((port + 5))")
"$dir/calltime" -serve-bare "${bare[@]}" &
pids+=($!)

"$dir/calltime" "${bare[@]}" -pemba "127.0.0.1:$port" -spicedb "127.0.0.1:$((port + 1))" -spicedb-http "127.0.0.1:$((port + 2))" -key $key "$@"
