# A secret could not be replaced without repeating writes

State: fixed. X6.

**Found by** earlier tests and a reading of the journal and documents.

**How it showed.** A name could have only one secret, so a rotation without downtime needed a second name. Idempotency keys belong to a name, so a retry under the new one repeated a grant, and undid a revocation.

**Cause.** The key file refused a repeated name.

**Fix.** A name may have several lines, and docs/keys.md gives the three steps.

**Cost.** A name that is repeated by mistake is no longer an error. Its holders then share their idempotency keys and their name in the audit trail.

**Test.** `TestARetryAcrossARotationOfTheSecretIsNotAppliedAgain` fails without the fix.
