# After an upgrade from version 6, sound times were refused

State: fixed. It was never released, and no answer was wrong.

**Found by** an independent tester (a model), working on [selection by time](doubted-time-dates-writes-early.md).

**How it showed.** In a cluster that version 6 had founded, `pemba audit --since 24h` said that the changes might be from before format 5. It did so once the founding, or any change of the nodes under that version, had left the nodes' history.

**Cause.** Beyond its history a node searches the log, where a placement does not say which format came before it. So every placement of format 5 was taken for the one that had raised the format.

**Fix.** Terms that begin at format 5 or later are marked as lasting, and are kept for ever. A placement after such a term raised nothing. Nor does a search from the log's start need the guess.

**Wrong guess.** The first fix looked only at the last term before the placement, and its test passed. Real processes were still refused: the placement that begins an epoch begins a term too, with no mark. The test now restarts its voter.

**What is left.** A rolling upgrade to format 5 began no term. So a time between that and the next election is still refused if a placement follows it in that span. `--accept-times` overrides that.

**Test.** `TestOnlyATimeFromBeforeFormat5IsRefusedOnceANodeHasForgottenItsFormat` fails without the fix. Its other case holds the refusal for a cluster that was founded at format 4.
