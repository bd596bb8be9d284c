#!/bin/bash
# Whether the voters keep a leader while hundreds of nodes connect at once. It runs five regions of a voter and NODES nodes, a step at a time.
# HOSTS names each region's machine, and HERE the regions on this one, from 0. Run a step on all machines at once, with the same credentials.
#
#   returning-nodes.sh FOLDER start | stop
#   returning-nodes.sh FOLDER signal SIGNAL WHO     WHO is a pattern of names, such as 'log-*' or '*-2*', which is region 2
#   returning-nodes.sh FOLDER start WHO
#   returning-nodes.sh FOLDER await                 times how long it takes until this machine's nodes all serve, and have for 10 s
#   returning-nodes.sh FOLDER bench [FLAGS]         on one machine: a verified run, through some nodes of each region in ASKED
#
# FOLDER holds what `pemba credentials FOLDER/credentials` wrote. A node needs 80 MB. Busy loops on VOTER_CORES starve the voters.
set -euo pipefail
folder=$(realpath "$1") step=$2
shift 2
: "${PEMBA:=pemba}" "${BENCH:=$PEMBA}" "${WORK:=$folder}" "${LOGS:=$WORK}" "${NODES:=200}" "${CELLS:=10}" "${PORT:=7000}" "${TUPLES:=200000}" "${SEED:=1}"
: "${HOSTS:=$(echo 127.0.0.{1..5})}" "${HERE:=0 1 2 3 4}" "${ASKED:=0 1 2 3 4}" "${NODE_CORES:=0-$(($(nproc --all) - 1))}" "${VOTER_CORES:=$NODE_CORES}"
export PEMBA_KEY=benchmark PEMBA_PROFILES=$LOGS
read -ra hosts <<<"$HOSTS"
mkdir -p "$WORK/pids" "$LOGS"

# names PATTERN lists the processes of this machine that match.
names() {
	for r in $HERE; do
		for name in "log-$r" $(seq -f "node-$r.%g" "$NODES"); do
			if [[ $name == $1 ]]; then echo "$name"; fi
		done
	done
}

describe() {
	printf 'data: %s\ncredentials: %s\nmemory: 64MiB\ncells: %s\nclients: {plaintext: true}\nvoters:\n' "$WORK/data" "$folder/credentials" "$CELLS"
	for r in "${!hosts[@]}"; do echo "- {name: log-$r, region: region-$r, address: \"${hosts[r]}:$PORT\"}"; done
	echo nodes:
	for r in "${!hosts[@]}"; do
		for ((n = 1; n <= NODES; n++)); do
			echo "- {name: node-$r.$n, region: region-$r, address: \"${hosts[r]}:$((PORT + n))\", api: \"${hosts[r]}:$((PORT + NODES + n))\"}"
		done
	done
}

start() {
	describe >"$WORK/cluster.yaml"
	for name in $(names "${1:-*}"); do
		local role=node cores=$NODE_CORES threads=1
		if [[ $name == log-* ]]; then role=voter cores=$VOTER_CORES threads=2; fi
		GOMAXPROCS=$threads nohup taskset -c "$cores" "$PEMBA" $role --config "$WORK/cluster.yaml" --name "$name" ${BIND:+--bind "$BIND"} >>"$LOGS/$name.log" 2>&1 </dev/null &
		echo $! >"$WORK/pids/$name"
	done
}

signal() { (cd "$WORK/pids" && names "$2" | xargs -r cat | xargs -r kill "-$1"); }

logged() { cat "$LOGS/$1"-*.log | grep -c "$2" || true; }

serving() {
	for r in $HERE; do echo "url = http://${hosts[r]}:[$((PORT + NODES + 1))-$((PORT + 2 * NODES))]/healthz"; done |
		{ curl -s --parallel -m 5 -w '\n%{http_code}\n' --config - 2>/dev/null || true; } | grep -cx 200 || true
}

await() {
	local began=$EPOCHSECONDS since= all now=0
	all=$(names 'node-*' | wc -l)
	while ((EPOCHSECONDS < began + ${PATIENCE:-120})) && [[ -z $since || $EPOCHSECONDS -lt $((since + 10)) ]]; do
		if now=$(serving) && ((now == all)); then since=${since:-$EPOCHSECONDS}; else since=; fi
		sleep 1
	done
	if [[ -n $since ]]; then echo -n "all $all served after $((since - began)) s; "; else echo -n "only $now of $all served at the end; "; fi
	echo "so far $(cat "$LOGS"/log-*.log | grep 'has a leader' | grep -o 'term=[0-9]*' | sort -u | wc -l) terms with a leader," \
		"$(logged log 'asks for votes') campaigns, $(logged node 'another log voter') changes of voter, $(logged node 'refusing checks') lapses"
}

bench() {
	local endpoints
	endpoints=$(for r in $ASKED; do seq -f "region-$r=${hosts[r]}:%g" $((PORT + NODES + 1)) $((PORT + NODES + (NODES < 20 ? NODES : 20))); done | paste -sd,)
	"$BENCH" bench "$@" --plaintext --endpoint "$endpoints" --tuples "$TUPLES" --seed "$SEED" --state "$WORK/state"
}

case $step in
start | signal | await | bench) "$step" "$@" ;;
stop) signal KILL '*' ;;
*) sed -n '2,/^set/s/^# \?//p' "$0" && exit 2 ;;
esac
