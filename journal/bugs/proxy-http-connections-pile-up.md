# The proxy filled a balancer with connections that it never used again

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** With 300 callers over HTTP, behind a balancer that allows 100 requests on a connection, the proxy made 35 connections a second. It filled a balancer of 500 within 20 s, and checks then hung.

**Cause.** It knew only its newest connection, and forgot that once it had been full for a moment.

**Fix.** It keeps them all, and uses the newest that has room. Once one has fallen silent, it keeps only the newest, so that a request does not spend all its tries on connections to one frozen node.
The tester's case now takes 5 connections. With a round trip of 80 ms, 1,000 callers got 3,800 checks a second, where the tester had measured 570.

**Cost.** A request may be given to an older connection whose node has frozen, and lose a try there.

**Test.** `TestConnectionsThatHaveBeenFullAreUsedAgain` fails without the fix.
