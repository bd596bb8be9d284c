#!/bin/bash
# What a cell of one-thread nodes answers when it is offered more than it can. It takes the cores that it may use, so run it
# under taskset: one for each node, one for the voter, PROXIES for a proxy, and the rest for the generator. It needs jq.
# Each argument is a rate and any further flags. Answers that come after their deadline count as expired.
#
#   scripts/measure/flood.sh 200000 400000 800000 "800000 --timeout 100ms"
#   NODES=2 scripts/measure/flood.sh "1000000 --client stream" "100000 --client stream --flood 2000000 --warmup 3s"
#   PROXIES=3 scripts/measure/flood.sh 1000000
set -euo pipefail
mapfile -t cores < <(for span in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do seq "${span%-*}" "${span#*-}"; done)
span() { (IFS=, && echo "${cores[*]:$1:$2}"); }
export REGIONS=1 CELLS=${CELLS:-1} NODES=${NODES:-1} SPREAD=1 OWN_CORES=1 TUPLES=${TUPLES:-2000000} MEMORY=${MEMORY:-1GiB} SETTLE=${SETTLE:-5}
export PEMBA_ROUTING_KEY=benchmark-routing SERVER_CORES=$(span 0 "$NODES") OTHER_CORES=$(span "$NODES" 1)
export PROXY_CORES=$(span $((NODES + 1)) "${PROXIES:-0}") GENERATOR_CORES=$(span $((NODES + 1 + ${PROXIES:-0})) ${#cores[@]})
runs=()
for run in "$@"; do runs+=("--write-rate 1000 --sample ${SAMPLE:-2000} --warmup 2s --duration ${DURATION:-10s} --json - --rate $run"); done
"$(dirname "$0")/cluster.sh" "${runs[@]}" | grep '^{' | jq -r -f "$(dirname "$0")/flood.jq"
