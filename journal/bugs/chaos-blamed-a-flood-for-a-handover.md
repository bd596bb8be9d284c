# `pemba chaos` blamed a flood for a handover that the fault before had caused

State: fixed. The test was wrong.

**Found by** `pemba chaos --for 60m --seed 2` on e8a3d59.

**How it showed.** "eu-north-log lost the lead", in `write-flood`.

**Cause.** The fault before had ended with an election, which eu-north won. The flood began a second later. After the usual 3 s the leader logged that it was handing over to us-east, from which a write takes 230 ms and not 260. No election was forced.

**Fix.** The four faults that require the leader to stay now begin only once one has led for 5 s, as the simulation's do. Their load, length and requirements are the same.
