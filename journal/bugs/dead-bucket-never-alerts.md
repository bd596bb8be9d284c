# The alert for unshipped decisions never fired while the bucket was down

State: fixed.

Found by an independent tester (a model). It came with [the alert itself](unshipped-decisions-vanish.md), and was never released.

**How it showed.** With a bucket that answered 503, the counter rose every six minutes, and the alert's window is five. Status was clean for the first five.

**Cause.** A failure was counted only once the bucket's client had stopped retrying.

**Fix.** Each minute that an upload takes counts as a failure. A file is made each minute, so a slower upload is falling behind anyway.

**Cost.** None.

**Test.** `TestAnUploadThatIsStillBeingTriedFailsEachMinute`.
