# Teams own their part of the schema

## The problem

In a trial as a platform team's central service, every team's job needed power over all types. Two jobs each read, edited and wrote the schema, and one silently removed the other's ban.
[The manual](../docs/teams.md) has the result: keys that own a part, conditional writes, and differences in the audit trail.

## Where the merge happens

| Option | Outcome |
|---|---|
| In the client, with a conditional write and a loop | Not chosen. Every job would still hold a key for all types, and zed could not do it |
| In the voters, from a record that has only the part | Not built. Voters would compile schemas, and every reader of the log would need a new format |
| On the node, in each attempt of the write | Chosen. The log already rejects a proposal if the schema has changed since its snapshot. The record is an ordinary whole schema, so backups, watches and version 6 read it as before |

A node merges one part at a time, because only the first of several merges with one schema can commit. Nodes still race each other, and the loser merges again.
A merge splices text, and does not print the tree, so that others' bytes cannot change. The lexer is told where each piece came from, so an error has the line of the team's own file.

## What counts as altering another team's permission

| Option | Outcome |
|---|---|
| Refuse only what no longer compiles | It lets a team drop a ban from a permission that another's arrow follows, or remove the arrow's target |
| Compare answers on the stored relationships | It takes a minute and samples, and says nothing of the next write |
| The rule of `pemba schema plan` | It takes `a + new_relation` for `a`, since nothing is stored in a new relation. That is true for a moment only |
| Everything that another team's member depends on is defined as before, but for order | Chosen. It is linear, and follows both schemas, because an arrow can also gain a target |

It refuses some harmless changes, such as allowing one more type of subject. And a team that begins to depend on a permission freezes it for its owner. A key for both parts overrides that.

**A wrong guess.** We compared caveats by their standard layout, as DiffSchema did. An independent tester (a model) found that `-(a.b)` and `(-a).b` have the same layout: see [the bug](bugs/caveat-layout-hides-change.md).

## Nodes of version 6

Such a node ignores an unknown header. Confirming in the response, as for assumed relationships, is too late for a write. So the command, the proxy and the Go client first send the header with a call that only reads.
A node confirms it only at format 6, where no earlier node can save anything, so it does not matter which node then gets the write. Nothing can stop another client that calls an earlier node directly, which can only notice.
The key's limit needed nothing, since version 6 rejects that line of the key file. Both were run against the program of 179c1c54.

## The audit trail

The difference is computed when the trail is read, from consecutive records, so a write pays nothing. A restored trail has no schemas' texts, which an existing test showed. The restore now computes each difference and passes that on.

## Figures

Three nodes, three voters and a proxy with TLS shared four cores, on a busy machine. The large schemas were random, with up to six roles, an arrow and a ban for each type, and nothing was tuned to them.
Half of the twenty deploys used zed 1.2.1, and a quarter went through the proxy. Each range is of all runs.

| Schema | One whole write | One part | 20 whole writes in turn | 20 parts at once |
|---|---|---|---|---|
| 21 types | 53 to 79 ms | 60 to 86 ms | | 0.53 to 0.69 s |
| 1,000 types, 346 KB | 0.26 to 0.42 s | 0.27 to 0.41 s | 7.4 s | 6.0 to 8.1 s |
| 8,000 types, 2.8 MB | 1.3 to 2.4 s | 4.1 to 5.3 s | 57 s | 73 to 103 s |

Most of the time is every node's preparing of the new schema. The merge alone took 0.9 ms at 10 types, 59 ms at 1,000 and 0.65 s at 10,000 (`BenchmarkMerge`). Listing five changes of the largest schema in the trail took 9 to 12 s.

**What failed.** At 8,000 types the proxy took its only node for down, and in two of three rounds two or three of the twenty commands failed with `UNAVAILABLE`. zed retried, and `pemba schema write` did not.
It now does, under one idempotency key, and in two further rounds all twenty survived. Preparing only what a change touches would remove the cause, and was not built.

We also stored a whole schema in its mended form, which the simulator's comparison of the log with each request caught. It is stored as it was sent again.

## Details that the manual leaves out

- In the write of a part, the text of every other declaration stays as it is, byte for byte. The team's declarations are kept together, where its first declaration was.
- Calls that only read ignore `Pemba-Schema-Read-At`. Any other change refuses it with `INVALID_ARGUMENT`.
- A node of version 6 ignores `Pemba-Schema-Read-At`. So until `pemba status` shows format 6, upgraded nodes refuse the header with `UNIMPLEMENTED`. `pemba schema write`, an upgraded proxy and the Go client ask a node first, and refuse in the same way without sending the write.
- Another client that calls a node of version 6 directly has its write made unconditionally. It can tell, because only a response that heeded the header has `Pemba-Schema-Checked: true` (over HTTP, `Grpc-Metadata-Pemba-Schema-Checked`).
- A write of the same text may count as a change for a conditional write.
