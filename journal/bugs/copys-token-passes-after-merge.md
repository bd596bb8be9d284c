# A copy's token passed at the real log after many elections

State: fixed for every term that is still listed when the format is raised to 5, and for all later ones. It is open for the terms that format 4 has already merged, and no fix is possible for those.

**Found by** a reviewer (a model), reading [the design of terms](../token-terms.md).

**How it showed.** A copy of the disks commits a record that the real log replaced, and gives out its token. The real log refused that token until it had merged the record's term, about 64 elections later, and then accepted it. So did a cluster that was restored from it.

**Cause.** Merging forgets where each term ended.

**Fix.** From the first election at format 5, nothing more is merged. That term is marked as *lasting*, so every process comes to the same list, in whatever steps it learns it.
A leader's first record has only the end of the list, and a checkpoint holds the list as one string.

**Considered.** The copy could give a second name to the records that it inherited. That keeps the list short, but a write that is repeated across a power cut would get another token than it did at first.

**Cost.** Each election adds about 13 bytes to the log's checkpoint for ever, and 32 to a backup's manifest and a restored cluster's schema record. A continuous backup repeats the list at each election. After some 300,000 elections a restore's first message may pass its limit. That was not tried.

**Tests.** `TestACopysTokenIsRefusedAfterAnyNumberOfElections` fails if no term is lasting. `TestNoCopysTokenPassesAtTheLogOrAfterItsRestore` covers backups, and `TestAListThatLagsAcrossTheRaiseOfTheFormatCatchesUp` the upgrade.

## Why no fix is possible for terms that are already merged

In one history term 2 ended at revision 100, and a client holds that record's token. In another it ended at 99, and the same token came from a copy. Once format 4 has merged the term, and its first records have left the audit trail, both logs hold the same bytes.
The first token must pass, since no token expires, and the second must not. `TestACopysTokenOfATermThatFormat4MergedIsRefused` is expected to fail.
