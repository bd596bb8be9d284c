# The lead was handed back in the middle of a flood

State: fixed.

**Found by** `pemba chaos`, with seeds 1, 21 and 8701, as a change of leader in `flood` or `large-writes`. Only the last was traced.

**Cause.** A voter that has lost the lead is on probation for 15 s to 8 minutes. When that timer ended, the leader handed over to it for a gain of 20 to 60 ms, whatever else was happening. A handover pauses every write.
An hour of `pemba chaos` had 69 handovers by choice. Most came 3 s after a fault, but in its first seven minutes three came later, so about half of all such hours should have one in a fault that must move nothing.

**Fix.** A voter that has proved itself stays last in line until the cluster has been calm for 45 s. Calm means that the term and the number of other able voters have not changed, that no node limits writes, and that no large record travels. It waits 8 minutes at most for that.

| Other option | Verdict |
|---|---|
| Never hand back for a small gain | Every write would stay slower for good |
| The leader puts off each handover while nodes are strained | It would also delay the prompt handovers, to moments at which a node is troubled in a way that no voter sees, as in `hoard` |
| Count the voter's own state as part of the calm | Tried. Its links rest for a minute after a failed trial, so the two waits added up, and seed 1 of `TestSlowSeeds` ran out of patience |

**Cost.** After a leader's fault, writes go through a worse placed leader for about 30 s longer, and for 8 minutes under a load that never eases. A handover can still meet a fault that no voter sees.

**Tests.** `TestTheLeadIsHandedBackOnlyOnceTheClusterIsCalm` failed without the fix. `TestTheLeadIsHandedBackUnderALoadThatNeverEases` holds the bound.
