# `--can-stop` answered from a report that began before it was asked

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With a status page open, one voter of three was stopped, and `--can-stop` then allowed a second. That stopped the cluster.

**Cause.** A request joined any report that was being made, which may have asked the voters seconds before.

**Fix.** Requests share only a report that has not begun. While another is being made, that waits 250 ms for more of them.

**Considered.** Waiting for the running report to end could take two reports' time, which is more than the command's 15 s.

**Cost.** Up to 250 ms while someone else asks, and up to four reports a second from one node that overlap.

**Tests.** `TestAReportIsNoOlderThanItsRequest` failed before the fix.
