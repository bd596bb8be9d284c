# Reading an import's links before its commit

## The problem

An import's rows bypass the log, so every node read its skeleton's part of them from the owners *after* the commit. A large import's subjects were left to a later read, and until that ended every check needed its subject's list.
On [real machines](peak-on-real-machines.md#onboarding) that happened on 40 nodes at once, and 32% of the run's checks failed. No cell that is sized for checks without rounds can take them all with one.

## Options

| Option | Verdict |
|---|---|
| Make the subjects' links as edits after the commit | [Tried before](skeleton-tracks.md), and worse. Checks with fresh tokens wait for all of the reading, which cannot give way |
| Mark only the subjects that the import touches | The marks must be on every node at the commit, and finding them is most of the reading. Naming them in the record would take megabytes. An import that touches every existing user, as a new company-wide group does, would still take all checks off the fast path. Not built |
| Write edits ahead, with a revision that is filled in at the commit | Nothing to do at the commit, but chains would no longer be in order of revision, which folding relies on. They take 44 bytes a link for the whole wait, and slow the checks of existing objects. Not built |
| Write records ahead for new objects, and hide those objects | A test in every search, and no help for existing objects. Not built |
| **Read, number and sort the links ahead, and keep them beside the graph** | Chosen. Nothing that a reader can see changes before the commit, so an abandoned import needs no undoing |

## What was built

Once an import has passed its validation, the node that commits it announces its parts to every node, and waits. A busy node reads the staged rows from their owners, under the governor. It numbers their objects, and keeps the links sorted, at about 12 bytes each, which count in the skeleton's size.
Announcing during the validation would save a trip, but every refused import would then leave numbers behind.

At the commit:

- The links of subjects, two thirds of all in `quillhouse`, become an *overlay*. A reader adds a subject's part of it to that subject's own links, so this costs nothing for each link. A paced read later writes them into the records. A small import's become edits.
- The links of inner objects become edits. An overlay there would cost a test in every step of every search.
- The labels are there already. Their rule allows for edges that are absent, so the touched hierarchies are labelled ahead, with all announced imports counted in. The commit checks each edge, and labels again if floods have broken many.

No answer depends on the announcement. A node reads the import after its commit, as before, if it was idle, has restarted, has no room, has shed its subjects meanwhile, or was far slower than the others.
An idle node is left out because it has no checks to protect, and a first load would only wait longer.

## The second cause

On the real machines, failures went on for half a minute after most nodes had their subjects back. The run's last metrics show why. In the run before it, each of the 40 nodes had 29 million of its relationships in memory, in about 320 MB.
After `onboarding`, 31 nodes had 8 to 28 million, at 12 to 18 bytes each in place of 11.

A skeleton that lacks subjects stops sparing their lists, and those come before the resources' lists. So nodes that were short of memory unloaded their resources' lists at once. They then had to read them back and number them again, at the pace that an overloaded node leaves to upkeep.
That is an inference from those metrics and the code: we did not repeat the run. Subjects' lists now stay spared while only an import is being read. `TestSubjectsListsStaySparedWhileAnImportIsReadAfterItsCommit` holds that.

Imports stalled for the same reason. An overloaded node leaves all paced work a sixteenth of its cores, and upkeep takes half of that.
