# A copy of the cluster that has its credentials can stop a real voter, or take its nodes

State: open. We see no safe fix, and tried none.

**Found by** an independent tester (a model), working on changes of the voters.

**How it showed.** A staging cluster was started at new addresses, on copies of the voters' disks and with the same credentials, and one of its voters was swapped. Beside a running cluster, one real voter then stopped, in 3 runs of 3, and no write was lost.
With only one real voter up, the real voters never resumed, and a real node went over to the copy's. A write through such a node would be saved only in the copy. With 0d57b4c the logs did not stop.

**Cause.** The copies find the real addresses on their disks, and are let in by the credentials. Each is a later process under a voter's name, so its claim to that name wins once the present holder no longer answers for it.

**Why it stays.** Voters that are moved to new machines with their folders have the same disks, credentials and new addresses, byte for byte. The old ones must then stop, or [two leaders acknowledge writes](replaced-voter-split-brain.md). Only the operator knows which was meant, and separate credentials are how to say so.
While all the real voters still answer, a stricter rule might keep the one that stopped. It would change the rule that prevents two leaders, and would not help when they are down, which is the case that can lose a write.

**Test.** `TestASwapInACopyOfTheClusterStopsNoRealVoter` is expected to fail. It shows the stopped voter, and not the node.
