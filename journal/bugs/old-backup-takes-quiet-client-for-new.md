# After a restore, one client's revocation was taken for another's retry

State: fixed.

**Found by** an independent tester (a model), working on backups.

**How it showed.** `app` revoked Eve under the key `offboard-eve`, and she was granted again. The restored cluster lacked `app`. There `web` sent the same request under the same key. It was acknowledged, and Eve stayed allowed.

**Cause.** A match under another name counted as a retry if that name was gone and the caller's was new. An earlier release's backup names only those who wrote while it followed, so a quiet client looked new. So did one that was added after the base.

**Fix.** Such a match is always refused, with an error that says what to do in either case. To mark the backups whose names are incomplete would have been the narrower fix, but a client that really is new can send the same request too, and nothing tells it from a renamed one.

**Cost.** A renamed client's retry gets an error where it got a token. A quiet client that the backup does not name is refused such a request even if no name has changed.

**Test.** `TestANewClientsRevocationIsNotTakenForAGoneOnesRetry` fails without the fix. [Three tests](../replaced-tests.md#a-renamed-clients-retry) required the old rule.
