# A continuous backup whose key had a small rate took no base

State: fixed.

Found by an independent tester (a model).

It came with [the fix for narrow keys](follower-with-narrow-key-never-ends.md), and was never released.

**How it showed.** With `rate=5`, the backup ran for ever and saved nothing.

**Cause.** Three probes spent the quota before every try, and the real calls did not wait for more.

**Fix.** A backup's calls wait for as long as a refusal says, and polls give way meanwhile. Having only a refused poll back off failed: at `rate=2` the polls took every request, and were never refused.

**Cost.** With so small a rate, the backup trails by some seconds while a base begins.

**Test.** `TestAFollowerTakesItsBasesWithinAnyRate`.
