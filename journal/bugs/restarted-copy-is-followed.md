# A stray copy that a client knew was followed once it had restarted

State: fixed. It is what [another fix](stray-taken-for-successor.md) left.

**Found by** a second reader (a model), checking that fix's argument.

**How it showed.** A client had been dealt a copy and its original in turn, and so refused the copy. The copy restarted, the original went down, and the client moved to the copy for good.

**Cause.** Only its latest epoch named a copy, and each cold start begins another.

**Fix.** A node's greeting lists its log's earlier epochs. A client refuses a history that descends from a stray's. It looks back only to where the two histories parted, since a node that was late to hear of a cold start may have had the client's own last epoch taken for a stray's.

**Cost.** Up to 900 bytes in each greeting, for the last 100 epochs. A copy is met as a new one if it restarts more often than that between two meetings, or if it runs an earlier version.

**Test.** `TestAStrayCopyIsStillKnownAfterItHasRestarted` fails without the fix.

[Declared succession](../succession.md) has since replaced this code, and renamed its tests.
