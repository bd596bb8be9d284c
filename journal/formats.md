# Gating formats

## The problem

The second version had a voter write a new kind of entry at the first keyed write. With one node and the leader upgraded, the other voters stopped at
that entry, and again at each start, and every region refused checks. Its nodes also handed out cursors that old ones refused: 63 pages failed in 30 s of
an upgrade that followed the docs. Each format had its own arrangement, or none.

## Where the level lives

| Option | Outcome |
|---|---|
| Each connection agrees on a level | Enough for peers' messages, but not for the log, tokens or cursors, which reach processes that are down now |
| A new kind of record | Not built. It needs a field in checkpoints, snapshots and each node's timeline. An old node retries a record that it cannot decode for ever, in silence |
| **The first byte of the placement** | It is already replicated, checkpointed and kept for each revision. A join conflicts with the raise, as with any placement. Both releases stop at an unknown first byte, and say "upgrade it" |

The last also cost no change to the store. Old voters do not read placements, so entries and snapshots take a new version from the raise on, and they stop there.
An old leader would commit a placement blindly, so its proposal has a version that an old voter cannot decode.

## Who says what they read

The design has each member tell the log. For nodes that would be a placement record for each restart, and each such record restarts imports and copies of slots.
So a steward asks all nodes, as it does before trimming, and proposes the raise against the placement that it asked about. Voters say it in their pings.
The price is that a node which is down holds the gate shut even if it was upgraded first. Status names it, and it can be removed.

## Two releases that say nothing

Silence gives level 1, but the first release's voters stop at a key and the second's do not. Refusing keys at level 1 would fail every write of the Go client
during an upgrade. We first told the two apart by the TLS handshake, on the word of a comment. The test with the real binary failed: both offer the same protocol.
A field that only the second's pings have does tell. A voter now refuses a log's first key while it knows of such a voter. Importers keep their own mark, for the same reason.

## The layout of lists

A schema's revision names a plan everywhere, so the layout must follow from the Schema record alone. Having nodes mark the schemas that they write, and a steward write
the old one again, leaves a time in which the level and the layout disagree, and two more writers to get right. The leader marks them instead, and repeats the schema
in the entry that raises the level.

Every node then reads its skeleton and rewrites its segments at the same moment. CHANGELOG.md has the cost. Spreading that over the cells would
need two layouts at one revision, and was not built.

## What the gate missed

Nodes give the Go client the placement, to route by, and so they gave it the format too. Released clients refuse any but 1. Every application built with one lost all its nodes
at the moment that an upgrade completed. The upgrade tests mixed the servers of two releases, but their clients were always the checkout's. It showed when the old docs' example was run, as built then,
against a new cluster. Clients are not members, so no gate can wait for them: they are now always sent format 1, and the upgrade tests run each release's client.

## A floor for upgrades

By the fourth release, every process had to work beside programs of three earlier ones. Two wrong answers could not be fixed while it did, since the old programs gave them:
[a retry that undid a revocation](bugs/first-release-upgrade.md), and [a deletion's count](bugs/deletion-result.md). So a rolling upgrade now starts only from 0388a78.

| How to refuse an older process | Outcome |
|---|---|
| Offer only `pemba.3` in the TLS handshake | Not built. The old process would report "no application protocol", which names no remedy |
| **Finish the handshake, and refuse the greeting in words** | We expected every old process to show the text. `pemba leave` does, but a running node logs only the loss of its link, and `pemba voter` says that no voter answers. So the new process logs it too, and its status names an old node |
| Name a `pemba.4`, and also refuse 0388a78 while the format is below 3 | Not built. 0388a78 reads everything of format 3 whatever is in force, so this would refuse a pair that works |

The floor is on programs, not on data. After a full stop, old data starts in its old format, and stays there while a member is down.
So a gate could go only if it guarded against an old reader, and nothing that is stored or held by a client takes its meaning from the level.

| Gate | Outcome |
|---|---|
| Newer schema syntax, tickets, expiries in proposals, the call for sizes, two kinds of cursor | Removed. Every peer reads them. The limit on an object's size now holds at an old format too |
| The old forms of an import's record and of a segment, when written | Removed. Both are still read |
| The second release's questions for lists; the refusal of a first key; the dismissal of a voter with no claim; reports that say no format | Removed. No such peer can connect |
| Versions of log entries, the layout of lists and so the skeleton, the form of idempotency keys and their index, epochs, authors, the audit trail, restores | Kept. The stored log's meaning depends on the level |
| The older orders of a lookup, and the names of an import's parts | Kept. A client may hold a cursor or a part's name from before the full stop |
| The mark by which a node says that it reads an import in parts | Still sent, since 0388a78 requires it |
| The commands' fallbacks for an old node's API | Kept. The backup before an upgrade may be taken with the new program |

## The floor rises to the fifth release

Four recorded faults needed a process of 0388a78 beside a newer one: [change-from-odd-number-loses-writes](bugs/change-from-odd-number-loses-writes.md), [assume-ignored-by-old-node](bugs/assume-ignored-by-old-node.md), [import-during-upgrade](bugs/import-during-upgrade.md), and the step through it in [first-release-upgrade](bugs/first-release-upgrade.md).
So a rolling upgrade now starts only from de224f49, at format 4.

We expected to refuse 0388a78 by its handshake, as before. But de224f49 had kept `pemba.3`, so the two greet alike.

| How to refuse it | Outcome |
|---|---|
| By the format in pings, proposals and reports | Not built. A subscription and a call for lists name none, so each service would need a guard |
| **Name a `pemba.4`, and speak `pemba.3` only if the format on this process's disk is at least 4** | One test, in the mesh. 0388a78 stops at the record of format 4, so a member of such a cluster is de224f49 |

A process with an empty disk knows no format, and takes either. It refuses new connections once it has learned a lower one, but keeps those that it has: an emptied voter may be replaying the old part of a sound log.
The rolling upgrade's tests no longer excuse refused imports.

## The floor rises to the sixth release

A rolling upgrade now starts only from 179c1c54, and the first leader raises older data. So most of the gates that were kept above are gone: see [old-programs.md](old-programs.md).
