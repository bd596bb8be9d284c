# A claim with a space could not be matched

State: fixed.

Found by an independent tester (a model), working on OIDC.

**How it showed.** No line of a key file could name a group such as `Platform Team`.

**Cause.** A line was split at every space.

**Fix.** A value may stand in double quotes. A quote that is not closed is a mistake in the file.

**Cost.** A value that begins with a double quote no longer matches that quote.

**Tests.** `TestAClaimInQuotesMayHoldSpaces` and `TestALineThatCouldLetInTooManyGivesNoKey`.
