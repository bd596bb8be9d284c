# A diff of a wide relation took memory as the square

State: fixed. It has no X number.

**Found by.** An independent tester (a model), working on the core.

**How it showed.** ExperimentalDiffSchema with 4,000 new subject types, in 104 KB, took 2 GiB outside every budget.

**Cause.** Each change to a relation's subjects holds the whole relation. The changes share it in memory, but the deprecated call copies its reply
through the wire form. Even measuring such a reply is quadratic.

**Fix.** A diff is refused once those changes pass 64 MiB, and every deprecated call is charged for its copy before it makes it.

**Test.** `TestADiffThatGrowsAsTheSquareIsRefused`. The tester's script passes.
