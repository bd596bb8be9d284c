# Many workers that deleted by one filter made each other give up

State: fixed. Suspected, and then shown in the work on the fourth version.

**Found by** an independent tester (a model), working on the core.

**How it showed.** Of 128 concurrent partial deletions with one filter, about 47 were ABORTED.

**Cause.** All claim the same first rows, so each commit costs every other an attempt, and there were only 24.

**Fix.** A request goes on for two minutes, however many attempts that takes, and keeps its place in the order.

**Cost.** A request that can never commit takes two minutes to say so, or until its deadline.

**Test.** `TestManyWorkersMayDeleteByOneFilter` fails without the fix.
