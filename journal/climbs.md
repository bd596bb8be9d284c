# Climbing from the subject, whichever way an arrow points

## The problem

Two ordinary schemas made a check cost as much as its larger side. Scripts showed both on real processes.

- 200 checks below a folder with 30,000 expiring or conditional team shares took 300 to 500 ms, against 6 with plain shares. Every read of the folder's record decoded all its guarded links, before the few that mattered were chosen.
- With `see = reader + child->see`, a denial read every descendant: 16 ms at 200,000. Only groups had links upward, so nothing else could be searched from the subject's side.

## Guarded links

Guarded links differ in length, so a record could only be read from its start.

| Way | Outcome |
|---|---|
| Links of one length, with their text elsewhere, read in place like plain edges | Not built. Links that are merged with edits, or staged by an import, have their text in other memory, so every reader would need two forms |
| An offset for each link | Not built. It adds a fifth to an expiring link |
| An offset for every sixteenth link | Built. A record with up to 16 guarded links is unchanged, and so is the saved file |

A long record is now read one lane at a time, and a narrowed lane only at the subject's sets. That also ended the copy of a whole long record for one edit, and the map that kept such copies.

## Arrows

The climb that narrowed long runs already had the right shape: it finds a superset of the subject's sets, and the descent stays the only judge. So bans, intersections, conditions and cycles need no case of their own.
It now serves every set whose members all lie below its links. A climb keeps to the *scope* of the set that it serves, so a check of a catalogue does not climb through the subject's folders.

What was open was where the links upward come from.

| Way | Outcome |
|---|---|
| Nest every union, as groups are | Not built. A folder would take about 55 bytes in place of 40, by the sizes of an entry, a label and a link, in a skeleton whose size limits a cell. Folders would also join all groups into one connected part, which the labels rely on telling apart |
| Climb through the store's rows, as a lookup does | Not built. It takes no memory and works in a wide cell, but each step is a read of some 13 µs, or a round |
| Keep the links for a kind that is seen to fan out as it is written | Not built. A resource's own list is not in the skeleton, so a project with 200,000 documents would be missed |
| Keep the links for the sets that checks have found costly | Built. They are member links, so they have no labels, and are saved, imported and shed like the subjects' |

The first checks of a new catalogue are therefore as slow as before, until the node has read the links.

A climb is in vain where both sides are large. In `wiki` it took 6% of all evaluation when it followed as many links as the descent, so it now follows a quarter as many. That change was not timed.

## What each change gains by itself

One node on four cores of a busy machine, through HTTP, best of three. Each row's change acts on that row alone.

| Script | Before | After |
|---|--:|--:|
| 200 checks below 30,000 expiring shares | 300 to 500 ms | 8 ms, and 9 with plain shares |
| The 20,000 users of as many conditional shares | 3,081 in 12 s | 555 ms, and 467 with plain shares |
| 20 checks of a catalogue of 200,000 tables | About 320 ms | 2 ms, as with 200 tables |

## A wrong guess

That a track could begin at any time, as it does with a new schema. A save that was under way would then have written links in a lane that its description called free, and a later track could have taken that lane.
A new schema ends such a save, and now a new track does too. That was found by reading, and `TestASaveIsGivenUpIfATrackBeginsMeanwhile` holds it.

## What is left

- A node with no room for subjects, as in a wide cell, does not climb beyond groups.
- A check whose subject is a userset is walked.
- Edits are folded after about 5 s. Until then a check passes over all of a record's edits, so writing 30,000 shares at once slows that folder's checks for that long.

## Details that the manual leaves out

- The climb ignores conditions and bans, and follows a quarter as many links as the descent has. Once the climb is complete, the descent keeps to the sets that the climb reached.
- With `see = reader + child->see` over catalogues of tables, the climb needs a link from each table to its catalogue, which a tree of ordinary folders would never use. So a node reads those links the first time that a check has to go down through a thousand objects. It keeps them with the subjects' memberships, and only if there is room for both.
