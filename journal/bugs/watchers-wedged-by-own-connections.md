# Watchers' own connections left no room for any turn

State: the minutes of silence are fixed, and were never released. Past about 850 watchers with a connection each, the smallest node still refuses some of them the largest write.

**Found by** an independent tester (a model), working on the fourth version's fixes to Watch.

**How it showed.** With 700 prompt watchers on the smallest node, each on its own connection, a write of 15 MB stopped them all for a minute at a time. Five were through after 100 s.

**Cause.** A turn was charged six times the record and 8 MiB, and each watcher holds 128 KiB between turns. So no turn could fit, and since [an earlier fix](prompt-watchers-ended.md) nobody left the line for a minute.

**Fix.** A watcher that would lack room even if all other turns ended is refused after 2 s, as it used to be. It also needs less: it encodes the updates that it wants straight into one string, so a large record is charged three times its size and 16 MiB.
The tester's 700 watchers are now through in 2 s with no refusal, and so are 800 with 14 MB.

**Tried.** The early refusal with only the 8 MiB taken off got 690 of the 700 through. The rest were refused for as long as those stayed.

**What remains.** A turn at a write of 16 MiB takes 64 MiB, which by the budget's arithmetic fits beside about 850 such watchers, and the node admits about 1,000. Those past that are refused until others leave, and skip nothing.
To fit them all, watchers would have to share one decoded record.

**Cost.** A watcher encodes each update that it wants twice, once to measure it.

**Tests.** `TestAWatcherDoesNotWaitForRoomThatNoRoundWillGiveBack` and `TestALargeWriteReachesAWatcherBesideManyConnections` fail without the fix. `TestTheLargestWriteReachesWatchersOnTheMostConnections` shows what remains, and is expected to fail. The tester's script passes.
