# Rolling upgrades start from version 7

## The problem

Half-way through a rolling upgrade from version 6, its processes could give three wrong answers that no newer program could prevent. A node [ignored an assumed ban](bugs/assume-header-injection.md), or [overwrote a schema whatever its condition](schema-parts.md). A voter [took partial idempotency keys for complete](bugs/partial-keys-pass-for-complete.md).
The guards around them had costs of their own, such as [an extra call for each conditional write](bugs/conditional-write-never-fits-rate.md). So a rolling upgrade now starts only from b3cafb46 at format 6, and format 7 is open.

## Telling version 6 from version 7

Both name `pemba.4` in the handshake, and greet alike. [That had happened before](formats.md#the-floor-rises-to-the-fifth-release). This version names `pemba.5`, so the next will not have the problem.

| Option | Outcome |
|---|---|
| Only raise the oldest format that is served | Not built. An upgraded voter would join the old ones, and once elected would raise the format and stop them all |
| Ask the peer for a method that version 6 lacks | Not built. A process that dials in gives no address to ask at |
| Raise old data straight to format 7, and accept `pemba.4` only at format 6 | Not built. It would also refuse version 7's commands once an upgrade had ended |
| Accept `pemba.4` only if this member's disk has format 6 or later, or is empty | Built. Version 6 stops at the record of format 6, so a member of such a cluster is version 7 |

A member that is upgraded by mistake is thus alone, and logs why, while the old ones go on. After a full stop, the first leader raises the log to format 6. A forgotten process of version 6 can then connect, but stops at that record and says "upgrade it".

**Two wrong guesses.** We took a disk of format 5 for proof of an old cluster, but it [may be half-way through a refill](bugs/refilling-voter-refuses-version-7.md). Such a member now asks the voters.
And we first took the format from the node's head, as version 6 had. But a node now has no head until it has reached the log, so it would have taken every disk for an empty one. It reads the store's checkpoint too.

**What is left.** A voter with an empty disk that joins a cluster of version 6 keeps the connections that it made while it knew no format. If it is elected, it raises the format, and the old processes stop with their message.

## Clients and commands

They are not members, so the mesh does not refuse them.

| Who | Beside a node of version 6 |
|---|---|
| The Go client and the proxy | They refuse it at the greeting, which lacks the cluster's ID. They send only `Pemba-Assume-Base64`. A response that does not confirm that header, or a schema's condition, is an error |
| `pemba schema write --read-at` | It is not greeted, so it still asks with a read first |
| `pemba voter override` | It names the voter that is too old |
| `pemba backup` | It works, since the backup before an upgrade may be taken with the new program |

Nodes still read `Pemba-Assume` if it comes beside the other header, as version 7's manual advised and its Go client does. Dropping it unread could ignore a ban.

## What went, and what stayed

The override's old method, the gates on format 6 in the watermark, promotions, revocations, the merging of imports' names and the copying of skeletons, the two refusals in the API, the strict order of lookups, and the clients' extra call and second header.

What reads old data stayed: the key index in Pebble, the store's migrations, and the merging of names itself. So did the voter's care for a peer that does not say which keys it lacks, since a forgotten voter can answer before it stops.
The writer's code for segments with lists, `Budget.TakePeak` and `ImitateTCP` are reached only by tests, which need them.

## The tests of the upgrade

With the seven releases' own programs, on two to four busy cores, every test of `.ci/upgrade` passed once. That includes the rolling upgrade from b3cafb46 in three orders, under load.

The independent judge's `-old` was written for version 6, and held back every call that version 7 had added. A copy was changed so that it holds back none:

- From the start of the run, and so through old and mixed clusters, it now sends conditional schemas, teams' parts, erasures, reduced tokens, tokens of a time, watched checks, `Pemba-Not-After`, and `Pemba-Assume-Base64` by itself.
- It removes a key and has that confirmed, and its key file has the teams' keys.
- A filtered audit is no longer excused for leaving out a change of schema during the upgrade.

No rule was loosened. As before, decision logs are judged only from the end of the upgrade. Our first copy still left the teams' keys out of the file, and its run reported their 593 refusals and nothing else.

Each run had four minutes of faults, on four crowded cores.

| Seed | Cluster | Outcome |
|---|---|---|
| 1 | 3 regions of 3 nodes | Passed |
| 2 | 5 regions of 2 nodes | No violation, but the time ran out before every member was upgraded, so the judge gave no pass |
| 3 | 3 regions of 4 nodes in 2 cells | Passed |

These runs, and those of `.ci/upgrade`, were made before a refilling member learned to ask the voters. The two tests of version 6 passed after that too.

**Seed 2 was then given six minutes, so that its upgrade could end, and failed with one violation.** A preview of an undo, on an upgraded node of the mixed cluster, listed 634 relationships where the judge wanted 635 at the nearest snapshot. Nothing was written.
An independent tester (a model) then found that [the product was right to skip it](checking-the-later-fixes.md#the-judge). The seed was not run again.
