# Watchers' own connections left no room for any turn

State: fixed for every write and deletion. Open for a change of over 18 MiB, on the smallest node with over 900 watchers.

**Found by** an independent tester (a model), working on the fourth version's fixes to Watch.

**How it showed.** With 700 prompt watchers on the smallest node, each on its own connection, a write of 15 MB stopped them all for a minute at a time. Five were through after 100 s.

**Cause.** A turn was charged six times the record and 8 MiB, and each watcher holds 128 KiB between turns. So no turn could fit, and since [an earlier fix](prompt-watchers-ended.md) nobody left the line for a minute.

**Fix.** A watcher that would lack room even if all other turns ended is refused after 2 s, as it used to be. It also needs less: it encodes the updates that it wants straight into one string, so a large record is charged three times its size and 16 MiB.
The tester's 700 watchers are now through in 2 s with no refusal, and so are 800 with 14 MB.

**Tried.** The early refusal with only the 8 MiB taken off got 690 of the 700 through. The rest were refused for as long as those stayed.

**A second fix.** A turn at a write of 16 MiB still took 64 MiB, which fits beside about 850 watchers, and the node admits 1,024. But the encoded record is let go before the events are made. Three such turns held 34, 34 and 39 MiB at most, and allocated 63 to 68. So a large record is charged twice its size and 8 MiB, and that turn fits beside all of them.

**What remains.** A change may also delete 8 MiB, and a turn at that takes 56 MiB. Watchers past about 900 are then refused until others leave, and skip nothing. To fit them, a record would have to be decoded in pieces.

**Cost.** A watcher encodes each update that it wants twice, once to measure it. By arithmetic, a turn at a large change that also deletes 100,000 rows may hold 8 MiB more than its charge.

**Tests.** `TestAWatcherDoesNotWaitForRoomThatNoRoundWillGiveBack`, `TestALargeWriteReachesAWatcherBesideManyConnections` and `TestTheLargestWriteReachesWatchersOnTheMostConnections` fail without the fixes. `TestTheLargestChangeReachesWatchersOnTheMostConnections` shows what remains, and is expected to fail. The tester's script passes.
