# Replacing a SpiceDB token between pages got the cursor refused

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** Page 2, with the token that page 1 had returned, got `FAILED_PRECONDITION`.

**Cause.** The cursor recorded a SpiceDB token as `fully_consistent`.

**Fix.** From the third cluster format on, cursors have a mode for it, which suits both kinds of token. Recording plain `at_least_as_fresh` was tried first. It let a SpiceDB token go on from a page that was not of the newest snapshot, and a test caught that.

**Cost.** None.

**Test.** `TestASpiceDBTokenMayBeReplacedBetweenPages`. It fails without the fix, and the script now passes. `TestCursorMustMeetItsRequestsConsistency` required the refusal for lookups, and now requires the page.
