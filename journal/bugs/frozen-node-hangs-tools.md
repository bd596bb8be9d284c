# Backup, import and restore hung for good on a frozen node

State: fixed. X108.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** The first of three endpoints was paused, and the commands printed nothing for over 400 s.

**Cause.** No call had a deadline, and the connection had no keepalive. The commands move on only after an error.

**Fix.** Every command pings after 10 s of silence, and gives the node 20 s to answer. The calls then fail with UNAVAILABLE, and go to the next node.

**Cost.** A node that answers no ping for 20 s is left, even if it would have come back.

**Test.** `TestACommandLeavesANodeThatFreezes` fails without the fix. The script passes.
