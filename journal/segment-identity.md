# Which file is this?

## The problem

An outside test of 4706286 imported 20,000 viewers, then the same as bans, stopped the node and copied `1.segment` over `2.segment`. Every banned user was allowed.
A block's checksum covered its content and its page, and the manifest named a file only by its number. So any sound file passed for any other, and a refill
copied the result to other nodes as a fresh, sound file. All our faults damaged bytes. None moved whole files.

## Options

| Option | Why not, or why |
|---|---|
| The footer's checksum in the manifest | Two imports of the same shape have the same footer and indexes. Nor does it notice `cp` over a file that is open |
| A digest of the whole file in the manifest | It can be checked only by reading the whole store at each start: 26 GB at 500 million |
| **A random ID in the footer and the manifest, mixed into each block's checksum** | One comparison at the start, and nothing more for a read. A CRC is linear in its starting value, so a block of another file always fails, unless 32 random bits agree |

These were compared by reasoning, since the first two fail on their face. The footer's own checksum has no salt, so 4706286 says "run a newer release" instead of calling the file corrupt.

The cluster needs no field. Rows hold names, and the index holds their keyed hashes, so one row tells whose file it is. That works for old files too.

## Files of version 1

They cannot be salted, so they get the second option while they last: the start reads each whole, and keeps every block's checksum in memory (4 bytes a page), which also
covers a swap under a running node. They count as worth a merge, and the raise of the format rewrites nearly all of them anyway. A store of 20 million that 4706286 had written served 1.1 s after
the new binary started, from the page cache, and had none left after 12 s, beside 20,000 checks a second of which none failed.

A swap *before* the first start of this version is noticed only if the file's cluster, slots or first revision cannot be the layer's. Two shares of imports cannot be told apart.
Identical files would be a sign, but a repeated `--overwrite` makes those too, and a false alarm costs a lone node its store.

## Not covered

Pebble's tables, which hold the history and the manifest, are tied to their numbers only by Pebble's own check of their sizes.

## Three other wrong answers of the same round

- **An old snapshot lost its ban.** A layer is laid out by the plan of the day that it is written, but keeps its revisions. An empty part of a list did not raise the revision from which the list was said to hold, so a copy of
  it was believed at a snapshot whose schema had the dropped relation. No list now claims to hold before its schema. The model test had excused exactly that range, and no longer does.
- **A replica kept a grant.** A merge dropped a row that came already expired, and the history keeps one version a revision, so nothing showed that it had replaced an earlier part's row.
  Having the peer refuse would have turned every such gap into a whole refill. Instead a row is dropped only once its own revision is past the oldest snapshot.
- **An import committed without its rows.** Shares expire by the log's time, and we had assumed that a proposal cannot outlive its snapshot by ten minutes of it. A lone voter's clock can step.
  The proposal now carries the expiry, in the field that preconditions already used. Loads of parts had the same fault, at a day.
