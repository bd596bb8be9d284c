# Callers with no key could block every key's HTTP checks at the proxy

State: fixed.

**Found by** an independent tester (a model), working on the proxy.

**How it showed.** 600 connections sent headers and no body, and checks were refused for as long as they stayed.

**Cause.** The body was charged to the one account before any key was judged, and read with no deadline.

**Fix.** The proxy waits for the nodes' verdict on a key before it charges anything, and refused keys have an account of their own. A body that stalls fails after 30 s, as at a node.

**Cost.** None.

**Test.** `TestCallersThatStallBlockNoCheckOverHTTP` fails without the fix.
