# Two methods with one name ended a node's metrics until a restart

State: fixed.

**Found by** an independent tester (a model), working on memory and limits.

**How it showed.** After refused health watches, or both versions of reflection, `/metrics` gave 500.

**Cause.** A method's label is the last part of its name, which two services can share. Prometheus's handler fails the page for a repeated series.

**Fix.** Methods with one label are added up, and the handler serves the rest if any series is bad.

**Cost.** None.

**Test.** `TestMethodsOfTwoServicesMayHaveOneName` fails without the fix.
