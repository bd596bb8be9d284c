# With halos, a check through 7,000 folders was refused after 30 s

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** The lists along the chain came to over 2 MiB. 600 levels took 20 ms, and 3,000 took 10 s.

**Cause.** A pass could take only 2 MiB from the halo, and then lacked lists that its own node had. The passes that go ahead each got a new 2 MiB, so they fetched next to nothing.

**Fix.** A long pass takes 2 MiB at a time, for as long as its key's budget allows. Each is charged before it is allocated.

**Test.** `TestALongPassTakesAllThatItNeedsFromTheHalo` takes 246 passes without the fix, and at most five with it.
