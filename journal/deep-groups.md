# Deep groups without a skeleton

## The problem, and how we knew

A [result](subproblems.md) stops at 16 KiB, and a group of `deep` or `mesh` has thousands below it. In `mesh` a node's own groups also lead to most others, so its [halo](halo.md) would grow with the whole.
With 12 million relationships on 48 small nodes, every halo was full, and the cell answered 82 of 100 checks a second.

All figures are single verified runs, in which the 48 nodes shared four cores of a busy machine.

## A few hierarchies: the asker searches its own halo

A node that owns a part of a hierarchy already has nearly all that lies below its top few levels. So the result covers the top, and the asker goes on in its halo. We had planned to copy such hierarchies on purpose,
and to label them. Neither was built.

| `deep`, at 1,500 checks a second | Cores | Over two rounds |
|---|---|---|
| Without the scenario, through the proxy | 2.55 | 0.00% |
| Walking the halo's lists, direct | 3.46, saturated | 1.00% |
| Searching by numbers, in breadth, through the proxy | 3.50, saturated | 0.06% |
| The last first, 16 at a time with prefetching, and stopping at a proof, through the proxy | 3.05 | 0.00% |

**We guessed that numbers alone would make it cheap.** The first search took about 9 ms, nearly all of it waiting for memory. It now takes about 3. Labels would end most denials at once, and are the next step.

## Many hierarchies: homes

| Option | Verdict |
|---|---|
| A cap on what a halo follows below one group | Not built. With one group in 48 as a root, even five levels reach nearly all of `mesh` |
| The home is the least ID below a group | Not built. Groups near the bottom would have many different homes, about ten copies by arithmetic |
| One label for each connected hierarchy, and homes read a group when first asked | Built, but replaced before it was committed. A cold home took too long, so askers read lists, which slowed the homes further. It answered 471 of 800 a second |
| **The same, and owners introduce their groups to the homes** | Built. All halos together have 898,508 lists, for about 900,000 groups. It answered all of 800 a second, and none took over two rounds |

**Falling back to lists made overload last.** At first a check read lists whenever its home was late. A cell that began cold at 800 a second failed half of them, and did not recover.
A late home now costs time or a refusal. The same start then failed none after the warm-up, and the cell recovered from four times the rate.

It answered 1,472 of 1,600 a second. With room for the skeleton, the same cell failed no check at 8,000, and 0.6% at 16,000. So it holds about a tenth.

## Left

- A cell learns that a type is tangled by filling a halo with it. Labels and such halos are not saved, so that happens after each start of the whole cell.
- Labels never rise and are never forgotten, and one hierarchy must fit in one node.
- Searches go by calls, and not on the links that checks use. A home's load follows its luck: the busiest node took 2.3 times the median.
