# Covers: sorting and searching by permission

## The problem

On 2 million documents, the guide's recipe for "my documents" (query, then bulk checks) took 32 s for a user who sees nothing, and 6.4 s for one who sees 200,000 old ones.
Looking everything up first took over 3 s for 200,000. Looking up folders and joining in SQL was quick, but wrong: it ignores shares and bans on documents.

A cover is that last idea made right. The targets were a first page in 150 ms, a cover of a million documents in 100 ms, a filter of 1,000 ids with a p99 of 10 ms, and checks beside them within 10 ms.

All figures here are from four cores of a busy machine, which Pemba, PostgreSQL 15 and the application shared. A cell's four nodes had one thread each. Tuning used seed 1, and the result is on seed 2.

## What a cover must get right

The resource's permission is a formula over leaves. Resources on which a listed leaf holds, by a share or a ban, are decided one by one. All others are decided by one parent, with every other leaf false if it
is known to hold nowhere, and otherwise unknown. Unknown keeps the parent and makes the cover inexact.

- **A ban on a parent.** For `parent->view - parent->banned` it seems enough to leave the banned folder out. It is not: a document with a second parent is still covered. So such a ban is listed down to its documents, up to 100,000.
  The exceptions are not trimmed to those that are covered, which would take a read for each.
- **The application's copy** has no conditions, expiry or userset relations. A relation whose schema allows those gives an inexact cover, since finding out whether any row has one would visit the documents.
- **Bans on folders.** A lookup checks `banned` for each folder. A cover lists the subject's bans once, and evaluates the formula in memory. That list may be huge, as with `holder & role->read`,
  so it gets four links for each check that it would save, and otherwise the folders are checked. Solving all operands to a fixed point was considered and not built: it would be a second judge of cycles through exclusions.

Property tests compare covers with the reference evaluator, and passed on 1,200 seeds of each of two generators. Seven deliberate faults (in `all`, expiry, usersets and the cache) each failed them.

## Finding 100,000 folders

Median ms for a cover on one node, with 2,000 checks a second beside it. There are 200,000 folders.

| Way | 20,000 folders | 100,000 |
|---|--:|--:|
| Seek each folder's subfolders, 256 to a read | 234 | 993 |
| Sweep the folders' table in each cover ("cover: describe a subject's resources by their parents") | 158 | 229 |
| Keep the swept table, numbered breadth first ("cover: keep a swept relation in memory, in the order that walks read it") | 14 | 58 |

The guess was that a sweep in each cover would do, at 100 ns a row and 50 ms in all. It took 430 ns a row, or 128 ms. The walk in memory took another 80 ms, where 20 were expected: the profile showed it waiting
for memory in the hash, the chains and the comparison of ids, since the rows lay in order of hash. Keeping the table removes the first. Numbering it breadth first cuts the second, because each level of a subtree is then one run.
The two were made together, so their shares are from the profile and not from separate runs.

The skeleton has the same links, but by hashed ids, and a cover needs names.

The cost is that each node's first wide cover also builds the table: 220 to 500 ms, where a sweep alone took 160 to 230. That returns after a large import, about 8,000 edits of the relation, or an idle hour.
Merging the edits into the table in the background would remove the second cause, and is not built. Past about a million folders nothing is swept, and a cover costs what the first row shows.

## The application's query

For the user with 200,000 old documents, nearly all of the page's time was PostgreSQL's.

| Query | ms |
|---|--:|
| A lateral join for each folder | 514 to 685, the query alone |
| `folder = ANY(...)`, then sort | 117 to 229, the query alone |
| The same, skipping rows older than a page from the first 500 folders | 148 to 160, the whole page |
| Each folder's newest time in a table, so that few folders are opened | 75, the whole page |

The third gained little, since the cost is 20,000 descents of the index and not the rows. Every list first tries the 10,000 newest documents, which takes 5 ms and is enough for most users.
Hiding the array from the planner's estimates took that query from 22 to 11 ms in psql. Searches are less tuned: for that user, one took up to 570 ms.

## Filters

A filter is a bulk check. In a cell its 1,000 checks go 128 at a time, so it takes many small rounds.

| In a cell of four, two alternating runs | Median | p99 | p99 of checks beside it |
|---|--:|--:|--:|
| 128 at a time | 8.5, 7.2 | 16.9, 11.6 | 5.6, 4.3 |
| 512 at a time | 6.4, 6.0 | 10.7, 10.2 | 5.7, 5.6 |
| 128 at a time, later | 7.8, 11.5 | 13.3, 22.2 | 4.3, 6.8 |
| Four shares at once ("api: check a filter's ids in four shares at once") | 5.8, 9.2 | 11.0, 21.8 | 5.9, 9.8 |

The shares were removed ("api: check a filter's ids in one share again"), since they slow the checks beside them. The wider window would apply to every bulk check, and lets one call hold four times the memory.
It was not tested with costly checks, so it was not taken.

A window that grows from 128 to 512 as checks end after one round was tried later, with four nodes and the client on three cores of a saturated machine. In five alternating pairs the medians were 8.9 to 12.7 ms
without it and 9.5 to 10.9 with it, and the p99 was 18 to 32 either way. The nodes' CPU did not change, so it was dropped. Those cores were the limit, and the target needs a machine with a core for each node to judge it.

## The result

Three runs of 30 pages, 30 covers and 300 filters for each user, with every answer compared with the generator's own. Each figure is from the worst run.

| | One node: median, slowest | A cell of four | Target |
|---|--:|--:|---|
| Page, sees 200,000 | 27, 43 | 38, 663 | Met, but for each node's first wide cover |
| Page, 200,000 and none recent | 89, 106 | 89, 114 | Met |
| Page, 2,892 | 21, 28 | 29, 43 | Met |
| Page, nothing | 8, 14 | 12, 15 | Met |
| Cover of a million documents | 56, 90 | 65, 91 | Met, once the node has the table |
| Filter of 1,000: p99, over all users and runs | 4.8 to 9.6 | 8.3 to 15.1 | Met on one node, missed in the cell |
| Checks beside them: p99 | up to 7.7 | up to 7.0 | Met, at 2,000 a second |

Each run begins with one cover that is timed apart. On one node that builds the table. In the cell the other three nodes build theirs during the first user's pages, which is the 663.

## The first wide cover

Two thirds of its time went to making the ordered table, and the rest to the sweep. Three changes followed.

- The cover walks the sweep's pages through one hash index, and the table is made in the background.
- The sweep skims segments without merging their rows. With the first change, that gave the second row below. The two were not timed apart.
- Any cover that goes through a hierarchy has it swept in the background, at most once in five minutes. Sweeping at every start was rejected, since most clusters make no covers.

| Three cores of a saturated machine, ms | 20,000 folders | 100,000 |
|---|--:|--:|
| Before, on one node just after its start | 328, 362, 418 | 470, 481, 511 |
| After | 145, 147, 161 | 272, 326, 387 |
| After some narrow covers, in a cell of four | | 56, 80, 125, 166 |

So the target of 100 ms is still missed when a node's very first cover is wide.

## On a quiet machine

A profile of a cold cover showed 56 of its 150 ms in the walk over the sweep's pages, nearly all of it waiting for memory. Three changes followed. Each was timed by itself, on four busy cores.

| Change | Before | After |
|---|--:|--:|
| Look for 64 folders' links at once, with prefetches, and copy the ids together. Median of a cover that must sweep, on one node | 153 ms | 83 |
| Keep the table warm. A node lists its covers' relations in the file `covers`, and sweeps again after a start, an import or too many edits. Each node's first cover after a cell's restart | 257 to 348 | 87 to 268, where later ones took 70 to 140 |
| Widen a call's window from 128 to 512 as its checks end after one round. Median of a filter in a cell, two runs | 8.1, 7.9 | 6.3, 5.6 |

A sweep also uses four readers beside checks now, since the governor paces each. That was not timed alone.

**Two wrong guesses.** We had put the filter's miss down to busy cores, and dropped the wider window. On a quiet machine with two cores for each node, the worst user's p99 was still 16.7, 15.6 and 12.2 ms: a filter made 15 round trips to each peer.
And we expected the first change to be enough for covers. But a node's very first took 107 to 152 ms there, and 212 to 258 in a cell. With its table it allocates over 100 MB in a heap that has never been touched, and no one place accounts for much of that.

[Performance](../docs/performance.md#sorted-lists) has three runs after these changes, on a new seed. In the cell, the worst user's filters then had a p99 of 11.5, 14.6 and 12.5 ms, so 5 of the 15 series still miss 10 ms, where 8 did.
Their medians are 4.7 to 6.2 ms, and we did not find what sets the tail. A node's very first wide cover still misses 100 ms too.

## Counts and batches

A count is a lookup that sends nothing: 8 to 16 ms up to 1,000, and 520 to 730 ms up to 100,000.
Over HTTP, batches of 1,000 took a lookup of 200,000 documents from 1.8 s and 55 MB to 1.3 to 1.5 s and 24 MB. So most of a lookup's time is its walk and its checks of bans, and not its messages.

A lookup gave every check the facts that its walk had learned, and a check with facts is left out of its batch. A check of `banned: user` can use none. Without them, a count of 100,000 took 610, 544 and 597 ms, in turn with 756, 682 and 722.
