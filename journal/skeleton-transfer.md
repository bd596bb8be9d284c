# Filling the skeleton, and following imports

## Filling

A node asks the owners for the rows of the inner types at one revision, and keeps the log's records in a backlog meanwhile. Requests name kinds by their
names, so they depend on no plan.

Rows were chosen over lists. Lists would be quicker to scan, but are not there just when the skeleton is needed most: after a change of layout they are built from rows too.

| Version | `quillhouse`, 20 million, four cores |
|---|---|
| Each resource's record written as it arrives, under one lock, with pages that double | 2.8 s. 1.9 s of it was serial |
| Known objects looked up outside the lock; links sorted into their blocks, and each page written once, in parallel | 1.8 s |

At 200 million on five 8-core virtual machines, five nodes that start together take 14 to 30 s, by the speed of their machines.

What went wrong on those machines:

- **The fill gave way to checks.** A node without the skeleton is overloaded for want of it, so the work that would have cured it got an eighth of the cores.
  At 400,000 checks/s two nodes failed a third of theirs for the whole run. Its last steps no longer rest.
- **Nodes that started together served without it.** Each one's first request was refused by peers that were not up, and one failure ended the holding back. Now it takes 4 s of failures.
- **Status said that a node was warm while its skeleton was minutes of imports behind.** It now counts as warming once checks cannot use it.

## Imports

An import's rows bypass the log, so the skeleton is behind until it has read them. The options:

| Option | Verdict |
|---|---|
| Mark the objects that the import's record names as unknown | A large import names none, and upward links and labels are incomplete either way, so every deep search would go without. Not built |
| Put the links in the record | 24 MB for an import of 5 million. Not built |
| Send the links to every node before the commit | Invisible to checks, but a new step in both protocols of importing. Not built, and the next thing to try |
| **Answer at the snapshot before the import meanwhile** | The promise allows 5 s, and nine checks in ten carry no newer token. Only a busy node does so, so a test or a script that imports and then checks sees its rows |

A node cannot tell how large an import is, so it catches up for as long as its last fill took, and 4 s more, and then fills afresh. We thought of refilling whenever two imports
that name no lists are waiting. Imports of 150,000 rows every 2 s would then have kept a node from ever having a skeleton.

## The layout of lists

Direct grants on folders moved to the subject's list, which old nodes do not expect. The layout is part of the stored schema, and the log repeats the schema in the entry that raises the
format. So a plan still changes only with the schema's revision, and the store's own path for a moved kind does the rest.

Until then a new node has no skeleton, and no longer asks or answers questions, so checks in a mixed cluster take a round for each level. Keeping those for the length of one upgrade would have kept
an estimated 1,500 lines. The cost at the peak was not measured.
