# Saving the skeleton while it changes

## The problem

A node with 40 million relationships, on three cores of a busy machine, had its skeleton 13 to 17 s after a SIGKILL, for 28 to 31 s of CPU. Its own lists took 8 of those.
At 300 million that is over 200 s of CPU, so no faster rebuilding could reach 15 s on four cores. We did not build one.

With the file, the same start took 3.6 s and 8.8 s of CPU. Restoring took 0.7 s of that, and the file 4.1 B a relationship. [growth.md](growth.md) has 300 million.

## A snapshot of a graph that has none

The halo is saved from its buckets, which never change. The skeleton folds each edit into its record after 4 s, and a save that gives way to checks takes longer.

| Option | Verdict |
|---|---|
| Stop folding during a save | A hot folder's chain of edits would grow for the whole save, and every check of it would pay. Not built |
| Copy the pages of entries under the log's lock | 300 MB at 300 million, while the log waits. Not built |
| Write the slabs as they lie | The file would hold their garbage, and depend on the bits of an entry. Not built |
| **Write each vertex as it is at that moment, and replay the log from the save's beginning** | Built. A change sets or removes one link, so making it twice does no harm |

Three things follow from that.

- The file holds changes from after its first revision, so it has a second stamp at its end. A history that forked during the save is caught only by that one.
- A flood of labels may pass between a parent's block and its child's. So a restore tests every nesting edge against the labels' rule, on all cores, and floods those that break it.
- An import since the save is left to the same read as a slow import is. A new schema throws the file away, and makes a save due at once, since a replay would need each plan in turn.

The dictionary is not saved. It would name objects that came after the save began, and making it takes a small part of the start.

The file is also tied to the program's version, so each node reads its skeleton once in an upgrade. A type that did not fit stays left out across restarts, until the schema changes or the memory grows.

## Planted bugs

Each was planted alone. The package's own tests caught all seven.

| Planted bug | `TestSavedSkeletonSeeds` |
|---|---|
| The log since the save is not applied | Wrong answer |
| An import since the save is not read | Wrong answer |
| A file of another history is used | Wrong answer |
| A damaged file is used | Failed, since it was used |
| A file of an earlier schema is used | Failed, since it was used |
| Labels are not tested; the second stamp is not confirmed | Not run: a save takes no simulated time there |

We first took some edges that broke the labels' rule after a restore for a bug. They had all expired, and had been dropped in one direction only, which no search can see.

## Details that the manual leaves out

- Saves average at most 16 MB a second.
- A node that has no usable file, and would have to read over a million groups and folders, first asks up to four other nodes for a copy of their files. It judges a copy as it would its own.
- The node reads the skeleton from its peers again if the files are damaged or belong to another history, if `--memory` has grown or no longer holds the skeleton, or if an upgrade has changed their format.
- A `log_tail` of under 20 minutes or a nearly full disk can have the same effect.
