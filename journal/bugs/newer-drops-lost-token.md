# `client.Newer` drops the token of a lost write after 24 later leaders

State: fixed. The last section has the fix, which replaced the first one.

**Found by** a reading of the promises that the fifth version had weakened. This file then argued that no fix is possible, and a second reader (a model) saw that the argument failed for its own example.

**How it showed.** A program keeps one token for a document with `client.Newer`. A revocation is lost in a restore, and checks with that token are rightly refused. Once it had been joined with tokens of 24 later terms, the lost part was dropped, and checks were answered without the revocation.

**Cause.** `Newer` took every term's token to be as likely lost as any other, and dropped the oldest. But what is lost is always the end of something. A restore loses the end of a cluster's log, and old disks the end of an epoch, so its last token is refused if any is.

**Fix.** `Newer` keeps the furthest part of each cluster, which the last half of a name shows. It never drops one of those.
In the room that is left of 1,024 characters, it keeps the five furthest parts, then the furthest of each epoch, and then the rest of the 24 furthest. A token does not show its epoch, but the names of one epoch differ in their low 18 bits only as Raft's numbers do, and those of two epochs at random.

A first form put all 24 ahead of the epochs. An independent tester (a model) then lost the token with five cold starts and 23 elections, as `TestElectionsDoNotTakeTheRoomOfEarlierColdStarts` does with more.

**Cost.** A token with many epochs keeps as few as five terms of the last, where it kept 24. A token may have 29 parts, or 1,014 characters, where it had 839. One with parts of over 29 clusters is longer than programs were told to allow, so a column may refuse it.

**Tests.** `TestNewerNeverDropsTheTokenOfAWriteThatARestoreLost` and `TestNewerKeepsTheTokenOfAWriteThatOldDisksLostThroughElections` fail without the fix.
On three regions of real processes, a revocation was lost by a restore, and in another run by putting back all the disks. After 30 elections the old `Newer`'s token allowed the user in both, and the new one's was refused. After a restore that lost nothing, both were answered.

## What the first fix left

The part was still dropped in three cases. In each, every check with the token has been refused until then, and nobody has replaced it.

- Disks were put back, and the token has since been joined with those of about 24 later epochs. Every 256 elections count as one more, and so does each earlier cluster. `TestNewerKeepsALostWritesTokenThroughAnyColdStarts` is expected to fail.
- The lost epoch passes for a later one, as one pair in 1,024 does, and 5 to 24 terms have followed.
- The voters were put back with their memory, which begins no epoch, and 5 to 24 terms have followed. `TestNewerKeepsATokenThatMayBeOfALostWrite` is expected to fail.

`Newer` makes no call, and cannot tell a cold start that lost writes from one that did not. The node must learn which of any number of epochs the token had parts of, and how far each reached, so no text of a fixed length is enough.

| Design | How it fails |
|---|---|
| Keep the last part of every epoch | Built in "client: let a token grow to keep the end of every epoch", and reverted in "client: keep a token within its room again". It keeps the lost part through 100 cold starts. But each restart of `pemba serve` begins an epoch: with nothing lost, a real one's token passed the promised 1,024 characters at the 30th start, and from the 127th every check with it was refused, as over 4,096. The present form was answered through 140 |
| Mark the token when a part is dropped, and have nodes refuse it | Every document that is written in 30 epochs would be locked for good, though nothing was lost. A node cannot spare those, since it does not know which cold start lost writes either |
| Fold the old parts into their revisions and one hash of their names | Not built. It holds about six times as many, and then has the same choice. The fifth version's nodes and clients could not read it |
| Drop first whichever part looks most like a later one's epoch, however recent | Not built. It would drop at once the token that voters forgot with their memory, which at least five terms now protect |
| Ask a node which parts it has | A `Session` does so with each check, and keeps few. It cannot mend programs that call `Newer` |

## The second fix: a node reduces the token

The last design in that table is the right one, once programs have a call for it. `Newer` now merges the tokens of one term, joins the rest and drops nothing. `Reduce` has a node judge every part, and returns the newest. That loses nothing, since any history that has the newest part has the others. The guess at which tokens share an epoch, and the ranking of parts, are deleted.

Sessions reduce their token when it has over four parts. `Reduce` returns the newest part and not the node's head, since a later restore could lose the head while it kept every write that the token stood for.

**Cost.** A program that stores the result of `Newer` and never reduces it passes 1,024 characters at 30 terms. Its checks are still answered up to 117 terms, and then get an error that names the call. So does a token that a column has cut at 1,024. `Reduce` takes any length, so a token that is whole can always be saved.
A refusal at 1,024 would warn sooner. But two stored tokens may be joined to twice that length, which the manual allows, and a node cannot tell the two cases apart.

**Tests.** The two expected failures now pass. Two older tests no longer require `Newer` to keep within 1,024 characters. `TestATokenOfManyHistoriesIsReducedToOne` holds sessions to 200, and `TestNoReductionDropsAPartThatANodeWouldRefuse` covers lost, garbled and foreign parts.
