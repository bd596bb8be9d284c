# Watchers' own connections left no room for any turn

State: fixed.

**Found by** an independent tester (a model), working on the fourth version's fixes to Watch.

**How it showed.** With 700 prompt watchers on the smallest node, each on its own connection, a write of 15 MB stopped them all for a minute at a time. Five were through after 100 s.

**Cause.** A turn was charged six times the record and 8 MiB, and each watcher holds 128 KiB between turns. So no turn could fit, and since [an earlier fix](prompt-watchers-ended.md) nobody left the line for a minute.

**Fix.** A watcher that would lack room even if all other turns ended is refused after 2 s, as it used to be. It also needs less: it encodes the updates that it wants straight into one string, so a large record is charged three times its size and 16 MiB.
The tester's 700 watchers are now through in 2 s with no refusal, and so are 800 with 14 MB.

**Tried.** The early refusal with only the 8 MiB taken off got 690 of the 700 through. The rest were refused for as long as those stayed.

**A second fix.** A turn at a write of 16 MiB still took 64 MiB, which fits beside about 850 watchers, and the node admits 1,024. But the encoded record is let go before the events are made. Three such turns held 34, 34 and 39 MiB at most, and allocated 63 to 68. So a large record is charged twice its size and 8 MiB, and that turn fits beside all of them.

**A third fix.** A change may also delete 8 MiB, and a turn at that took 56 MiB, or 74 with the largest contexts. So a record of over 4 MiB is no longer copied or decoded (`change.DecodePacked`).
A watcher goes through its bytes, and copies the updates that it wants only if they fit one message. Otherwise it sends them straight from the record, in messages of 256 KiB. Its turn is the record and 8 MiB.
On a real node in 460 MiB with 990 other watchers, 30 resumed before a change that wrote 15 MiB and deleted 99,000 rows. All 30 had been refused. Now all got what they had asked for, and the node peaked at 320 MiB. That was one run of each.

**The limit.** The smallest node has room for that turn beside 1,024 connections with a watch each. If those connections carry hundreds of further watches, some are still refused after 2 s, as [the manual](../../docs/limits.md#memory-for-requests) says, and skip nothing.
Refusing such watches at the door would turn away clients that never meet a large change.

**Cost.** A watcher encodes each update that it wants twice, once to measure it. Each watcher goes through a large record itself, where those in step shared the decoding, and gets twelve times as many messages of it.

**Tests.** `TestAWatcherDoesNotWaitForRoomThatNoRoundWillGiveBack`, `TestALargeWriteReachesAWatcherBesideManyConnections` and `TestTheLargestWriteReachesWatchersOnTheMostConnections` fail without the first two fixes, and `TestTheLargestChangeReachesWatchersOnTheMostConnections` without the third. That one was an expected failure that asked the budget for 56 MiB, and now watches a real record of 33 MiB. The tester's script passes.
