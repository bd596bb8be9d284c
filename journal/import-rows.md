# Finding an import's rows after its commit

## The problem

A large import bypasses the log. So Watch ended at one with an error, and a node that had missed one copied all its slots again.
Both need the same thing: the rows of revision R, from a node that has them.

## Options

| Way | Trouble |
|---|---|
| Send the rows through the log | Every node gets all of them. That is what staging avoids |
| Keep the staged files for as long as the log's tail | Doubles the disk after a load, and a node that was filled since has none |
| An index by revision | Paid for by every row, for a rare read |
| **Pick rows out by their revision** | Chosen. Nothing is stored. It reads the layers that hold R: the import alone at first, and whole tables after a merge |

Only the last was built, and its cost after a merge was not timed. A range of revisions for each block would let that scan skip
little, since an import's anchors are spread evenly.

## Watch

- A token names a revision and nothing else, so every message but an import's last carries R-1, as those of a large write do.
  A token with a position would let a watcher resume inside a huge load, but it would have to be good wherever a token is.
- Owners are read one at a time. A merge by position across 64 owners would hold 64 pages, for an order that nobody needs.
- A page ends after 131,072 rows examined, even if none matched. Otherwise a narrow filter looks like a slow node, and the scan is hedged onto every cell.
- A merge drops rows that have expired. One that came expired and replaced a live row is in effect a deletion, and the history still
  shows that, so it is listed as one.
- The first version listed one page of a layer and stopped. It took a pooled source's stale `isHistory` for the truth. The merged case passed.

## A missed import

| Way | Trouble |
|---|---|
| Hold the disk at R-1 until the rows have come | No new state, but the queue fills, the head stops, and two nodes can wait for each other |
| **Go on applying, and stop serving the slots** | Chosen. It needs a durable list of what was missed, and a layer inserted below later ones |

- One scan for each missed import would cost more than a refill once the peer has merged them. So imports missed in a row come as
  one layer with its history, which is what a merge of imports would have made.
- The peer works out which part's row counts, and leaves out those whose part the asker holds. What it sends can then lie on top of the
  held parts, wherever the missing part belonged.
- A merge that had chosen its slots before the import was met would write a base that claims to have it. That was harmless while the slots were dropped.
  `Postpone` ends such merges.
- A peer that cannot be reached is no reason to refill: it could not send the slots either.
