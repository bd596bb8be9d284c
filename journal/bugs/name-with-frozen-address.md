# A client does not get past the frozen first address of a name

State: open. No fix has been built.

**Found by** a test of endpoints whose names change their addresses.

**How it shows.** A proxy was given a resolver of the test's own, and could reach only its endpoint. Each case was run once.

| The name | The first address | The proxy answered again |
|---|---|---|
| Is pointed at a second address | Is killed | After 0.1 s, or 0.4 s if the second is a restore |
| The same | Is frozen | After 4.1 s |
| Has both addresses, always in one order | Is killed | At once |
| The same | Is frozen | Not within 20 s |

**Cause.** Each connection resolves the name afresh, and takes the first address that accepts it. The kernel accepts for a frozen process.

**What is left to try.** A dialer that deals the addresses in turn. But gRPC ignores `HTTPS_PROXY` once it is given a dialer, so that would have to be done again by hand. A client that has learned its nodes' own addresses, and can reach them, has those to turn to.

**Tests.** `TestARouterTriesTheSecondAddressOfANameWhoseFirstIsFrozen` is expected to fail. `TestARouterFollowsAnEndpointsNameToAnotherAddress` shows the first row.
