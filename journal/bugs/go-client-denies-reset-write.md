# The Go client reported a saved write as refused

State: fixed.

**Found by** an independent tester (a model), working on the Go client.

**How it showed.** A balancer passed a write on, and then reset its stream with `ENHANCE_YOUR_CALM`. The client gave `RESOURCE_EXHAUSTED`, which promises that the write is not saved.

**Cause.** The client judged a try by its code alone. But gRPC makes codes out of resets and of HTTP's statuses, and a balancer can send any. The proxy passed such codes on too.

**Fix.** A refusal counts only if it repeats the write's `x-request-id`, as every answer of a node does. Package `outcome` has the rule for the Go client, the proxy and the commands. A write that gRPC cannot encode is now refused as invalid, where it used to be in doubt. [The design](../write-outcomes.md) has the options.

**Cost.** One more header on each write. It shows in logs as the request's id. A balancer's own refusal, as for a rate, is now `UNAVAILABLE` though the write was never passed on.

**Tests.** One table of 19 cases, in `internal/lab/lostreply`, is run against the Go client, the proxy over gRPC and HTTP, `pemba schema write` and the package for Node.js. Each fails it without the fix. `TestAWriteThatCannotBeSentIsRefusedAtOnce` covers what is never sent.
