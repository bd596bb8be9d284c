# Status called a node with a full disk cut off

State: fixed in status. The node still refuses checks.

**Found by** an independent tester (a model).

**How it showed.** Another program filled a node's disk while other regions wrote 28,000 rows a second. After 17 s the node refused all checks, and status changed from "Disk full" to "cut off from the log".

**Cause.** A node that can store nothing must stop following the log once its memory for writes is full, and is then stale. Status gives each node its first matching problem, and staleness came first. The manual also said that checks go on throughout.

**Fix.** Status names both. The manual says when checks stop. To go on answering would break the bound on staleness, and to hold up the log would let one disk stop every region's writes.

**Test.** `TestANodeThatHasStoppedForAFullDiskIsNotCalledCutOff` failed without the fix.
