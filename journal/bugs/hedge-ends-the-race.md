# A hedge answered the proposal that was being raced

State: fixed. It was never released.

**Found by** `TestWritesGoRoundASlowLinkToTheVoter/loss` in the full checks.

**How it showed.** With 40% loss towards a node's voter, the slowest write passed 3.5 s in 45 of 72 runs. Before writes were hedged while a voter lags, it took 1.6 to 1.8 s.

**Cause.** A race is won if the original is still unanswered 400 ms after its copy. A hedge at 1 s answered it first, so the node kept its lossy voter.

**Fix.** A raced proposal counts as hedged with its rival, and the race answers it once it has ended. The slowest write then took 1.3 to 1.5 s in all of 60 runs. The test is unchanged.

**What we got wrong.** The change had landed after one passing run. A test on the simulated clock still depends on the order of goroutines.
