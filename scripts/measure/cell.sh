#!/bin/bash
# One region with one cell of WIDTH nodes on 16 cores, each under its memory cap unless CAP is set empty.
# Every run reports the share of checks by network rounds. The rest is as in cluster.sh.
#
#   WIDTH=8 WORKLOAD=mesh scripts/measure/cell.sh "--rate 100000"
export REGIONS=1 CELLS=1 NODES=${WIDTH:-4} CAP=${CAP-memory}
: "${OTHER_CORES:=16-19}" "${GENERATOR_CORES:=20-$(($(nproc --all) - 1))}"
export OTHER_CORES GENERATOR_CORES
exec "$(dirname "$0")/cluster.sh" "$@"
