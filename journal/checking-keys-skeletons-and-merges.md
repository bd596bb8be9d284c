# A check of the index of keys, the skeleton's changes, merges and teams

An independent tester (a model), who wrote none of these changes, read each of them and then tried to break it. All runs used real processes on four crowded cores.

**No run lost a write, applied a retry twice or gave a wrong answer.** One small fault was found and fixed: [a team could make another team's caveat fail](bugs/caveat-layout-hides-change.md).

## Idempotency keys

A client sent keyed writes, and all the while repeated random earlier ones through any node. A repeat had to get its first revision, and another request under the same key had to be refused.
The leader's memory would hide a fault of the index. So each run logged 550 MB and went on for seven minutes more, and ended with a control: with every folder `keys` removed, old writes were indeed applied again.

| Cluster | Keys | Repeats | Faults |
|---|---|---|---|
| Three voters, begun on 179c1c54 and upgraded one by one to 7204ba6d | 3.6 million | 1.2 million | An old voter refilled from new ones. Kills of one and of all, pauses, empty disks, a lost folder, a lost table, a wrong bit in a table and in the manifest, an old manifest put back, and kills of either side during a copy |
| One voter, upgraded likewise | 325,000 | 525,000 | Kills. Its Pebble database was read throughout |

Each cluster was then backed up and restored. The two restores refused other requests under all of the 340,000 keys that were tried.

Among three voters, the faults had removed every Pebble database before the leader forgot a key. So only the lone voter shows that such a database answers, and the three show that its keys are copied.

## The skeleton and merges

One writer kept a model of over 100,000 relationships, with nested groups, folders, bans, wildcards, caveats, expiry and two long lists. Three nodes had little memory, and 12 s of `history` and `log_tail`.
Between writes it imported, added and removed arrows, and dropped and brought back relations. Nodes were killed or stopped every few seconds, and some of their files of changes were damaged or removed.

| Run | Checks | Restarts | Schemas | What it added |
|---|---|---|---|---|
| Saved changes, shortly before they landed | 184,000 | 5 | 12 | |
| The same | 123,000 | 15 | 7 | 16,800 kinds in one type. Links widened to five bytes under writes |
| Merges that edit lists | 384,000 | 25 | 23 | 48 MiB of memory |
| 00f74646 | 88,000 | 9 | 5 | It began on 179c1c54. From here on, ids had several forms, and lookups and exact snapshots were compared too |
| 269af7c7 | 216,000 | 21 | 18 | Cycles and long chains. The saved skeleton was removed at half of the restarts |
| 269af7c7 | 328,000 | 9 | 15 | The same, beside 3.2 million further groups, which took four banks |

The runs also compared 5 million rows that they read. The checker can fail: with a build whose files of changes left out deletions, it found wrong answers after the first restart.

## Teams

Twenty teams made 1,178 deploys, and three writers made 577 conditional writes of the whole schema, through nodes and a proxy, while processes were killed and paused. None was lost, and no team's text changed.
All of 25 parts that would have altered another team's permission, declared its names or hidden a declaration in odd syntax were refused. The condition also held through a proxy of 179c1c54, and a token from before a restore was refused.

The fault came from laying out random CEL expressions, and parsing them again.

## Earlier fixes, and the tools

| What | Tried | Verdict |
|---|---|---|
| [A node that has left](bugs/left-node-writes-after-confirm.md) | It woke with its old key file, and was sent writes, deletions, schemas and both kinds of import for 9 s | None was saved |
| [The pin of a replaced restore](bugs/pin-accepts-replaced-restore.md), [a paused lone voter](bugs/paused-lone-voter-keeps-expired-grants.md) | Read, and their finder's scripts run again, the second in a QEMU guest | Both hold |
| The benchmark's verifier | 4.6 million writes, so three windows. A server allowed one check in twenty during 100,000 revisions of the middle window | It reported 21 wrong answers |
| The independent judge's copy of a disk that has no folder yet | Read | As strict. That old disk is then an empty one, and counts as a loss as before |

## Changed tests

| Test | Verdict |
|---|---|
| `TestAWriteThatIsAppliedTwiceFailsTheVerifier` | Stricter. It drops the keys and asserts what it did, and first requires that a repeat with its key is harmless |
| `wantUnset`, and `TestALeaderGivesNoForgottenTokenOnceItsHardwareClockShowsAGap` | As strict. The first requires exactly the right mark, and the second adds a doubt before its old assertion |
| The tests of the index's damage, copies and space | As strict, on the new files. Two bounds are tighter. The tests of Pebble's damage now make that database by hand |
| `TestDamageToAnyFileOfAVoterCostsNoKeyAndNoWrite` | It harms one table in 32, and every other file. `TestDamageToAnyFileIsAnErrorAndNeverAnAbsentKey` harms each file of an index |
| The skeleton's tests of width | Stricter, since they have five, six and seven bytes in place of eight. The highest numbers now begin a few blocks lower, to leave room for banks |
| `TestAFileThatIsInAnyDoubtIsThrownAway` | The case of another version went with its code. Another format and damaged changes replace it |
| The refusal of `write-schema` with types | It went with its code |
| `TestCachesLeaveRoomForTheRest`, `TestWritesAreLimitedButNotStoppedWhileChecksQueue` | They follow new constants. The second keeps its floor of 32 MiB, and its ceiling rose by half with the rate for each core |

## Not tried

- Power cuts, which only the packages' own tests simulate, and a day's passing, after which files of keys and the Pebble database are removed.
- Links of six or seven bytes, and over four banks.
- Files of changes from another history, and a full disk under a node that saves them.

`wantNoGarbage` was changed afterwards, to fail only if a line allocates in both of two rounds, because a starved node let one message of 400 checks wait. The tester read that change, and found it looser: it misses garbage that comes only now and then.
