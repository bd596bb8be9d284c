# AuthZEN ignored a token that was misspelt or misplaced

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** On a node that lagged, a revoked user was allowed when the token was sent as `context.pembaToken`, or beside the context.

**Cause.** The standard has unknown fields ignored, and only `context.pemba_token` was known.

**Fix.** `pembaToken` is heeded too. Any other field that holds a token gets the request refused, and a token is known by its value, so no spelling is missed. So does `fullyConsistent`, wherever it stands. An item of a batch now honours the batch's token as well as its own, which used to displace a newer one.

**Rejected.** Refusing names that begin with `pemba`. That misses `zedToken` and `token`, and would refuse a caveat's own `pemba_region`.

**Cost.** One more pass over each request. A caveat can take a token as an argument only if the request also heeds that token.

**Test.** `TestATokenIsHeededOrRefusedWhereverItStands` fails without the fix.
