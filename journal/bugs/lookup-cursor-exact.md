# A lookup at an exact snapshot refused its own cursor, and took one that made it omit ids

State: fixed. X120.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** Pinned to its second page's token, LookupResources served one page and refused the next. The first page's cursor was accepted with any later `at_exact_snapshot`, and the lookup ended without ids that were allowed there.

**Cause.** A cursor held one revision, that of the walk, and the rule for lookups raised it to whatever the request named.

**Fix.** A position among resources also says how much later than the first page it was given. `at_exact_snapshot` must name the snapshot of the cursor's own page, in LookupSubjects too, as the table in docs/tokens.md always said. Earlier releases ignore the added bytes, so no format gates them.

**Cost.** A byte or two in each cursor. A cursor that an earlier release gave on a later page can be pinned only to the first page's snapshot.

**Test.** `TestALookupCanBePinnedToItsCursorsOwnPageAndNoOther` fails without the fix. `TestCursorMustMeetItsRequestsConsistency` had required the wrong acceptance, and now requires the refusal. The script passes.
