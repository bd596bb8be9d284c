# A sound leader handed over to a worse voter, because both had been waiting for calm

State: fixed. A handover by a timer can still meet a flood: see below.

**Found by** `pemba chaos --for 1h --seed 178186`, which failed for it.

**How it showed.** "us-east-log lost the lead", in `flood` at 1,426 s. The handover was orderly. It went to us-west, from which a write takes 250 ms and not 230, and the lead came back 35 s later.

**Cause.** A voter that has proved itself after losing the lead stays last in line [until the cluster is calm](handover-falls-into-a-flood.md), for 8 minutes at most. The faults left no calm, so both voters had been waiting since they lost the lead, 42 s apart. The leader's disk then hung, and the lead fell to us-east, which went on counting itself last in line.
During the flood, us-west's 8 minutes ran out, and it looked 5 s better. The logs do not name these states. We infer them from the costs that they give, and from the times: each of the two handovers came about 8 minutes and 25 s after its receiver had lost the lead.

**Fix.** The wait exists to spare a handover, and in a leader it can only cause one. So it ends as soon as the voter leads. A voter that has yet to prove itself still hands over.

**What is left.** If a worse placed voter leads when another's wait ends, it hands over as before, and no voter sees a flood of checks or of exports. Those two faults take about 4% of a run, so each such handover has about that chance of failing it. The rule of `pemba chaos` was not changed.

**Cost.** None is known. It was not measured.

**Test.** `TestAVoterThatHasProvedItselfKeepsALeadThatFallsToIt` fails without the fix.
