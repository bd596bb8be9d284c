# Over HTTP/2, a JSON request that found no memory was called invalid

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** Of 300 large writes at once, over 80 got status 400, which callers do not retry.

**Cause.** The port's refusal reached the gateway as a failure to read the body. The port also charged every JSON call to the key's reads.

**Fix.** The gateway reports that refusal as its own, and the port takes the kind of account from the request's path.

**Test.** `TestABodyThatFindsNoRoomIsNotCalledInvalid` and `TestJSONOverHTTP2IsChargedToItsOwnKind` fail without the fix. The script passes.
