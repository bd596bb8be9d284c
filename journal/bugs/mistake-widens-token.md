# A mistake in one OIDC line gave its callers another line's access

State: fixed, before any release.

**Found by** an independent tester (a model).

**How it showed.** A read-only line for one account stood above a read-write line for a prefix. A typo in the first, or its removal, let that account write.

**Cause.** The first matching line won, and a bad line is skipped.

**Fix.** A token that matches several lines is refused, so nobody can come to rely on an exception.

**Cost.** One account under a prefix cannot be given less than the prefix has. List the accounts instead.

**Test.** `TestATokenGetsTheKeyOfItsClaimsOnlyIfItIsSound`.
