# Many small clients could overload a node until it answered nothing in time

State: fixed.

**How it showed.** 200 Go clients offered a node twice what it could take, and it answered under 1% of their checks in time. And when most checks preferred one of two overloaded nodes, some waited over a second.

**Cause.** A link refused checks only while it held 256. Between two nodes that were both behind, the router ignored the lengths of their queues.

**Fix.** A node says when it is busy, and a check goes to the shorter queue. [The proxy](../proxy.md#overload-again) has the figures.

**Test.** `TestASmallClientRefusesChecksOnlyWhileItsNodeSaysThatItIsBusy` has the client's side of the first. `TestOfferedTwiceWhatItsNodesTakeOfOneDocumentItDoesTheSame` fails without the second.
