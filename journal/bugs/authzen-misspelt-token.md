# AuthZEN ignored a token that was misspelt or misplaced

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** On a node that lagged, a revoked user was allowed when the token was sent as `context.pembaToken`, or beside the context.

**Cause.** The standard has unknown fields ignored, and only `context.pemba_token` was known.

**Fix.** `pembaToken` is heeded too. Any other field that holds a token gets the request refused, and a token is known by its value, so no spelling is missed. So does `fullyConsistent`, wherever it stands. An item of a batch now honours the batch's token as well as its own, which used to displace a newer one.

**Rejected.** Refusing names that begin with `pemba`. That misses `zedToken` and `token`, and would refuse a caveat's own `pemba_region`.

**Cost.** One more pass over each request. A caveat can take a token as an argument only if the request also heeds that token.

**Test.** `TestATokenIsHeededOrRefusedWhereverItStands` fails without the fix.

## Three more places

An independent tester (a model), working on the clients, found tokens that were still ignored: an item's, at a call that reads no items; one under any field named `id`; and one of SpiceDB's. Items now count only at `evaluations`, and only the ids of a subject and a resource are exempt.
A token of SpiceDB's is refused in a field with `token` or `zookie` in its name. Its form alone is too common: by a rough count, one random base64 text in a million has it, and such a nonce would fail its request. The same test has the three cases.
