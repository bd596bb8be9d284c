# A test of relays failed in 11 runs of 300

State: fixed. Part of X45.

**Found by** repeated runs of `TestALargeRecordMovesNoNodeToAnotherSource`.

**How it showed.** The test found that a node had opened a second subscription while a large record was on its way.

**Cause.** The node had not left its relay. Tracing showed the record delivered in every failed run, and the second subscription opened at the very instant of `Close`. Closing failed the first subscription and ended a pause, and the loop then made one more turn before it looked at its context.

**Fix.** The loop ends once its context has. The test is unchanged.

**Cost.** None.

**Test.** The same test. It failed 3 of 200 runs before, with several processors, and none of 210 with one. It has passed 1,000 runs in a row since.
