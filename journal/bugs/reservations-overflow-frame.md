# Reservations that ended together could overfill an entry

State: fixed. It had no number, and was never shown on the real system.

Found by an independent tester (a model), working on the limits of messages, who suspected it from the code.

**How it showed.** In a test of the sequencer, five reservations that each held back 15 MiB ended at once, and made a batch of 75 MiB. A frame carries 64 MiB, so no follower could have been sent it.

**Cause.** The leader bounds what it takes from its queues for a batch, but not what reservations release.

**Fix.** The sequencer resolves a proposal only if the batch is empty or stays within 48 MiB. The others go first in the next.

**Cost.** On an idle log such a write waits up to 500 ms more.

**Test.** `TestReservationsThatEndTogetherOverfillNoBatch` failed before the fix. The tester's script had never shown the bug, and was not run.
