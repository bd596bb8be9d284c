# Additions to journal/client-routing.md

# Where the Go client and the proxy send a check
## What hints left

## Knowing every owner

Hints left a quarter of checks with a round at 40 million relationships, and a trial that knew every owner took a third off p99. There were two sound ways.

| | A second hash for the slot | A credential for the hash key |
|---|---|---|
| Who can route | Every client | A proxy whose key has `route` |
| Who can aim names at one node | Every client, with a few tries for each name | That key's holder |
| Who can crowd a table, or look for two names with one ID | Nobody: 116 bits stay secret | That key's holder |
| Cost of a check | One more hash for each name, on every node: about 0.1 µs of 1 to 3 | None on the nodes |
| Migration | Every ID changes, so every row is rewritten and nearly all move to another node. At 30 bytes a relationship, that is 900 GB for each cell at the target's size. A mixed cluster would need both placements at once | None |
| Can be taken back | No need | Only by restoring into a new cluster |

The second hash was not built. It is the better end state if untrusted machines must route, but it costs a copy of the whole store, and it gives everybody the easiest of the abuses.

The credential was made as small as it can be. A slot depends on all 128 bits of the hash key, so no lesser secret gives it. The key that signs tokens is another, and is not sent.
`route` is in neither `read-only` nor `read-write`, permits no other call, and is used only for a stream that asks for the hash key, which the Go client never does.
A table from resources to owners would reveal less, but at even 2 bits a resource it is about a gigabyte for each proxy, and new resources would still miss.

What its holder can do, plainly: with a way to get ids of their choosing written, fill one node, or slow a part of its tables. SipHash is not meant to resist collisions under a known key, so
we assume only the generic bounds: 2^64 hashes for two names of their own with one ID, and 2^128 over the number of objects to match an existing one. A better attack on it would lower those.

## Which cell

With two cells a resource has two owners. Where a node has no room for all subjects, the choice matters. Eight nodes in two cells, 4 million relationships, `--memory 32MiB`, 30,000 checks/s
through the proxy, after 10 s of warm-up. The first row reproduced the 42% that real machines had shown at 200 million.

| The cell is chosen | Checks that took a round | Nodes' cores |
|---|---|---|
| By the resource, under each proxy's own seed (commit 644a668) | 39.3%, 40.0% | 2.5, 2.4 |
| The same, but preferring a cell in which one node owns the subject too | 29.8% | 2.5 |
| **That preference, and otherwise by the subject, alike on every proxy** | 22.3% | 2.3 |

The last halves the subjects that each node is asked about, so its copies go twice as far. It also spreads one hot resource over the cells. The price is that a job which checks
for one subject alone uses mostly one cell.

Those runs had one proxy, which hid a mistake: each proxy numbered the cells from a start of its own, so several did not agree. It was found by reading, and a test now runs twelve.
