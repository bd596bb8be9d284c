# A sound signing key was dropped for the certificate beside it

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** Every token of a key whose `x5c` had a negative serial number got 401.

**Cause.** The library parses a key's certificates and thumbprints, which no check uses, and refuses the key for them.

**Fix.** Those fields are left out before the key is decoded.

**Cost.** None.

**Test.** `TestUnusualTokensAndKeysThatTheRFCsAllowAreAccepted` fails without it. The script passes.
