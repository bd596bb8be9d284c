# A lookup that hurries

## The problem

LookupResources always walked from the subject, nearest first. Two scripts showed what that costs.

- Listing four stores took 3 s, since the walk went down through 200,000 tables and up again. Checking all four took 2 ms.
- An administrator's first 100 results took 3 to 7 s through 30 inherited roles, since every role of 50,000 applications is nearer than any result.

A cursor is a count of candidates, and any node must be able to return to it. So whatever a lookup chooses may depend on the snapshot alone, and not on time, a node's memory or an estimate from its own slots.

## The options

| Way | Outcome |
|---|---|
| Order the walk by its distance so far and the schema's least distance to go | Not built. It keeps the results nearest first, and mends the 30 roles. But all folders of a recursive type are equally far, so a deep tree with its documents at the leaves is still read whole |
| Always walk in depth | Not built. It gives up the order for every lookup, and can sink into a huge subtree with no results |
| Choose by the store's counts before starting | Not built. They differ between nodes, and nothing says how large the walk will be |
| Walk nearest first while that pays, and then let three ways take turns | Built: in breadth, in depth, and a census of the type |

Work is counted in rows. A walk hurries once it has done 16,384 more than 64 for each candidate, so small and productive lookups keep their order exactly.
The census gets a quarter of the walk's work, passes over the rest of a large object's rows, and gives up past 65,536 objects. Its objects are checked only once the walk has cost as much as those checks will.

Lists with the same filter are also read once. The 30 roles had read each team's applications 30 times, and in an order that parted the roles of one application.

**This weakens a promise.** Results were nearest first at any size. That cannot hold together with a first page that costs in proportion to the page, as the tree with its documents at the leaves shows.
The new order applies to snapshots from format 6 on, so cursors go on working during a rolling upgrade.

LookupSubjects has a census too, which [the generator of skewed cases](finding-cliffs.md) called for. It reads the relations behind the permission whole, by the store's filters, and checks each subject that they name.
Subjects come in order of id either way, so that choice needs no format. A wildcard, a userset or `self` leaves it to the walk.

## The result

One node on four cores of a busy machine, through HTTP, best of three.

| Script | Before | After | Which change |
|---|--:|--:|---|
| Four stores above 200,000 tables | 3 s | 35 ms | The census |
| The first 100 through 30 roles | 3 to 7 s | 155 ms | The walk in depth and the shared reads, which were not timed apart |
| The first 100 through one role | 150 ms | 44 ms | The walk in depth |

## Two wrong guesses

That a check is cheap. The first census simply checked its objects. Listing the readers of a tree of 100,000 spaces then checked 30,000 users, lost the skeleton after 4 s, and walked the tree for each of the rest: it had not ended after two minutes.
Now each check of a census has a limit on its steps, which grows fourfold only as the walk, going on beside it, pays for that. For resources the order is fixed first, so the race decides only who judges each candidate.

That the walk in depth could share the end of one queue with the walk in breadth. Each step in breadth then buried what the other had reached, and a page of ten took 5,142 rows in a tree of 9,841. It has a stack of its own now.

## What is left

- A lookup that is short of results is still long if its walk and its type are both large.

## Details that the manual leaves out

- Once a lookup has read about a thousand groups and folders more than its results account for, it stops listing the nearest first. It then also goes straight down to some resources, and counts the objects of the type.
- If the type has few objects, the lookup checks each of them and reads no further. The order still depends only on the snapshot, so cursors work on any node.
- If LookupSubjects would read many groups and folders, and the relations behind the permission name few subjects of the type, it checks each of those subjects instead.
