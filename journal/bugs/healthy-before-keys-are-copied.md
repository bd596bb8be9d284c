# A refilled voter was healthy before it had the idempotency keys

State: fixed. A gap in [an earlier fix](lone-swap-forgets-keys.md), and never released.

**Found by** a reading of the code (by a model), and then shown by the tests.

**How it showed.** An operator who emptied the other voters' disks once the first passed `/healthz` lost the older keys, and a retry was applied again. A voter that was being added also passed before it had a vote.

**Cause.** Only status looked at the copy, and even that missed the moment between the snapshot and the first batch, which is when the index learns that it lacks keys.

**Fix.** A voter is healthy only once it votes and has the keys. Health and status use the test that holds back the removal of a voter.

**Cost.** A refill passes `/healthz` later, by the time of the copy. A plain restart is as before.

**Tests.** `TestARefilledVoterIsReadyOnlyOnceItHasTheKeys` fails without either part of the fix, and `TestALearnerIsNotReady` without the test for a vote.
