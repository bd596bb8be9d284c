# A store for each test

## The problem

A team that tried Pemba had to write a harness that starts a server for each test. SpiceDB has `serve-testing`, where each bearer token is a store, and the suites of its client libraries depend on that.

## Options

| Option | Verdict |
|---|---|
| One node, with a hidden prefix on each token's types | Rejected without a trial. Every store would share one schema, one log and one set of limits, and prefixes would have to be hidden in every message and error |
| The reference evaluator behind the API | Rejected without a trial. It would be a second implementation of every call, and tests would not see production's errors |
| A whole node for each token, behind a reverse proxy | Rejected without a trial. A second hop has to pass on trailers, cancellations and the confirmed end of an import, which is most of `pemba proxy` |
| A whole node for each token, whose handlers one port calls | Chosen. It is about 330 lines, and 170 for the command and SpiceDB's flags |

The port replaces the token with one of two fixed keys, so a node does not depend on its token, and one can be started ahead.
Checks take the ordinary handlers, and not the fast paths, since those belong to one node's port.

## Idle stores

The plan was to drop idle stores. But a test that sat at a breakpoint would then find its store reset, with no error.
A node costs about 7 MB and 0.7% of a core, and its disk in memory only 13 kB. So an idle node is stopped, its disk is kept for an hour, and the next call starts it again.

The first version kept up to 200 nodes for 20 s, and dropped the least recently used. Two hundred idle nodes took 1.4 cores, and the process reached 4 GB.
A plain 2 s, with no order and no cap, is less code.

## Figures

These are single runs on four cores of a busy machine, with a file of one relationship. A test is a check, a write and a check.

| | Pemba | SpiceDB 1.56.2 |
|---|---|---|
| First call to the store that was started ahead | 4 to 8 ms | |
| First call to any other store, or to a stopped one | 58 ms | |
| 200 stores at once | 2.6 s | |
| First call, with 100,000 relationships in the file | 0.7 s | |
| 1,000 tests, eight at a time | 18 s and 1.8 GB | 5.2 s and 0.18 GB |

So SpiceDB's stores are far lighter. That is the price of a real log and a real store.
The nine tests of authzed-go 1.11.0's own client suite pass, with only their port changed.

## What failed

The first build crashed at the Go client's first check. The check stream's fast path took the port's batch for its node's own. It now leaves a message to its reader if the batch is another's, and a test uses the Go client.

Under that load, one check in ten that had no token did not reflect the write just before it. That is within the promises, and we left it, since a test should find a forgotten token.
