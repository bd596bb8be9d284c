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
