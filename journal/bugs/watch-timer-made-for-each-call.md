# A test of garbage failed on a crowded machine

State: fixed, for a test that takes under 40 s.

**Found by** a developer (a model), when `TestChecksMakeNoGarbage/through_a_proxy` failed once at a load of 130.

**Cause.** A link made a new timer whenever it began to watch its node, which it stops doing after 50 ms with nothing owed. When the test's calls came further apart than that, each made one.

**Fix.** A link keeps its timer. The test is unchanged.

**Test.** With a pause of 110 ms put between its calls, that test blamed the timer before the fix, and not after it. It still failed both times, for about five allocations a second in the codec, which count as garbage once its 400 runs take 40 s. They take well under a second on a quiet machine.
