# A check of deadlines, watermarks, climbs and three new features

An independent tester (a model), who wrote none of these changes, read each soon after it landed, and then tried to break it. All runs used real processes on four crowded cores.

## What it found

Each find was repeated, and passed with its trigger left out. Its author then fixed it, and the tester's script passed.

| Find | Shown by | What is left |
|---|---|---|
| [A write with a deadline was saved late through a paused proxy](bugs/abandoned-write-lands-late.md#a-deadline-without-the-header). That had been listed as having no fix | 7 and 15 revocations undone in two runs | A balancer that chooses a node for each call |
| That fix let one late greeting take its delay off every later write of the proxy | 15 of 15 writes with a timeout of 975 ms failed on a healthy cluster | A write or two fail before the proxy greets again |
| [A folder that a voter had left kept a valid watermark](bugs/watermark-outlives-override.md). After an override, one old disk of three lost a revocation | A fully consistent check allowed the revoked user | An old process that runs again within two minutes, on another machine than its replacement |
| The [decision log](decision-log.md) recorded no gap after a run that had written nothing | 500 answers with a full disk, and 5 before an early kill | |

## What held

| Part | Tried |
|---|---|
| Deadlines | Six kinds of grant, with no hang-up, each revoked 70 ms after its deadline. No grant outlived its revocation in five runs with paused nodes and voters, or in two through the mended proxy. The program from before the fix left 193 |
| Watermarks | Three runs with three or five voters, and 154 resumptions. Voters were killed, also as they started, and cut off. A minority had folders put back in place, swapped or emptied. No override was given, and none of 1,400 writes was lost |
| The skeleton's saves and copies, and merges | The [earlier model](checking-keys-skeletons-and-merges.md), with failing writes to a node's files, kills during a restore, and bursts of 5,400 edits to one list. Four runs had 890,000 checks. One had 1.4 million groups, and emptied nodes copied a peer's skeleton ten times |
| [Climbs](climbs.md) and [hurried lookups](hurried-lookups.md) | A new model of wide hierarchies with bans, intersections and conditions, amid kills, schemas and staged imports. Four runs had 260,000 checks, some at earlier snapshots or with assumed rows, and 65 lookups in pages across nodes. Coverage showed that both paths were reached |
| Watched checks | 1,787 checkpoints of 1,600 checks, on six nodes and a proxy, amid kills, pauses and cuts. Each equalled a model, and none lacked a write that was over 4.1 s old |
| The decision log | 133,000 answers under pauses, each logged with its outcome and token, and each way of asking once |
| `pemba serve-testing` | Twenty tokens through about 93 idle stops each, with cursors, idempotency keys, exact snapshots and expiry. The read-only port refused writes, imports and a promotion |
| The fixes of restores by time and of reused names | Their finders' scripts pass |
| The independent judge | Two runs with five regions passed, one of them with outages |

One alarm was the tester's own: its model had missed the rows of a staged import.

## Changed tests

The tester broke the code under each test, and each then failed.

| Test | The fault |
|---|---|
| `TestChecksMakeNoGarbage` | An allocation in only the first 480 messages. The test's earlier form, with two rounds, passed |
| `TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite` | One shard took a damaged page for an absent key. The test harms every table only without the race detector |
| `TestWritesAreLimitedButNotStoppedWhileChecksQueue` | Limits that were a few percent off. On eight cores it demands half as much again as version 6 allowed |
| `TestASchemaWriteEndsIfItsKeysTypesChange` | The key's types were not compared |
| `TestAnUnsetClockIsAcceptedUntilTheNextBoot` | The log's time was 100 µs ahead. Its boots now take 10 µs, so it would miss less than that |
| `TestRowsThatTheLogWaitsForAreWrittenWithoutGivingWay`, `TestImportsWaitForMergesOnlyWhileTheNodeIsBusy`, `TestASpillGoesAfterItsCommitThoughNobodySaysSo` | The rows gave way, twice the layers were allowed, and a spill was not marked as committed |

`TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut` was only read. It no longer empties the node's disk, since such a node now waits on purpose.

## Not tried

- The index of keys and `pemba promote` were only read. A rolling upgrade was not run with watermarks or hurried lookups.
- Cold lists that are read in batches, the halo's saved changes, hubs that are mended, and backups to buckets.
- Climbs with `self`, with `.all`, or on a node that has shed its subjects. Watermarks during a change of members.
- A watched check that was opened before a restore. By reading, it is not refused while the restore runs.
- Two remainders may have a fix. A command that selects by time could compare the log's time with its own machine's clock, as a backup's follower now does.
  And a paused process could date a request of HTTP/1 by its last byte, since nothing follows that.
