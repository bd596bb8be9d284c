# AuthZEN answered 401 to a sound token of a new signing key

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** The first token of a new key got 401, which callers do not retry, where other paths gave 503.

**Cause.** AuthZEN's paths turned every refusal of a key into `UNAUTHENTICATED`.

**Fix.** Only `PERMISSION_DENIED` is turned so.

**Cost.** None.

**Test.** `TestAuthZENCallsOnlyAFinalRefusalUnauthenticated` fails without it. The script passes.
