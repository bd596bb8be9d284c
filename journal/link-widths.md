# Links of four to seven bytes

## The problem

A link took one word until 470 million objects, and two after that ([wide-skeleton.md](wide-skeleton.md)). Two words cost 6.5 B a tuple against 4.8, which is 195 GB at 30 billion.
A node learnt that it needed them only by reading 536 million objects and starting again. And positions ended at 240 GB of records, near 37 billion tuples.

## What was built

An edge takes as many bytes as its number and its lane need, from four to seven. `Edges` has a width in place of a flag, and a record is padded to a word.
`shapeFor` chooses the width, and a first reading asks the counts before it reads anything. It allows half as many objects again for subjects, which the counts lack.

| How a reader loads an edge | Verdict |
|---|---|
| Eight bytes, and a mask | Not built. It reads past the record, into words that the writer may be filling, so every array would need padding and the race detector an exception |
| The low words together, and the high bytes after them | Not built. Every merge and cut would handle two arrays |
| The first word and the last, which overlap, with no branch | Built first. A small graph's checks were 3% slower in three of three rounds (1,008, 1,058 and 1,073 ns against 974, 1,028 and 1,045), though no slower in three of four later ones |
| **The same, and the last word only if the width is over four** | Built. 938, 959, 1,020 and 1,224 ns, against 951, 1,000, 1,025 and 1,269 before the change |

Those are `tools/bigskeleton` at 10 million tuples, with the programs side by side on a very busy machine. Each is the 5th percentile of samples of 1,024 checks, since the medians varied by half.
The skeleton takes 4.87 B a tuple with four bytes, as before, and 5.41 with five.

A position has 38 bits, which reach 960 GB. The two new ones came from the hash in an entry, which now has 14. That matters only to a subject that is read from its list, and has over 256 memberships:
its filter lets through up to 6% of other objects, in place of 1.6%. Taking them from the weight would have made every record of 256 to 1,023 links a long one.

## Numbers of 34 bits: designed, and not built

Numbers still have 32 bits, which serve about 45 billion tuples. 100 billion have 9.3 billion objects. Five bytes hold 34 bits and a lane of six, an entry holds such an edge inline if its lane is under 16,
and with four [banks](first-reading.md) or more a cell of the dictionary holds such a number. What remains is to make `Vertex` 64 bits wide without slowing a small graph, which a busy machine could not have shown.

| Place | Change |
|---|---|
| `mostVertexBits`, `shelves`, `mostLaneBits` | 34 bits, 32,768 shelves and 20 bits of lane, so that a staged link still packs into 64 bits. `shapeFor` must ask for at least `VertexBits - 32` bank bits |
| The batch's `visit` | It stays 16 bytes if `listed` moves into `action` |
| The keys of `visited`, `sharedGates` and `Marks` | Two bits less for the owner, the scope and the set |
| `Userset` | It doubles, which costs searches, unless it becomes one word with methods. Measure this first, with `deep` and `mesh` |
| A hub's cell, and `relabelDemand.nominee` | Each packs two numbers into a word. A cell can hold the index of the group that led to it. The nominee can be two words, since it is only a hint |
| `relabelled.part` | 24 B a group in place of 16, unless it too drops its bank's bits |
| `list.Numbered` | It has 32 bits for a number. `Number` may give zero for a higher one, but then few lists would be numbered. So it needs a width too |
| The saved file | A new format |

`TestTheHighestNumbersAndLanesAreSearchedLikeAnyOthers` can start its numbers below 2^32 and 2^34. The generator's limit of 30 billion must rise too.
