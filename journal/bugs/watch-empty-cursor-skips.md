# A Watch with an empty cursor silently started at the newest revision

State: fixed. Found in the work on the fourth version.

**Found by** an independent tester (a model), working on the core.

**How it showed.** A consumer whose saved token was empty got a healthy stream that lacked every change since its real position. SpiceDB refuses that request.

**Cause.** The code asked whether the token was empty, and not whether the cursor was there.

**Fix.** A cursor that is there must be a token.

**Cost.** A client that sends an empty cursor to mean none must leave the field out.

**Test.** `TestAWatchRefusesACursorThatIsEmpty` fails without the fix.
