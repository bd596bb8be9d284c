# The second run at 30 billion

## The questions

These were written before any machine was started. The data takes 870 GB, so no one machine can answer them, and [the rehearsal](quarter-rehearsal.md) at a quarter of the size had narrower halos and more checks in each packet.

1. Does one cell load 30 billion relationships, and then answer 400,000 checks a second beside 20,000 writes for ten minutes, with the four scenarios and none failed? [The first run](thirty-billion.md#30-billion) failed 1%.
2. Is p99 within 1.5 times the floor's? Where does a node's time go, with saves of its halo and merges running?
3. When a node is killed under that load, how soon does it answer again, and do checks stop failing while it restores its halo?

The smallest cluster that answers them is the rehearsal's estimate: 128 nodes, a voter and 24 generators on four cores each, and eight cores to verify.
