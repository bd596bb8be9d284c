# Deleting one widely shared document stopped the PostgreSQL example's outbox for good

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** After the deletion of a document with over 100,000 shares, no later move reached Pemba, so none revoked anything.

**Cause.** The deletion was one call, which Pemba refuses at that size, and delivery always began with the oldest row.

**Fix.** A document is deleted in rounds of 1,000: its parent, then its viewers, and then the rest, so no ban goes before its grant. And any row that Pemba refuses now holds up only its own document's rows.

**Cost.** A deletion takes at least three calls, where it took one.

**Test.** `TestAWidelySharedDocumentIsDeletedAndItsBansLast` and `TestAChangeThatIsRefusedHoldsUpOnlyItsOwnDocument` fail without the fix.

## Under a quota

An independent tester (a model), working on the clients, found that a deletion with more rounds than its key's `rate` never ended. Each delivery replayed the earlier rounds under their keys, and spent the quota before it reached a new one.
A document's id is not used again, so its rounds now have no stored key, and a delivery goes on from where the last stopped. It also waits out a quota, so later changes are not refused for it. `TestADeletionGoesOnFromWhereItStoppedAndWaitsOutAQuota` fails without this.
A second tester showed that the check which judges two tokens after a restart did not wait, so no move passed under `rate=2`. It now does (`TestTheCheckOfTwoTokensWaitsOutAQuotaToo`).
