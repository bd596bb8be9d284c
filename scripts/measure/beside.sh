#!/bin/bash
# Checks beside each kind of other work, on 32 cores, in about twelve minutes. With OLD set to another build, it also
# compares the two on three loads, in turn. Four series run side by side, and each writes a file in the given directory.
#
#   BENCH=./pemba CROWD=./crowd OLD=./old scripts/measure/beside.sh results
out=$(realpath "$1") here=$(dirname "$0")
: "${SCALE:=1}" "${BASE_PORT:=17500}" "${LIMIT:=740}"
export SETTLE=${SETTLE:-20} TUPLES=$((20000000 / SCALE))

# at RATE SECONDS prints the flags of a run.
at() { echo "--rate $(($1 / SCALE)) --duration $(($2 / SCALE + 1))s --warmup $((9 / SCALE + 1))s --sample 20000"; }

# fresh LABEL DATA FLAGS makes a run on a copy of some data, which it loads the first time.
fresh() {
	if [[ ! -d $out/$2 ]]; then WORK=$out/$2 "$here/one-node.sh" >/dev/null 2>&1; fi
	cp -r "$out/$2" "$out/$2.copy"
	echo "$1: $(WORK=$out/$2.copy timeout -k 5 200 "$here/one-node.sh" "$3 --brief" 2>&1 | xargs)"
	rm -r "$out/$2.copy"
}

compare() {
	if [[ -z ${OLD:-} ]]; then return; fi
	for _ in 1 2 3; do
		PEMBA=$OLD fresh "$1, old" "$2-old" "$3"
		fresh "$1, new" "$2" "$3"
	done
}

case ${2:-} in
"")
	mkdir -p "$out"
	first=0
	for series in capped quillhouse mesh crowds; do
		PORT=$((BASE_PORT + first)) SERVER_CORES=${SHARED_CORES:-$first-$((first + 3))} GENERATOR_CORES=${SHARED_CORES:-$((first + 4))-$((first + 7))} \
			timeout -k 5 "$LIMIT" "$0" "$out" $series >"$out/$series.txt" 2>&1 &
		first=$((first + 8))
	done
	wait
	;;
capped)
	CAP=memory "$here/one-node.sh" "--scenario heavy-writes $(at 120000 599) --write-rate $((20000 / SCALE)) --sample 0"
	;;
quillhouse)
	compare heavy-writes q "--scenario heavy-writes $(at 120000 19) --write-rate $((20000 / SCALE))"
	compare quillhouse q "$(at 200000 19)"
	;;
mesh)
	export WORKLOAD=mesh
	SERVER_CORES=${SHARED_CORES:-16-18} fresh "onboarding, on three cores" m20 "--scenario onboarding $(at 45000 69) --sample 0"
	TUPLES=$((TUPLES / 2)) compare mesh m "$(at 100000 19)"
	;;
crowds)
	for crowd in readers:200 watchers:200 importers:16 writers:640 arrow:1; do fresh $crowd c "CROWD=$crowd $(at 100000 24) --sample 0"; done
	fresh onboarding c "--scenario onboarding $(at 100000 64) --sample 0"
	SOURCE_CORES=${SHARED_CORES:-24-26} SERVER_CORES=${SHARED_CORES:-27-29} GENERATOR_CORES=${SHARED_CORES:-30-31} TUPLES=$((TUPLES / 2)) \
		"$here/refill.sh" "" "--brief --rate 200 --duration 20s" "--brief --rate $((100000 / SCALE)) --duration 20s"
	;;
esac
