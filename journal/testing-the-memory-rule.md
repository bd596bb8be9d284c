# Testing that calls are charged for what they hold

**The problem.** Nine bugs took a node far past its memory, each through a call that held something which it had not been charged for. A test for each would miss the next.

**What was chosen.** Two tests of the rule itself.

- `lab/e2e/heap` makes each call four times at once, stalls before it reads the replies, and compares the most that the heap held with the most that the budget had given out. It fails past twice the charge and 24 MiB.
  Bad input is made from the descriptors of every method: for each list that a request can hold, a message with 200,000 empty items in it. Legal calls go over a deep, a wide, a public and a densely conditional folder, and over a schema of 10,000 types. A method with no legal call fails the test, unless it is listed with a reason.
- Every test's cluster checks, as each node closes, that no account and no quota still holds anything, and that no call panicked.

**What they found.** [A lookup kept every context](bugs/lookup-keeps-contexts.md), and [traces had no bound](bugs/bulk-traces-unbounded.md). No existing test leaked a charge. Bad input held at most 1.8 times its charge.

**What failed.**

- Go's collector counts as live all that is allocated while it marks. The test therefore starts itself again with `gcstoptheworld=1`, which `//go:debug` cannot set.
- Leaving collections to the collector hid any growth of under a quarter of the heap. The test now collects for half of the time.
- Sampling the charge could miss its peak on a busy machine, and so fail a sound call. The budget keeps its own peak.
- The first call after a load seemed to hold 55 MiB, which was the skeleton being built. A call now fails only if it holds too much three times in a row.
- A write that is with the log ends a little after its node has closed, and looked like a leak.

**What it cannot see.** The heap is known only at each collection, so a peak that is shorter than one may go unseen. It compares peaks, so it passes a charge that comes late. A deletion is real only the first time, when it held up to 2.7 times its charge, with the store's and the log's copies on their disks in memory. It uses one node, so it misses what calls to peers hold. It does not run under the race detector.
