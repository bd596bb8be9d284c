#!/bin/bash
# The small-machines scenario: one cell of 32 nodes, each with a --memory of 2.5 B for each tuple of the whole, so that
# none has room for the skeleton. ROOM=1 gives each 20 B instead, to compare with. The rest is as in cell.sh.
#
#   WORKLOAD=roles scripts/measure/small-machines.sh "--rate 50000" "--top --rate 50000"
: "${TUPLES:=20000000}"
tenths=25
if [[ -n ${ROOM:-} ]]; then tenths=200; fi
export TUPLES WIDTH=${WIDTH:-32} CAP='' MEMORY=$((TUPLES * tenths / 10 >> 10))KiB
exec "$(dirname "$0")/cell.sh" "$@"
