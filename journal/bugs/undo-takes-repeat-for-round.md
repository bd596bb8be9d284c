# Undo takes an identical deletion for the next round of an abandoned one

State: open, and no fix is possible while the rounds of a deletion count as one change. It is what is left of [an earlier bug](undo-gives-back-access.md).

**Found by** an independent tester (a model), working on the operator's tools.

**How it shows.** A partial deletion is abandoned. Within five minutes the user is offboarded on purpose, with the same key, filter, limit and metadata. An undo of both with `--object` puts back a row of the first.

**Test.** `TestAnIdenticalDeletionIsNoRoundOfAnAbandonedOne` is expected to fail.

## Why no fix is possible

Ana views two documents. In one history a job deletes her rows by mistake, in two rounds with a limit of 1. In the other it stops after the first, and she is then offboarded on purpose by the same request.
SpiceDB's clients repeat a request to go on, with no cursor and with a new idempotency key or none. So the cluster gets the same bytes at the same times, and the operator then selects both tokens and the first document in both.
In the first history the manual promises that this document comes back. In the second it must not.

| Design | How it fails |
|---|---|
| Record the limit, and whether the deletion may be partial | Built, and it fixed every case in which the requests differ |
| With `--object` or `--subject`, let a later round contest the earlier ones' rows | Built. The test above passed, and `TestOneDocumentOrOneUserComesBackFromADeletion` failed: nothing from any round but the last could come back alone, even with `--allow-skips` |
| The same, unless a flag is given | The released manual's command would fail, and the operator would pass the flag in both histories, since nothing shows which it is |
| Take only a request with the last round's cursor for a round | Most clients send none, so it is the second design for them |
| A shorter gap than five minutes | Any gap has both histories, and a job that backs off would lose its undo |

The undo does put back only a row that it showed, and only if the operator has selected the second deletion too. With the first alone it refuses. A job that has metadata of its own is never taken for another.
