# The cluster and the traffic of the peak on one machine, for peak.sh and faults.sh.
export SPREAD=1 CELLS=${CELLS:-1} TUPLES=${TUPLES:-40000000} SETTLE=${SETTLE:-10}
export NODES=${NODES:-$((4 * CELLS))} SCENARIOS=${SCENARIOS-huge-group,hot-folder,deep,new-enemy}
export PEMBA_ROUTING_KEY=${PEMBA_ROUTING_KEY-benchmark-routing}
if [[ -z ${SERVER_CORES:-} ]]; then
	export SERVER_CORES=0-19 LINK_CORES=${LINK_CORES:-20-21} GENERATOR_CORES=${GENERATOR_CORES:-22-31}
	if ((NODES <= 4)); then export OWN_CORES=${OWN_CORES-1}; fi
fi
: "${PROCESSES:=$(($(taskset -c "$GENERATOR_CORES" nproc) / ${REGIONS:-5} * ${REGIONS:-5}))}"
traffic="--client stream --processes $PROCESSES ${SCENARIOS:+--scenario $SCENARIOS} ${WRITE_RATE:+--write-rate $WRITE_RATE} ${SAMPLE:+--sample $SAMPLE}"
