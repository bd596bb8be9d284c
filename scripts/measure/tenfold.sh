#!/bin/bash
# Whether a node stays under a cap of LIMIT_MIB as one dimension of its data grows. Each argument is
# one case, as DIMENSION=SIZE. tenfold.py lists the dimensions, and runs a case. It needs Python 3.
#
#   scripts/measure/tenfold.sh subgroups={100000,1000000,10000000} threads={2,20,200}
source "$(dirname "$0")/common.sh"
: "${LIMIT_MIB:=512}" "${MEMORY:=128MiB}"
export MEMORY
cap_at serve $((LIMIT_MIB << 20))
status=0
for case in "$@"; do
	mkdir "$WORK/$case"
	python3 "$(dirname "$0")/tenfold.py" "$PEMBA" "$PORT" "$WORK/$case" "${case%=*}" "${case#*=}" "${confine[@]}" || status=1
	rm -rf "$WORK/$case/data"
done
exit "$status"
