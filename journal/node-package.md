# The package for Node.js

## The problem

SpiceDB's library lacks covers, filters, changes and watched checks. It retries nothing, and leaves idempotency keys and tokens to each application. A trial with a Node.js backend had to call half of Pemba over HTTP, and had trouble with TLS.

## Options for Pemba's own messages

| Option | Verdict |
|---|---|
| Call them over HTTP | Rejected. It is a second transport, with its own TLS, retries and errors |
| Generate them from `proto/` | Rejected without a trial. The generator imports its own copies of SpiceDB's messages by path, and the official package exports those only through one namespace |
| Describe them to the official client's runtime by hand | Chosen. It is under 100 lines. They can drift from `proto/`, so the test sends and reads them against a real node |

## Decisions

- A write that is refused on its second try reports `UNAVAILABLE`, and not the refusal, since the first try may still be saved.
- A write's `Pemba-Not-After` goes by the caller's clock. The Go client uses the log's, which it learns from its check stream, and this package has no such stream. It leaves gathering and routing to the proxy.
- grpc-js sends an IP address as the TLS server name. Node.js 20 only warns of that. The package sends another name, and checks the certificate against the address itself.
- The test packs the package and installs it, so it needs the registry. It is a step of its own at the end of CI, because its watcher would give up on a starved node.

## Figures

One run on four busy cores, through a proxy to two nodes, with TLS and 112,000 relationships:

| | Time |
|---|---|
| One check after another | 2.2 ms each |
| A filter of 10,000 ids | 68 ms |
| The first answers of 50,000 watched checks | 1.2 s |
| 600 creations, each followed by a check in its session, while one node was killed | 1.7 s, with no error and no stale answer |
