# Checks read shared lists, not cached subproblems

## The problem

The baseline (`c4bafed`, tag `baseline`) is Zanzibar as published: a subproblem is (object, relation,
user, snapshot), routed to the object's owner. With 20 million tuples on 4 cores its top rate was 2,200
checks/s, about 1,070 a CPU-second. Two things cause that, and neither is tuning:

- The key has the user and the snapshot. Under one write per 100 checks the snapshot moves every few
  milliseconds, so almost nothing hits, and every step reads the store.
- Each level is a hop. A `quillhouse` check can touch about 45 objects: a document, six folders and the groups
  below seven grants.

## Options

| Option | Verdict |
|---|---|
| Subproblems cached per snapshot | Built: the baseline. |
| Derived results per object ("which sets grant this?"), with ranges of validity | Worked out, not built. See below. |
| Send the question to the folder's owner, with the user's sets | Not built. The owner must then be at the asker's revision, or say what it read so that the asker can validate it. It is a second path through the evaluator. |
| **Raw lists, edited by the log, evaluated where the check arrives** | Built (`2209f8a`). Figures are in [runs-one-machine.md](runs-one-machine.md). |

The design document expected derived results. We dropped them on arithmetic. A folder's result has about
50 inputs. At the peak, folders and groups take about 3,400 edits a second, skewed to the hot ones. A cheap
conservative validation (a table of 65,536 stamps) would let a result live about 0.4 s. At 50,000 checks/s a
node, only the 270 or so hottest documents are checked ten times a second, which is about a third of the traffic. Those
checks were already the cheap ones, because their lists sit in the processor's cache. The cost is in the long
tail, where a derived result is never used twice. Large hierarchies of groups are the exception, and get closures
(`check/nest`).

## What made lists enough

**The asker applies the log.** The design had a check run at a revision that the whole cell had reached.
Instead it runs at the entry node's head, and a source answers at whatever revision it has. The asker rolls the
list forward from its own last 2 to 4 s of edits. We needed that memory anyway, for a change that lands while a copy is
in flight. It then gave three things for nothing: no peer ever waits, a replica that lags 300 ms is as good a source as any, and the
store may trail the head, so a slow disk does not delay fresh tokens.

**Passes, not goroutines.** A pass never blocks. What it lacks is an unknown in Kleene's logic, and it names all
missing lists at once. That one mechanism also carries missing caveat context and cycles, and it makes "a failure
became no" impossible to write. The price is that a check with two rounds is evaluated three times.

## What went wrong

- **A wrong answer, found by the property test before the engine landed.** A run that grows too long is replaced by an
  "overflowed" mark. Dropping a relation from the schema was thought to keep lists valid, since it has no tuples. But
  the mark outlives its tuples. When a later schema brought the relation back on the left of an arrow, the
  mark read as an empty run. It showed only in the test shape that lowers the limit to one entry, at seed 30. Dropping a kind now
  empties the cache.
- **Quadratic writes.** Each update copied its whole list. Removing 66,000 edges from one relation, 1,000 to a write,
  left a node more than 5 s behind the log. Edits of one record are now merged into a list in one pass.
- **Depth from wandering.** A depth-first walk through a large cyclic graph can pass 5,000 levels although every
  set is a few steps from the root. Visits below 256 frames are now postponed until the stack has unwound.
- **Collapse under a cold overload.** With 16,384 checks allowed to wait for the disk, a node offered 300,000 checks/s answered none
  in time. A client's queue now shrinks to 1,024 when nothing in it has ended within 100 ms (`cd84cb6`).

## What it costs

An import of more than 10,000 tuples empties every node's cache, because its rows do not pass through the log.
So does dropping a relation. Every node edits, or at least indexes, every write: that cost grows with the number of nodes.
