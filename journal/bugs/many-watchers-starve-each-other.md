# A few hundred prompt watchers starved each other

State: fixed. The deadlock was never released. The refusals that its fix left were [fixed later](prompt-watchers-ended.md).

**Found by** an independent tester (a model), working on the fourth version's fixes.

**How it showed.** With `--memory 1GiB`, 600 watchers and 20 writes of 1,000 rows, about 400 watchers were ended as overloaded, and a long read took 9 s.

**Cause.** A watcher was charged for the encoded batch before it queued for a turn, and awaited six times as much in its turn. The queue filled the account, so the watcher with the turn waited for memory that only those behind it could free.

**Fix.** A watcher takes the whole charge in one step, before it queues. Nothing waits for memory in a watcher's turn.

**Cost.** A queued watcher is charged for decoding that it has not begun, so the rest wait for memory and not for a turn. That wait then ended after 2 s. On four cores, the script served all of 600 watchers in 2.2 s, but ended 1,031 of 2,000.

**Test.** `TestManyPromptWatchersDoNotStarveEachOther` fails without the fix. The script passes.
