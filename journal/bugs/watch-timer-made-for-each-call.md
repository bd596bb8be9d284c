# A test of garbage failed on a crowded machine

State: fixed.

**Found by** a developer (a model), when `TestChecksMakeNoGarbage/through_a_proxy` failed once at a load of 130.

**Cause.** A link made a new timer whenever it began to watch its node, which it stops doing after 50 ms with nothing owed. When the test's calls came further apart than that, each made one.

**Fix.** A link keeps its timer. The test is unchanged.

**Test.** With a pause of 110 ms put between its calls, that test failed before the fix and passed after it.
