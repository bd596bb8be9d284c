# `Grpc-Timeout` over HTTP gave `UNKNOWN`

State: fixed.

**Found by** two independent testers (models), working on the proxy.

**How it showed.** A call over HTTP that ran out of time had the code `UNKNOWN`. Once the proxy spoke [HTTP/2](key-sent-without-proof.md) to the nodes, a malformed timeout was ignored through it.

**Cause.** The gateway calls handlers directly, and returned a context's own error. The HTTP/2 port took the header for gRPC's, and did not pass it on.

**Fix.** The port passes it on, and the gateway gives `DEADLINE_EXCEEDED`.

**Cost.** None.

**Test.** `TestACallThatRunsOutOfTimeSaysSo` fails without the fix.

## Through the proxy over HTTP/2

The [test of every way in](../ways-in.md) once got a reset in place of `DEADLINE_EXCEEDED`. The port of HTTP/2 still ended such a call at its deadline, as if it were gRPC. So the proxy could cut off the node's own report of that deadline.
The port now leaves the header to the gateway, as it does over HTTP/1.1. It was a race, which `TestEveryWayKeepsItsDeadline` showed in about one run of 30, and in none of 300 after.
