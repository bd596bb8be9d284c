#!/usr/bin/env bash
# Runs every zed command that calls a server against an empty Pemba, and moves a backup from SpiceDB into
# Pemba and back. Needs zed and spicedb on the PATH.
#
# Usage: zed.sh KEY WRITE_ADDRESS [READ_ADDRESS]
set -euo pipefail
key=$1 writer=$2 reader=${3:-$2}
port=${BASE_PORT:-16510} # SpiceDB uses this and the next.
guide=$(realpath "$(dirname "$0")/../../docs/migrating.md")
dir=$(mktemp -d)
pids=() failed=0
trap 'kill "${pids[@]}" 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
cd "$dir"
export HOME=$dir XDG_CONFIG_HOME=$dir # zed must not find, or change, the user's contexts.

at() { zed --insecure --skip-version-check --log-level error --token "$key" --endpoint "$@"; }

# expect PATTERN COMMAND... fails unless the command's output matches, whatever its exit status.
expect() {
	local output
	output=$("${@:2}" 2>&1) || true
	if ! grep -qE -- "$1" <<<"$output"; then
		printf 'FAIL: %s\nwanted /%s/ in:\n%.2000s\n' "${*:2}" "$1" "$output"
		failed=1
		return
	fi
	echo "ok: ${*:4}"
}

lines() { "$@" | wc -l; }

dump() {
	for type in group doc; do at "$1" relationship read $type --consistency-full --page-limit 1000 --json; done |
		jq -cS .relationship | sort
}

for p in $port $((port + 1)); do
	spicedb serve --grpc-preshared-key "$key" --grpc-addr "127.0.0.1:$p" --metrics-enabled=false \
		--telemetry-endpoint "" --skip-release-check --log-level error >/dev/null 2>&1 &
	pids+=($!)
done
source=127.0.0.1:$port target=127.0.0.1:$((port + 1))
until (: <"/dev/tcp/127.0.0.1/$port") 2>/dev/null || ((SECONDS > 30)); do sleep 0.1; done

cat >schema.zed <<'END'
use expiration

/** A person. */
definition user {}

caveat office(floor int, wanted int) {
	floor == wanted
}

definition group {
	relation member: user | group#member
}

definition doc {
	relation viewer: user | user:* | group#member | user with office | user with expiration
	relation banned: user
	permission view = viewer - banned
}
END

expect 'NotFound|[Nn]o schema' at "$reader" schema read

# From SpiceDB into Pemba.
at "$source" schema write schema.zed
seq 25000 | sed 's/.*/doc:d& viewer user:u&/' | at "$source" relationship touch --batch-size 1000 >/dev/null
at "$source" relationship touch doc:plan viewer user:cy --caveat 'office:{"wanted":3}' >/dev/null
at "$source" relationship touch doc:plan viewer user:di --expiration-time 2100-01-01T00:00:00Z >/dev/null
at "$source" relationship touch doc:open viewer 'user:*' >/dev/null
old_token=$(at "$source" relationship touch doc:plan viewer group:eng#member)
at "$source" backup create from-spicedb.zedbackup
at "$writer" backup restore from-spicedb.zedbackup
diff <(dump "$source") <(dump "$reader")
echo "ok: restored SpiceDB's backup"
expect 'duplicate relationships' at "$writer" backup restore from-spicedb.zedbackup
at "$writer" backup restore from-spicedb.zedbackup --conflict-strategy skip
# The flags that the guide prints must also serve to resume a restore.
# shellcheck disable=SC2046
at "$writer" backup restore from-spicedb.zedbackup --conflict-strategy touch $(grep -e '^ *--batch-size' "$guide")
expect '^true' at "$reader" permission check doc:d7 view user:u7 --consistency-at-least "$old_token"

# And back.
at "$reader" backup create from-pemba.zedbackup
at "$target" backup restore from-pemba.zedbackup
diff <(dump "$source") <(dump "$target")
echo "ok: SpiceDB restored Pemba's backup"

at "$writer" schema write schema.zed
expect 'A person' at "$reader" schema read
expect 'service: ' at "$reader" version
expect 'cannot remove' at "$writer" schema write <(echo 'definition user {}')

start=$(at "$writer" relationship create doc:plan banned user:bob)
expect 'already exist' at "$writer" relationship create doc:plan banned user:bob
token=$(printf 'group:eng member user:%s\n' ana bob | at "$writer" relationship touch)
fresh=(--consistency-at-least "$token")
expect '^true' at "$reader" permission check doc:plan view user:ana "${fresh[@]}"
expect '^false' at "$reader" permission check doc:plan view user:bob --consistency-at-exactly "$token"
expect '^caveated' at "$reader" permission check doc:plan view user:cy
expect '^true' at "$reader" permission check doc:plan view user:cy --caveat-context '{"floor":3}'
expect 'doc:plan#view@user:bob => false' at "$reader" permission bulk doc:plan#view@user:{ana,bob} "${fresh[@]}"
expect 'group:eng' at "$reader" permission expand view doc:plan "${fresh[@]}"
expect '^plan' at "$reader" permission lookup-resources doc view user:ana "${fresh[@]}"
expect '^user:ana' at "$reader" permission lookup-subjects doc:plan view user "${fresh[@]}"
expect 'group.*eng.*member' at "$reader" permission check doc:plan view user:ana --explain "${fresh[@]}"

token=$(at "$writer" relationship delete group:eng member user:ana)
expect '^false' at "$reader" permission check doc:plan view user:ana --consistency-at-least "$token"
expect 'DELETED group:eng member user:ana' timeout 3 \
	zed --insecure --skip-version-check --token "$key" --endpoint "$reader" relationship watch --revision "$start"

{
	echo 'schemaFile: schema.zed'
	echo 'relationships: |'
	seq 2500 | sed 's/.*/  group:all#member@user:u&/'
} >import.yaml
at "$writer" import import.yaml
expect '^2500$' lines at "$reader" relationship read group:all --consistency-full
expect 'more than 1000|--force' at "$writer" relationship bulk-delete group:all
at "$writer" relationship bulk-delete group:all --force >/dev/null
expect '^0$' lines at "$reader" relationship read group:all --consistency-full
exit $failed
