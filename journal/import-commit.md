# One commit for an import of any size

## The problem

`pemba import` sent chunks of 500,000 rows as streams that each committed alone. With a ban on line 1 and its grant 1.5 million
lines later, the grant's chunk won the race, and the banned user was allowed meanwhile. One stream could not simply grow: it
lives on one node, and sends 8 bytes a row through the log so that the leader can find racing writes.

## Who remembers a load

A coordinator with a session would have to be replicated, or be lost with its node. So nobody coordinates: a part is staged
under an id that the server draws, the client notes the id, and any node can commit a list of ids after asking all nodes what they
hold. The client does not choose ids, since one reused for other rows would leave replicas different.

Durability is judged for all parts together. A node that lacks one part throws away its slots, so three parts that are each in a
majority of regions can be whole in none. The client then sends those parts again. Copying shares between nodes would spare it that,
but cells cut the slots differently, and the case needs failures in several regions during one load.

Abandoning a part only shortens its life to ten minutes. Removing it at once could take it from under a commit whose reply was lost.

## Racing writes, without fingerprints

| Option | Verdict |
|---|---|
| A Bloom filter in the proposal | About 10,000 writes fall in the gap, so it needs over 16 bits a row. Still a limit of size |
| Claim the imported relations | Safe, but any steady writes to them starve the commit |
| Replay the log against the parts | Narrows the gap to one round trip, and never closes it |
| Have writers look in the parts while a load is closing | A remote read on every write, and replicated state that must expire |
| Have the leader reject rival writes for a moment | My first plan, and unsafe. A rejection must hold for every copy of a proposal, and a resent copy would commit after the moment had passed, beside the node's retry |
| **Replay, then claim the relations, with the leader holding rival writes back in between** | Chosen. Safety rests on the claims alone, so the reservation is soft state that may end at any time |

The reservation was first timed by the log's time. That stands still after clocks are set back, so it now uses the leader's monotonic clock.

Replay must outrun the writes at any number of parts, and a seek in each of 400 parts for each update would not. The audit reads all
rows in order anyway, to find repeats, so it writes their hashes to a file: one read of 4 KiB for each update. The search for existing
rows is a second pass, so that the log can be followed during it and need not be kept for as long as the audit takes.

## At most once

A resumed run may come days later, past any window of the log's. So each store keeps the name of every load, with its revision, and copies
them with its timeline. The name is a hash of the run's nonce and the rows, so edited files are another load. A small import stays an ordinary
write, so that it empties no cache and Watch lists it, and carries its name as transaction metadata.

With `--overwrite`, two parts can hold one relationship at one revision. Tags are given in order of arrival, which differs between nodes, so
the lowest tag would have given different answers in different regions. The record's order is stored as a rank.

## Restore

I assumed that a schema with no rows allows nothing. `self - banned` allows everyone. Rows before any schema would let another schema be
written over rows that it does not admit, and one record for both would reach into every reader of the log. So a restore begins with the
same relations and `nil` permissions. That was not enough, and restore.md has what replaced it.

## Results

One node and its client shared four cores of a busy machine, so single runs differ by a quarter.

| | Before | After |
|---|---|---|
| 10 million rows, two runs | 22.7 and 20.8 s | 26.9 and 21.3 s |
| The node's CPU for them | 69 and 62 s | 70 and 55 s |
| The node's peak memory | 3.6 GB | 2.9 GB |
| 2 million rows over themselves | 7.8 s | 4.3 s |

Commits under writes to the imported relation and documents. Each succeeded at its first audit.

| Cluster | Rows | Parts | Writes/s, and updates in each | Commit | Writes' p50 and worst |
|---|---|---|---|---|---|
| One node | 10 million | 20 | None | 3.7 s | |
| One node | 10 million | 400 | None | 5.2 s | |
| One node | 10 million | 400 | 5,000 of 4 | 6.9 s | 3 and 22 ms |
| One node | 10 million | 20 | 10,000 of 2 | 6.6 s | 19 and 168 ms |
| One node | 10 million | 20 | 20,000 of 1 | 8.3 s | 1.5 and 12 s |
| One node | 10 million | 400 | 20,000 of 1 | 13 s | 7 and 29 s |
| Five regions | 2 million | 20 | 2,000 of 10 | 3.6 s | 271 and 613 ms |

At 20,000 separate writes a second the cores were full without any import: two runs of the writer alone had a p50 of 8 ms and of 640 ms.

## Not done

Each part becomes a layer of Pebble's level 0 at the commit, so reads are slow until they have been merged. With 400 parts, the first
check waited about 2 s for them to be linked in. Merging them before the commit would move that work, and double the disk.
