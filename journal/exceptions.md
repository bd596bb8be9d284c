# The manual's exceptions and contradictions

A reading of the manual at 0d57b4c, by a model that had not written it, found 18 exceptions to the promises and 16 places where documents contradicted each other or the requirements. This is how each was settled.
A name links to the file of that bug.

## Exceptions

| | The exception | Now |
|---|---|---|
| 1 | A write that failed may be saved, and a retry without a key can undo a revocation | Stays: a lost reply cannot be told from a lost request. But [a refusal is now definite](bugs/refused-write-lands.md), and [an old try cannot land late](bugs/acked-write-applied-twice.md) |
| 2 | A key lasts a day only below 40 writes a second | [Mended](bugs/keys-forgotten-early.md), up to a rate that the voters' disks set |
| 3 | Disks, clocks and credentials are assumed sound | Narrowed: a node [notices a stopped or slow clock](bugs/stopped-node-clock.md). The rest stays |
| 4 | A restart needs four voters of five, and only one disk may be old | [Any minority may be old](bugs/two-old-voter-disks.md). That costs availability: a cold start needs all five |
| 5 | `--accept-loss` reuses revisions, and a restore loses history | [The tokens of lost writes are refused](bugs/reused-revisions.md). [A restore loses later writes, unless its backup follows the log](bugs/restore-loses-later-writes.md) |
| 6 | `pemba serve` has one copy, and three regions can lose only one | Stays: that is what a majority is |
| 7 | A busy node may answer from before a large import | No exception: it is within P4's 5 s, and tokens are honoured |
| 8 | History shrinks on a full disk | Stays. The alternative is to stop. A snapshot that is gone is refused, and undo refuses a period that it cannot see |
| 9 | Deep unions fail at some snapshots and not at others | [Mended](bugs/depth-depends-on-node.md) |
| 10 | Large deletions and imports delay other calls | Stays. It fails none, and removing it is speed work |
| 11 | A cut pipe looks whole, and `--dry-run` does not look for existing rows | [No reader can see such a cut](bugs/import-changes-rows.md). The real run finds existing rows, and then imports nothing |
| 12 | Undo's options, and the same filter from the same key | [The filter now blocks an undo](bugs/undo-gives-back-access.md). `--in-parts` and `--allow-skips` stay, since the operator asks for them |
| 13 | A key with types learns about other types | [Its errors no longer tell](bugs/limited-key-learns-members.md). Its answers still follow the schema |
| 14 | Stored dead bans stay unapplied, and status is one node's view | See [the ban](bugs/stored-dead-ban.md). Status now [says what it does not know](bugs/status-untrue.md) |
| 15 | The Go client resumes no stream, and other clients must retry | Stays, but [streams leave a paused node](bugs/streams-never-fail-over.md), and the API page gives other clients a config that retries |
| 16 | No downgrade; an old segment may be swapped | Stays: released programs and [their files](bugs/swapped-table.md) cannot be changed. The first version's nodes, which ignore keys, are [now refused](bugs/first-release-upgrade.md) |
| 17 | Much was never run | Stays, and the README says so |
| 18 | Checks are fast only in memory, and some workloads fail checks | Stays: see [heavy writes](bugs/heavy-writes-fail-checks.md) and [starts](bugs/checks-fail-after-a-start.md) |

## Contradictions

| | The contradiction | Now |
|---|---|---|
| 1 | A write is saved "only" when acknowledged, yet a failed one may be saved | P1 keeps the requirements' words, and its page says that they are about what a caller can count on |
| 2 | The target's peak, against the README's figures | The README says that the peak is missed, and that 30 billion are [beyond this version](bugs/beyond-this-version.md) |
| 3 | The requirements share subproblems, and we share lists | The README says so |
| 4 | P4, against later pages of a read | P4 is about checks, and now says so. [The pages stay old](bugs/later-pages-are-old.md), which is a known issue |
| 5 | A lookup's later page may omit what was granted since the first | Stays, and the page says how to get one snapshot. It lists nothing that was revoked |
| 6 | A key lasts a day, 5 minutes or 6 | A day everywhere, with the disk that this needs |
| 7 | Upgrades go in any order, but not from the first version | The procedure now names that case |
| 8 | When a new node is healthy, and whether it answers before it has caught up | Health waits for the skeleton. A node without its slots reads from peers at a proven snapshot, and never from its own old disk, so P6 holds. The changelog's line is of the second version |
| 9 | Service goes on without two regions, but one more restart stops it | The table of what failures cost has [that row](bugs/restart-in-a-bare-majority.md) |
| 10 | A request past a limit changes nothing, but writes past 256 MiB were kept | They are now refused. See [that bug](bugs/object-past-its-limit.md) |
| 11 | `UNAVAILABLE` means "retry", but lasts past 256 MiB | The same |
| 12 | 4,000,000 visits, or four times that | The table of limits gives both |
| 13 | Clients work "unchanged", but some schemas and calls differ | The libraries do. The README and the migration page point to the differences |
| 14 | A restart behind a balancer fails no check, or only if it notices in time; one process at a time, or three | The procedure has the condition, and allows one node of each region |
| 15 | A token costs nothing and never expires, but a check may wait, and a restore refuses later ones | The table says when a check waits, and that a token does not expire with age. That of a lost write must be refused |
| 16 | The changelog called 0d57b4c unreleased | It is the third version |

## The same at de224f49

A second such reading found 16 promises that the fifth version had weakened, and 14 contradictions. Most of the promises have not been restored, and each row leads to the reason.

| | What was weakened | Now |
|---|---|---|
| 1 | A demoted voter cannot stand in for a lost one | [Open](bugs/demoted-voter-cannot-stand-in.md), and argued to have no fix |
| 2 | Lost packets, and voters that are short of CPU | [The first is mended](bugs/election-in-a-bare-majority.md), as far as its cause is known. [The second is open](bugs/search-storms.md) |
| 3 | A power cut after a new schema refused checks for minutes | [Mended](bugs/restart-after-a-new-schema-is-slow.md), but not run again at that size |
| 4 | Disks that have moved wait for `pemba voter move` | Stays: [a move looks like a copy](#moved-disks) |
| 5 | A lone voter's step of over 5 s needs `pemba accept-clock` | [Open](bugs/resumed-vm-refuses-checks.md). The old rule expired bans early |
| 6 | Only the last release upgrades without a stop, and imports were refused meanwhile | [Imports go on](bugs/import-during-upgrade.md). The rest stays, since [older programs gave wrong answers](#upgrades-from-older-releases) |
| 7 | `--resume` could commit twice with another job's note | [Mended](bugs/resume-old-note-other-rows.md). To resume on another machine still takes `--id` |
| 8 | A tight limit shrinks the memory for requests | Stays, as a stated limit: [the old one failed checks](#smaller-limits) |
| 9, 10 | Queues of writes, bulk checks and unread calls are shorter | They stay, as [stated limits](#smaller-limits) |
| 11 | One home, an overloaded cell, and a first arrow | [A second cell stands in for a home](bugs/deep-groups-have-one-home.md). A lone cell, [its queue](bugs/overloaded-cell-queues.md) and [the arrow](bugs/skeleton-dropped.md) are open |
| 12 | A busy node's checks are slower | Stays. It needs speed work, and the manual has the slower figures |
| 13 | A key with types names only the subjects that those lead to | Stays: [other types' names leaked](#subjects-of-other-types) |
| 14 | `client.Newer` keeps 24 tokens | [Fixed](bugs/newer-drops-lost-token.md) for restores, and narrowed for disks that are put back |
| 15 | Old disks must be a minority of every past membership | [Narrowed, and open](bugs/grown-old-disk.md) |
| 16 | Faults had become assumptions | What remains of each is a known issue again, and [its argument was checked](faults-without-a-fix.md) |

| | The contradiction | Now |
|---|---|---|
| 1 | A cold start of five with one demoted needs four, or three | Four, on both pages |
| 2 | `--key` may do everything, or not | It lacks `route` and `assume`, and the example of assuming has a key of its own |
| 3 | What a caller without a key may ask | The limits list all three things |
| 4 | Writers are slowed above 25,000 a second, or 50,000 | 50,000, and 25,000 in `pemba serve` |
| 5 | An upgraded node can go back, or not | It cannot |
| 6 | Large imports during an upgrade | They go on, and both sentences are gone |
| 7 | `--resume` never commits twice, or once can | Never |
| 8 | A write is held for 150 ms, or 500 | The README gives both |
| 9 | Which disks `pemba voter rollback` refuses | The help and the page both say those with a later write |
| 10 | No promise depends on wall clocks, but expiry does | Only expiry does |
| 11 | A chain has no limit, but one of nested bans had | [Mended](bugs/legal-chain-of-bans-refused.md) |
| 12 | Nothing slows checks, but skeletons and large imports do | The page names both, and they are known issues |
| 13 | A small file needs its last newline, or not | [Every file does](bugs/import-changes-rows.md) |
| 14 | Never choose by revision, yet keep the greatest 24 | Only past 24, at the price above |

The sixth version narrows two more. [A bare majority doubts the time](bugs/frozen-voter-holds-time-back.md#why-the-refusal-has-no-fix) if one of its machines boots with a fast clock, and [a lone voter doubts a step back](bugs/lone-small-step-back.md) of over 3.5 s.

## Why the rest cannot be put back

### Moved disks

Most voters start at new addresses, on disks whose log names the old ones, and nothing answers there. Either the cluster has moved, or this is a copy and the original is down or cut off. The bytes are the same.
If they went on by themselves, the second history would have two logs that acknowledge writes under one name and one set of credentials. So they wait for one command. To go on was the fourth version's rule, and [it stopped a real voter](binding.md), also after two attempts to guard it.

### Upgrades from older releases

The fourth and earlier programs themselves [lose writes or answer wrongly](formats.md#a-floor-for-upgrades) beside newer ones, and they cannot be changed. An old node that ignores a header answers its client with no call to any new process, so the new ones can only refuse to run beside it.
Such pairs were shipped, and [four recorded faults](formats.md#the-floor-rises-to-the-fifth-release) came of the last. Their data still opens after a full stop.

### Smaller limits

These are choices between two kinds of refusal, and no proofs. The figures are from when each was made.

| Limit | With the old value |
|---|---|
| The memory for requests under a tight limit | The process's memory is fixed, so the caches had that much less. Of 40 nodes, 29 shed their subjects, and [84% of checks failed](numbered-lists.md) |
| A key's queue of small writes | [Nodes fell 2 to 3 s behind](write-door.md) in a flood. The queue was one of three causes that were mended together |
| Bulk checks that wait | 2,000 callers got [99,000 checks a second in time](governor.md), and 168,000 with the limit. A later run with it got 98,000, so the gain is unsure |
| Calls that wait behind other connections | [A flood over thousands of connections](event-loop.md) was never refused, and P5 asks that it is |

### Subjects of other types

A key that is limited to documents names a subject of type `payroll`, which documents do not lead to. The reply must not say whether that type exists. If it does not, the reply must be an error, or a misspelt revocation would report success. So it must be [the same error](bugs/limited-key-learns-members.md) if it does. No such subject can have access.
