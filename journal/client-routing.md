# Where the Go client sends a check

## The problem

A check takes the fewest rounds at the node that owns its resource. But slots come from a hash under the cluster's secret,
which also keeps names from being made to collide, so a client must not have it.

## The options

1. **Any node**, as standard clients do.
2. **The client's own hash of the resource** (commit 170f901). The guess was that this would be nearly as good as the owner:
   each node would keep copies of only its share of the hot resources.
3. **Hints.** A resource's first check goes by option 2 and asks for the slot. The client remembers it, in a
   direct-mapped table of a million entries, and routes by the placement from then on.
4. **The true owner every time.** Measured as the limit, with a throwaway build that gave the client the secret.

## Measurements

One region of 8 nodes in two cells, 4 million relationships, `pemba bench --client stream --rate 100000 --write-rate 500`:
four clients that started with no hints, 10 s of warm-up and 5 s measured. Two runs each agreed within 1.2 points.

| Checks that took | No round | One | Two |
|---|---|---|---|
| Any node | 32% | 51% | 17% |
| The client's own hash | 40% | 46% | 14% |
| **Hints** | 49% | 42% | 9% |
| The true owner | 61% | 38% | 0.8% |

The machine was overloaded by other work, so latency and CPU time from these runs mean nothing, and are not given. That fewer
rounds make the top rate higher is expected, not shown.

The guess behind option 2 was wrong. A node keeps few copies, so most documents miss however they are spread, and a miss on
the document is what makes the second round: its folder is not known until it arrives. Hints remove that for every resource that
a client has seen before. They had closed half the gap after 15 s, when each client had seen about 375,000 checks.

## What was left

Option 4 can be had soundly: take a slot's 12 bits from a second hash, under a key that clients may know, and the rest of the ID from
the secret one. That changes every stored ID, and adds a hash to each ID that any node computes, for all clients, to help only this one.
Hints cost standard clients nothing. At 30 billion relationships they will help less than here, as fewer resources repeat, and the
second hash would then be worth measuring.

A hint does let the holder of a key learn a name's slot, one check at a time. It cannot be used to make IDs collide.

## Knowing every owner

The figures in this section and the next are from the work that commit 3be771b records.

Hints left a quarter of checks with a round at 40 million relationships, and a trial that knew every owner took a third off p99. There were two sound ways.

| | A second hash for the slot | A credential for the hash key |
|---|---|---|
| Who can route | Every client | A client whose routing key has `route` |
| Who can aim names at one node | Every client, with a few tries for each name | That key's holder |
| Who can crowd a table, or look for two names with one ID | Nobody: 116 bits stay secret | That key's holder |
| Cost of a check | One more hash for each name, on every node: about 0.1 µs of 1 to 3 | None on the nodes |
| Migration | Every ID changes, so every row is rewritten and nearly all move to another node. At 30 bytes a relationship, that is 900 GB for each cell at the target's size. A mixed cluster would need both placements at once | None |
| Can be taken back | No need | Only by restoring into a new cluster |

The second hash was not built. It is the better end state if untrusted machines must route, but it costs a copy of the whole store, and it gives everybody the easiest of the abuses.

The credential was made as small as it can be. A slot depends on all 128 bits of the hash key, so no lesser secret gives it. The key that signs tokens is another, and is not sent.
`route` is in neither `read-only` nor `read-write`, permits no other call, and travels in a header of its own, beside the key that makes the calls.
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
