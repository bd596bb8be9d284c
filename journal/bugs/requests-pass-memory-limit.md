# Legal requests took a process past its memory limit

State: partly fixed. X26.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** In a cgroup of 768 MiB, 14 kinds of large JSON request were sent in loops, two of each at once. The kernel killed 0d57b4c.

**Cause.** Each of eight kinds could overdraw the budget by 1 GiB, whatever the process had. A check's working memory, and the decoded contexts of reads and watches, were not charged.

**Fix.** Accounts and overdrafts together stay within what the process has left beside its caches, and `--memory` is lowered until that is the budget and 64 MiB. Those three are charged. Under the same load for 45 s the process peaked at 568 MiB. That was one run of each. Most large calls got 503, as did 34 of 9,060 checks, and the load had no valid large schema. Idle connections, and a check's search of the skeleton, are still in no budget.

**Cost.** Caches may have 65% of a large limit, not 72%, and 110 MiB of a `pemba serve` in 512 MiB, not 220. A legal request no longer always fits a small node: in 768 MiB one call may hold 161 MiB, so a JSON import message of 100,000 rows and a bulk check of nearly 16 MiB get `RESOURCE_EXHAUSTED` even alone.

**Test.** `TestAllKindsTogetherStayWithinTheRoom` and `TestALongCheckIsChargedForItsWorkingMemory` fail without the fix. `TestAnIdleConnectionIsCharged` is marked as expected to fail. The script passes, since its requests are now refused.
