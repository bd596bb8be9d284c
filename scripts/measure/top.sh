# top ARGUMENTS... prints the share of a profile that each function took by itself, and with what it calls.
top() {
	go tool pprof -top -nodecount "${TOP:-12}" ${PPROF:-} "$@" 2>/dev/null |
		awk '$2 ~ /^[0-9.]+%$/ { sub(/\[.*(\]|$)/, "", $6); sub(/.*\//, "", $6); gsub(/[(*)]/, "", $6); printf "%.1f %.0f %s\n", $2, $5, $6 }'
}
