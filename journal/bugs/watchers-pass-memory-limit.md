# Watchers that were behind took a node far past its memory limit

State: fixed.

**Found by** measuring the process while [refusals of watchers](prompt-watchers-ended.md) were being fixed.

**How it showed.** With `GOMEMLIMIT=512MiB`, 300 watchers and one deletion of 100,000 rows took `pemba serve` to 2.1 GB. A write of 14 MB and 100 watchers took it to 1.7 GB, and checks failed.

**Cause.** A watcher that is behind the node's window on the log reads from a voter, and the reply is its own: up to 4 MiB, or one larger record. It was charged only once it had that. In `pemba serve` the window is 2 MiB, so any large record leaves it at once.

**Fix.** A watcher takes 8 MiB before it reads from a voter. If the memory to decode the batch is then not free, it drops the batch and waits. The two cases now peak at 450 and 496 MB, in one run each.

**Tried.** Dropping the batch while waiting was not enough, since all watchers still made their first read at once: 1.5 GB. With a charge of 4 MiB the second case peaked at 570 MB. Letting a watcher wait with a batch that its 8 MiB covered saved a read, but seven such filled the account, and all waited for the overdraft.

**Cost.** With the least budget, about eight watchers of one key read from a voter at a time. So those that resume together on a node that has just started take a round trip to the voter for every eight.
A record of over 8 MiB is still charged too little while it is read, by those eight at most.

**Test.** `TestWatchersThatWaitReadNothingFromAVoterAndSkipNothing` fails without the charge.
