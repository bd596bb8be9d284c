# A large write or an import was saved long after its caller had hung up

State: fixed. It was a regression of [the fix for slow writes](slow-write-goes-twice.md).

**Found by** an independent tester (a model), for a write. The same was then shown for `pemba import --overwrite`, on real processes.

**How it showed.** A write of 400 KB with no deadline crept along a slow link to the voters. Its caller hung up after 1 s, and the grant in it was revoked 20 s later. The write then arrived, and undid the revocation. One was saved after 45 s.

**Cause.** A write of over 256 KiB, or an import, had no limit of its own. Only the log's window of a minute stopped it.

**Fix.** Such a proposal has [a lease](../leases.md), which its node renews while the caller waits.

**Tests.** `TestALargeWriteOrAnImportIsNotSavedLongAfterItsCallerHasHungUp` fails without leases, `TestALargeWriteOrAnImportWhoseCallerWaitsIsSentOnce` without renewals, and `TestAnImportOutlastsADelayThatIsLongerThanItsFirstLease` if leases do not grow. `TestNoRenewalRevivesAWriteThatWasRejected` fails if the rejection leaves the horizon alone. The tester's script passes.
