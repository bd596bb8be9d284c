# A proxy followed a copy that lacked what it had shown

State: fixed. The part about Watch was a known issue.

**Found by** an independent tester (a model), who checked the argument for [copies](../succession.md#what-is-left).

**How it showed.** In a simulation, a caller saw a revocation through a proxy: in a Watch or a watched check over HTTP, or as a read or lookup that found nothing. A copy from before the revocation then started, and the proxy allowed the user.

**Causes.** Over HTTP the proxy took only the first message's token, from a header. And a stream with no message had no token, but for a lookup over gRPC.

**Fix.** A node ends such a stream with the token of its head. The proxy reads the token of each message of a watch before it passes that on (`router/webtokens.go`). It follows the JSON's structure, since a context or a write's metadata may have the same keys. `encoding/json` would hold a whole message, of several megabytes.

**Cost.** The proxy looks at each byte of a watch over HTTP.

**Tests.** `TestWhatAWatchOverHTTPHasShownIsNotUndoneByACopy` and `TestWhatAnEmptyReplyHasShownIsNotUndoneByACopy`. `TestOnlyAMessagesOwnTokenIsFoundHoweverItIsCut` tests the new reader alone.
