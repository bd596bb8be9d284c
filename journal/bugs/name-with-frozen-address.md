# A client does not get past the frozen first address of a name

State: fixed.

**Found by** a test of endpoints whose names change their addresses.

**How it shows.** A proxy was given a resolver of the test's own, and could reach only its endpoint. Each case was run once.

| The name | The first address | The proxy answered again |
|---|---|---|
| Is pointed at a second address | Is killed | After 0.1 s, or 0.4 s if the second is a restore |
| The same | Is frozen | After 4.1 s |
| Has both addresses, always in one order | Is killed | At once |
| The same | Is frozen | Not within 20 s |

**Cause.** Each connection resolves the name afresh, and takes the first address that accepts it. The kernel accepts for a frozen process.

**Fix.** A client already began further connections to an endpoint while the first was silent. Those now take the name's other addresses in turn, for gRPC and for HTTP, and certificates are still judged by the name.

**Rejected.** A dialer for gRPC, which then ignores `HTTPS_PROXY`. And gRPC's own resolver for every connection, which would break callers whose dialers take names that DNS does not know.

**Tests.** `TestARouterTriesTheSecondAddressOfANameWhoseFirstIsFrozen` holds the fix. `TestARouterFollowsAnEndpointsNameToAnotherAddress` shows the first row.
