# Costly watched checks passed for waiting ones, and stalled their key

State: fixed, but for checks that do not fit in memory.

**Found by** an independent tester (a model).

**How it showed.** A stream with 4,000 checks of 0.1 s each ended as unavailable, where the manual promises an error for each and that the stream goes on. The key's other stream was silent for 5 s, and an ordinary check of 1 ms took 4 s.

**Cause.** A hurried try that had queued 100 ms for a long pass counted as waiting for a peer. A stream makes 256 waiting checks at once, and never blames them. So they filled the key's queue, which made yet more tries wait.

**Fix.** A try that is given up while it is in a long pass, or queues for one, is costly. The stream now goes on, the other was silent for at most 1.1 s, and the ordinary check took at most 0.4 s, on crowded cores.

**What is left.** The script's second form, with two streams of 150 such checks, still ends both, for another cause. Eight such passes at once do not fit the key's memory on a node of 512 MiB, and the error says so. To run fewer for each key would let one stream hold up another, so we left it. It is a known issue with no expected failure.

**Cost.** None was measured.

**Test.** `TestAHurriedCheckThatQueuesForALongPassIsCostlyAndNotWaiting` failed without the fix.
