# A copy's token passes at the real log after many elections

State: open.

**Found by** a reviewer (a model), reading [the design of terms](../token-terms.md).

**How it shows.** A copy of the disks commits a record that the real log replaced, and gives out its token. The real log refuses that token until it has merged the record's term, about 64 elections later, and then accepts it.

**Cause.** Merging forgets where each term ended.

**Why it stays.** Closing it takes [the end of every term, or tokens that change on a repeat](../token-terms.md#what-is-left). Neither has been built.

**Test.** `TestACopysTokenIsRefusedAfterAnyNumberOfElections` is expected to fail.
