# What 200 million relationships on real machines taught us

The final runs are in [runs-200-million.md](runs-200-million.md). This file is the first attempt, which reached 800,000 checks/s on 296 cores and cost about 250 core-hours.
[peak.md](peak.md) is the second, and corrects the claim below that two rounds cannot fit.

## The network sets the floor

We expected about 1.5 ms a round trip, so that three in series would fit in 10 ms. Under load it is about 3 ms with a long tail, and the
server that does no work misses 10 ms at 22,500 calls/s a node. Fewer packets helped (client-port.md), but nothing that keeps two rounds
can reach 10 ms there.

| Way to remove a round | Why not |
|---|---|
| The document's owner sends its folders too | It would hold copies of nearly all folders: 20% of the data, against a rule of 10% |
| The document's owner passes the request on, and the folder's owner answers the asker | Saves one hop of six. Not built |
| The client sends to the document's owner | Built for the Go client (client-routing.md). Standard clients cannot |
| A whole cell on one machine | Fits the letter of the rule that a node owns 30%, but wins by fitting everywhere. Not run |

## `deep` collapsed the cluster, twice

We had not timed `deep` on this engine before this run. At 2 million checks/s with the scenarios, nine checks in ten failed.

1. **Closures were voided by each re-nesting and derived again.** We had guessed 20 µs a derivation; it took 300 to 500. Worse, a check that had waited
   a round found the new closure younger than its snapshot, and walked 5,000 groups. Slower checks made that likelier. We considered deriving 64 roots at
   once with a mask for each vertex, but one re-nesting would then cost 64 unrelated hierarchies. Closures are now mended, and keep four versions (`9e6967b`).
2. **Mending read the changed group's list.** Once closures answer, nothing reads those lists, so a sharded node evicts them. Each re-nesting then
   dropped its closures after all. The graph now takes the edges from the log (`a1790e4`). After that the general walk left the profile.

The second fix brought a wrong allow, which the independent review found ten minutes later. Whether a cycle lay below the removed edges was
decided once for all closures, but mending a later one could load a cycle. Our property test had every vertex loaded early, so it missed it.

## Bytes

A node sent about 1 kB a check, most of it bundles of some 50 lists, of which 70% are empty groups with 36 bytes of key and revisions. A bundled list is
now named by its place in the lists before it (`a34a29e`). Nodes then sent about 700 bytes a check.

## Background fetches

Keeping the nesting above 50 million relationships takes 4 to 5 million fetches. In waves of 256 that took over 100 s. Waves of 1,536 made peers look slow, so a
fifth were hedged to another region. They are now 512, and never hedged.

## Left

- One node of a 7-wide cell sent 43 MB/s while its neighbours sent 16 to 20, under `hot-folder` and `deep`. We did not find out why.
- With 20,000 writes/s, compaction took a quarter of a 4-core node's time.
- When a whole region is slow, hedging adds to the load. Regions failed abruptly, not gradually.
