# An interrupted `zed backup create` could not be resumed

State: fixed. X127.

Found by an independent tester (a model), working on compatibility with SpiceDB's tools.

**How it showed.** Every further run failed with `FAILED_PRECONDITION`.

**Cause.** zed begins with `at_exact_snapshot`, and resumes with the cursor and no consistency. That was taken for `minimize_latency`, which the cursor did not come from.

**Fix.** A read or export with a cursor and no consistency goes on at the cursor's snapshot. A consistency that is stated is checked as before, and lookups are unchanged.

**Cost.** None.

**Test.** `TestCursorMustMeetItsRequestsConsistency`, which fails without the fix. The script passes with zed 1.2.1.
