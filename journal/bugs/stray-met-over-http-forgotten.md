# A stray that the proxy had met over HTTP was still followed in an outage

State: fixed. It is what [another fix](stray-taken-for-successor.md) first left.

**Found by** an independent tester (a model), working on that fix.

**How it showed.** The proxy's connection for HTTP was dealt a stray restore, and then the original. When the original later restarted, the proxy moved to the stray, which acknowledged a revocation.

**Cause.** Only a check stream's greeting counted as a meeting.

**Fix.** A connection for HTTP, a census and a standard call that strays now count too. Each then renews the stream, so that a greeting from the original condemns the stray at once.

**Cost.** One more connection for each such meeting. These meetings do not show whether the other cluster is a restore yet. So one that shares the endpoint while it is still empty is not followed later.

**Test.** `TestAStrayIsRememberedHoweverItWasMet` fails without the fix. It has no case for the standard call.

[Declared succession](../succession.md) has since replaced this code, and renamed its tests.
