# An explanation lost the ban that decided, and the status page rounded integers

State: fixed. X15.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** Among more than 16 parents or groups, the one that a ban or a false condition closed was left out of a denial's trace. The explain box sent 9007199254740993 as 9007199254740992, and so asked another question.

**Cause.** An operand keeps 16 ways, and all that lead to a denied set looked alike. The page read the context with `JSON.parse`.

**Fix.** Each denied set that may hold a ban or a condition is checked again leniently, as if no ban applied and every condition held. Those that then hold are kept first, and have their own budget of sets. The page sends a large integer in the exact form that the Go client uses.

**Cost.** A denial's trace takes up to twice the checks.

**Test.** `TestATraceFindsTheBanOrConditionAmongManySiblings` fails without the fix. The page's script, `testdata/explain.js`, runs under Node.js; no browser was used. There is no separate script for this bug.
