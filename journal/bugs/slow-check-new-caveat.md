# A slow check panicked on a caveat of a later schema

State: fixed. X118.

**Found by.** An independent tester (a model), working on the answers of checks.

**How it showed.** A check that ran for over 4 s failed with INTERNAL, if a new caveat came into use on a link of the skeleton meanwhile.

**Cause.** A pass asked only at its end whether the skeleton was still exact for its snapshot. Before that it could read a later link, and look its
caveat up in the older schema.

**Fix.** A pass asks at each pause and before each caveat, and begins again at once without the skeleton. So a long pass also loses at most the first
few seconds, where it used to run whole twice.

**Cost.** One more atomic load for each caveat.

**Test.** `TestASlowPassEvaluatesNoCaveatOfALaterSchema` panicked without the fix. The script passes.
