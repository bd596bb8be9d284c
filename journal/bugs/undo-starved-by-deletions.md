# Steady deletions kept an undo from committing

State: fixed. It came with [the fourth version's rule for undo](undo-gives-back-access.md), and was never released.

**Found by** an independent tester (a model), working on the operator's tools. Only the bug's name survived, so the cases below were found again from the code.

**How it showed.** On the real programs, `pemba undo --apply` had not ended after 45 s in any of these cases. In the simulation, a small import starved as in the second.

| Deletions that found nothing | Cause | Fix |
|---|---|---|
| 530 a second, of other users or prefixes, beside an undo of 90,000 rows with 400 ms of added lag | The leader compared every key with every filter, and called it a conflict past 50 million pairs, which is 556 deletions | It keeps filters by which fields they set, so a key costs one lookup for each such kind. These undos take 10 to 13 s, and 9 to 13 s beside plain writes |
| 100 a second, matching a row that the undo skips | Such a deletion spoilt an attempt, but a reservation held back only proposals that name a row | A reservation also holds back a deletion whose filter matches one of its reads |

The node also passed over all the undo's rows for each deletion without an id, so each attempt could have been longer than the last. That was seen by reading. It now finds a prefix by search, and applies any other such filter once.
Preconditions, `CREATE` and deletions were never compared with filters, so they did not starve.

**Ruled out.** Holding back every deletion during a reservation is simpler, but would delay offboardings that have nothing to do with the undo.

**Cost.** A deletion that matches a row of an undo or a small import, which has lost two attempts, waits for the next. The reservation holds up to 72 bytes for each key, and 8 MiB of hashes.

**Tests.** `TestManyUnrelatedDeletionsSpoilNoLargeRead` and `TestDeletionsThatFindNothingStarveNoWrite` fail without the fix. `TestDeletionsOverruleOnlyTheReadsThatTheyMatch` holds the lookup to plain matching. The script passes.
