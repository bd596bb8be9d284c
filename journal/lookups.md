# Lookups

## The problem

A lookup must be complete, list no id twice, and resume from a cursor on any node. Its first 100 results are due in 20 ms,
and a group of 2 million must fit in bounded memory. It must also agree with checks on every schema.

The last point was settled first: a lookup only finds candidates, and the check engine decides the doubtful ones. A second
evaluator of exclusions, wildcards, conditions and cycles would have been a second place to be wrong.

Figures are from `go run ./tools/lookuptime`, against one node on 4 cores with 20 million tuples and the huge group. The
machine was heavily shared (a load average over 40), and each is a single run, so only the large ratios mean much.

## Subjects: a merge, and a check for each class

Lists are stored in order of id, so the members of all the groups under a permission can be merged. That drops duplicates
with no memory, and the cursor is the last id. Ids that are in the same lists under the same conditions cannot differ, so
they share one check.

## Resources: order of discovery

A merge was the first idea here too, and was not built: it must find every folder that the user can see before its first
result. So resources come breadth first, in an order that depends only on the snapshot, and the cursor counts candidates.

That has two costs. Duplicates need a set: it holds a million digests, and past that the walk gives up half of the digests'
range and is replayed for it. And resuming needs a replay, so a node parks the walk between pages.

## Against the simpler designs

Commit `8922396` has a check for each subject, and replays every page.

| | Simpler | Chosen |
|---|---|---|
| 2,000,122 subjects of a document, under an exclusion | 14.6 s | 8.3 s |
| The 2,000,000 members of the group itself, which need no check | 8.6 s | 8.4 s |
| 29,758 resources in pages of 100 | 14.0 s | 0.8 s |

Classes gain less than expected on one warm node, where a check costs about 3 µs. On a sharded cluster each would be a
network read. The 8 s is mostly the client: it used about 4.5 µs of CPU a message, and the server 2.4.

## Yielding to checks

The first version ran each round's reads and checks on up to 128 goroutines, and sent results outside its turn. Beside two
endless listings of the huge group and two loops of short lookups, the median of 50,000 checks/s went from 0.4 and 2.1 ms to
7.3 and 10.3 ms, in two runs.

Now a lookup does its local work on one goroutine, sends within its turn, and short lookups take turns at the disk too. The
median goes from 0.7 ms to 2.5 and 3.8 ms. The first 100 results got no slower (p99 of 8 to 15 ms, from 10 to 18).
The checks' p99 was 26 and 61 ms beside the lookups, and 9 and 21 ms without. So the target of 10 ms is not shown, and this
needs measuring on a quiet machine.

## What comparing with SpiceDB showed

The first differential run gave 1,451 differences in 20 cases. The lookups' share could not be judged by eye, so SpiceDB's
own checks were made the judge of each disputed id. They sided with Pemba, apart from usersets under a wildcard, which is a
chosen difference. In 40 cases SpiceDB's lookups contradicted its checks 235 times.

## Later pages at later snapshots

Every page used to show the first page's snapshot, so page 2 with `fully_consistent` listed documents that had been revoked
minutes before. Subjects come in order of id, and simply go on at the new snapshot. Their one trap is a wildcard that appears
between pages and replaces a direct grant, so the position says whether one has been sent.

Resources come in the order of a walk, which any write shifts. Three ways were weighed, and only the last was built.

| Way | Why not |
|---|---|
| Order by id | Every page, the first too, must pass through every folder that the user can see |
| Walk the new snapshot from the last object | A moved folder is repeated or skipped, and the cursor cannot hold what was sent |
| Walk the first snapshot, and check each candidate at the new one | Chosen. It costs a check for each result, and leaves out what was granted after the first page |

The cursor's format did not change, so nodes of the last release go on from it.

A check for each result was too dear on `bindings`, where one check passed 4,000 grants in about 500 µs. So a resource that was found
in a folder takes two cheap ones instead: is it still in that folder, and, once for each folder in a batch, does the subject still have
the folder? Anything else falls back to the whole check.

## Grants of roles

With `grant.read = holder & role->read` above 20,000 resources, both lookups were right and took the product of two sizes. Each
candidate under an intersection got a check, and each check visited every grant. One cell of four nodes, through HTTP, on a heavily shared machine:

| Grants | Subjects, before | After | Resources of a user whose role lacks the permission, before | After |
|---|---|---|---|---|
| 2,000 | 0.4 to 0.9 s | 0.07 to 0.09 s | 9 s | 2 to 5 ms |
| 8,000 | 4 to 16 s | 0.24 to 0.27 s | over 40 s | 2 ms |
| 32,000 | not run | 1.0 to 1.3 s | not run | 2 to 5 ms |

**Resources** now checks where the doubt arises: at the grant. A "no" ends the walk, and a "yes" makes all below it certain. That changes
the order, which cursors count in, so the old walk remains for snapshots that a node of the last release may be asked to walk. The
walk also no longer starts from `role->read`, which leads to every role there is, when a schema names that operand first.

**Subjects** gave each one-user grant a class of its own. Three ways were weighed, and only the last was built.

| Way | Why not |
|---|---|
| Check each subject at its grant, not at the resource | An exclusion above the grants brings the square back |
| Evaluate the descent's graph for each class | It is a second evaluator, and costs thousands of steps a user in nested groups, where the engine takes 7 µs |
| Find what cannot matter | Chosen. Three least fixed points say which parts may hold for someone, may hold for a stranger, and hold for everyone |

An intersection whose other operands hold for everyone is then a union, as is an exclusion of nothing. Lists that feed one gate through
unions alone are one class, so 8,000 grants under a ban take two checks. A grant with a condition is still a class for each distinct condition.

Fourteen bugs were planted in these paths. The property tests caught thirteen; the last, a conditional arrow taken to hold for everyone, needed
a condition on `grant#role` in the generator.

**A wrong guess:** that probing a long list is cheap. On `records`, skipping through a company's employees for 130 candidates was 42% of a
lookup, since each probe reads a block and 128 rows. When the candidates are few, each now gets a check instead. With that, and with
held lists read without copies, the lookup's CPU went from 4.4 to 2.4 ms.

**Reading on several cores.** What remains of a lookup on `bindings` is one block of rows for each grant, about 13 µs, a third of it
decompression. A node with next to no checks now reads on up to four cores: 63 to 69 ms became 39 to 42, in three alternating runs on idle cores.
On saturated cores it gained nothing. Sharing blocks between sorted reads was not built, since it helps only where one space has a large part of
all grants. [The comparison with SpiceDB](spicedb.md) has the result.

## The square that a check for each candidate leaves

This section describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/lookups-grow-as-the-square.md) says what the product took from it.

"A lookup only finds candidates, and the engine decides" has a cost that the workloads above hid: one check can be as large as
the whole lookup. Two schemas showed it. With `view = (viewer + parent->view + child->view) - banned`, a check of any folder can
pass through all of them. With `member = direct - banned` in each of 20,000 nested groups, each group's users are a class of their
own, and each class's check goes down through every group.

| Way | Outcome |
|---|---|
| Let the checks of one lookup share a memo | Not built. It helps Resources only, where the subject is fixed. It would also put a table that outlives a pass into the hot evaluator |
| Tell the engine which usersets are known to hold | Not built. A walk in depth may try `child->view` before the known `parent->view`, and so still visit everything |
| Resources: check only the *remainder* | Built. The walk came by one operand and knows that it holds, so `(viewer + parent->view) - banned` becomes `- banned`. Three-valued logic over the rest gives yes, no or unknown, and only unknown takes the whole check |
| Subjects: *bounds* from the leaves upward | Built. This is the "second evaluator" that was refused above, cut down to what is sure: three least fixed points over the descent's circuit, from the few leaves that name the subject. Its feared cost, thousands of steps in nested groups, is avoided by jumping over regions of unions, and by going in depth and stopping at the root |

Neither changes the order of results, so cursors work across releases with no gate.

One node on two shared cores, through HTTP with `curl`, on trees with four children to a parent. Each group has two users and bans one of them.
Each row's change acts on that row alone.

| Lookup | 0d57b4c | Now, three runs | Ten times the size |
|---|---|---|---|
| 12,000 folders, one ban | 0.93 s | 0.27, 0.30, 0.29 s | 2.3, 2.5, 3.0 s |
| 20,000 groups, a ban in each | Cut off at 60 s, with 61% listed | 0.67, 0.67, 0.63 s | 5.7, 6.9, 6.0 s |

**A wrong guess:** that reading an arrow for the remainder is always cheaper than the whole check. For `holder & role->read` it
added a read to a check that was small already, and a test that counts rows caught it. So an arrow is read only where the operand that holds
is itself an arrow or a permission.

Nine bugs were planted. The property tests caught seven at once. One was no bug: narrowing the right side of an exclusion is sound too, so
its guard was deleted. The last, an arrow with more rows than were read, needed a case of its own.

Left: a page at a later snapshot cannot use what the first page's walk knew, so on such a schema it still takes a whole check for each folder.
A chain of groups costs its depth for each class.

## Retracing a later page

On a cluster that takes writes, nearly every page but the first is at a later snapshot. So what the last section left was the usual case for anyone who pages.

| Way | Outcome |
|---|---|
| A second walk, at the page's snapshot | Not built. Each page may have a snapshot of its own, and would walk all that came before it |
| Whole checks in the walk's order, each told the outcomes before it | Kept for broken paths only. Alone, it may go down `child->view` before it tries the known parent |
| Test each step of the path that the walk found | Built. The walk keeps, for each userset, the one that it came from. A step holds if its relationship is still there, its remainder allows, and the step before holds |

The steps are tested 128 at a time, without waiting for those before them, so a chain does not take a round for each level. A page still pays for the paths above it, so a chain of n folders in pages of p costs n²/2p steps, where it cost n²/2.

One node on four busy cores, through HTTP, with a write before each page. Times are for all pages, in seconds.

| Lookup | Before | Retracing everything | Now |
|---|--:|--:|--:|
| A tree of 12,000 folders under `(viewer + parent->view + child->view) - banned`, 500 to a page | 1.23, 1.14 | 0.35, 0.28 | The same code |
| One chain of 3,000 such folders | 0.85, 0.97 | 0.14, 0.09 | The same code |
| 200,744 documents under `(viewer + parent->view) - banned`, 1,000 to a page | 1.81, 1.54, 2.07 | 2.30, 2.52, 2.43 | 2.71, 2.81, 2.60 on a busier machine, where the old code took 2.61, 2.99, 2.58 |

**A wrong guess:** that two small checks would cost no more than one whole one. In an ordinary hierarchy a whole check takes under 3 µs in its batch. So a document with a remainder is checked whole again, if its path is short and the schema inherits one way only.

Six bugs were planted, such as trusting a step whose folder is conditional, and reusing the first snapshot's facts. The property tests caught all six.
