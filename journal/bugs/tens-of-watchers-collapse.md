# After one large deletion, a hundred watchers kept each other from getting past it

State: fixed. Watchers were still refused before they began, until [a later fix](prompt-watchers-ended.md) replaced this one. 0d57b4c was about as bad.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** On the smallest node, 100 prompt watchers and one deletion of 100,000 rows: 15 got through in a minute, though the work is about 13 s. Most were ended between two messages of the commit, and began it again.

**Cause.** A watcher that is inside a commit holds the record, and waits for memory for each message. It waited at the back of the queue, behind all that had yet to begin, and a wait ends after 2 s.

**Fix.** A watcher that holds over 2 MiB waits ahead of those that hold less. On two cores, the same case went from 5 of 100 watchers in 45 s to all of them in 37 s, and no row was sent twice. With 60 watchers on a larger node it went from 12 s to 8 s. Each is one run.

**Considered.** A longer wait would spare the other refusals too. But a watcher that waits to begin keeps its batch of the log, which is charged to nobody, and a minute of those could end a small node. It would also make each of the rare deadlocks among small holders last that long.

**Cost.** A watcher that has yet to begin waits longer, so it may be refused where it was not.

**Test.** `TestAWatcherThatHasBegunALargeCommitFinishesIt` fails without the fix. The tester's script counts every refusal, and passes only with the later fix.
