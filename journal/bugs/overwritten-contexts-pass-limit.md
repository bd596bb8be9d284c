# Large contexts that are overwritten and checked take a small `pemba serve` past its limit

State: open.

Found by an independent tester (a model), working on memory.

**How it shows.** `pemba serve` has a limit of 400 MiB and `--memory 64MiB`. One group has 700 subgroups with contexts of 22 KB. Two writers overwrite 100 of those at a time, as fast as they are admitted, and four callers check through the group. The process peaks at 475 to 485 MiB. Without the checks it peaks at 363 MiB.

**Cause.** No one part has grown without bound. A heap profile of 427 MB had 93 MB in the voter's write buffers, 113 MB in reads of the group's list for checks, 85 MB in following the log, and 42 MB in the skeleton. We infer that the budgets of writes and checks together pass so small a limit.

**What is left to try.** Charge the buffers of the voter in the same process, and each version of a long list, to one budget. Nothing has been tried.

**Test.** None. It has been shown only on a real process.
