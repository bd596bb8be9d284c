#!/bin/bash
# One region of the peak: a voter and one cell of one-thread nodes, a fifth of the checks and all of the writes.
# It takes the first cores that it may use, so run it under taskset to choose them. It needs jq.
#
#   scripts/measure/region.sh            # 12 cores, twelve minutes
#   scripts/measure/region.sh compare    # 12 cores, five minutes: less data and a smaller delta, to compare two commits
#   scripts/measure/region.sh small      # 4 cores, two minutes: two nodes at lower rates, to iterate
#   PROFILE=node,voter OUT=/tmp/run scripts/measure/region.sh small
#   TUPLES=200000000 CAP=memory HISTORY=10m DURATION=60m scripts/measure/region.sh
#
# RATE and WRITE_RATE replace the form's rates, and SAMPLE the number of answers to verify.
# Further arguments, and the other variables, are those of peak.sh.
set -euo pipefail
mapfile -t cores < <(for span in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${span%-*}" "${span#*-}"; done)

# span FIRST COUNT prints some of those cores.
span() {
	if (($1 + $2 > ${#cores[@]})); then
		echo "this form needs more than ${#cores[@]} cores" >&2
		return 1
	fi
	(IFS=, && echo "${cores[*]:$1:$2}")
}

# A node's delta is an eighth of its MEMORY, and has filled and merged by the end of each form's WARMUP.
case ${1:-} in
small)
	shift
	: "${NODES:=2}" "${TUPLES:=2000000}" "${MEMORY:=256MiB}" "${RATE:=100000}" "${WRITE_RATE:=10000}" "${WARMUP:=50s}" "${DURATION:=30s}" "${SETTLE:=2}" "${SAMPLE:=20000}"
	: "${SERVER_CORES:=$(span 0 2)}" "${OTHER_CORES:=$(span 2 1)}" "${LINK_CORES:=$OTHER_CORES}" "${GENERATOR_CORES:=$(span 3 1)}" "${PROCESSES:=1}"
	;;
compare)
	shift
	: "${TUPLES:=20000000}" "${MEMORY:=640MiB}" "${WARMUP:=130s}" "${DURATION:=3m}"
	;;
esac
: "${RATE:=400000}" "${WRITE_RATE:=20000}" "${PROCESSES:=4}"
: "${SERVER_CORES:=$(span 0 4)}" "${OTHER_CORES:=$(span 4 2)}" "${LINK_CORES:=$(span 6 1)}" "${GENERATOR_CORES:=$(span 7 5)}"
if [[ -z $GENERATOR_CORES ]]; then exit 1; fi
export REGIONS=1 OWN_CORES=1 NODES TUPLES MEMORY RATE WRITE_RATE WARMUP DURATION SETTLE SAMPLE PROCESSES SERVER_CORES OTHER_CORES LINK_CORES GENERATOR_CORES
exec "$(dirname "$0")/peak.sh" "$@"
