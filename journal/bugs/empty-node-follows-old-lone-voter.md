# A starting node served from a lone voter's old disk, though its config listed three

State: fixed, except where the config lists only members of the old log, or the node's disk is as old as the voter's and its list of voters has not changed since. It is a case of [an old disk that leads alone](grown-old-disk.md).

**Found by** an independent tester (a model), on real processes.

**How it showed.** A log grew from one voter to three, and a user was revoked. The first voter's machine was put back from before then, with its old config file, while the other two were paused. A node that started with an empty disk and the present file allowed the user, and took writes.

**Cause.** The voter listens for the others for a few seconds, and a running node tells it of the growth. A starting node used its config only for addresses. On Kubernetes, DNS remembers a failure for 30 s, so the others need not even be down.

**Fix.** A starting node believes its config, as a voter does. If the log's epoch is not that of the node's disk, the node asks which voters the log has had, and waits if its config lists another (`feed/outgrown.go`).
Each voter now works out the former members as it applies changes, and keeps them in its snapshots, so no entry of the log has changed.

| Option | Why not |
|---|---|
| Require every listed voter to be a member now | After a power cut, every node whose file still lists a removed voter would wait. It is now required of an empty node |
| Excuse a removed voter only if the answering voter's file lists it too | This was built. A lone voter with such a file does not resume at all, and after a swap the verdict would depend on which voter answered |
| Refuse to add a voter under a former name | Removing a voter and adding it again is an ordinary repair, and a node from `pemba join` has no names |
| Judge at every start | Nodes that are restarted with a file that lists a planned voter would all stop serving |
| Count the voters in the answering voter's own file | One old disk of several may have been restarted with the new file, after their cold start |
| Count any voter that answers | A member of the real log may reach the old disk just as the node asks. Only a voter that knows of no later members counts |

A node from `pemba join` has only addresses, which change in a move, so it compares their number.

**Cost.** Such a node makes one more call at its start. It waits if its file lists a voter that is not running and has yet to be added, or one that version 6 removed, until the file is corrected.

**What is left.** A node whose config file is as old as the voter's knows nothing of the growth. So does a node that has run, cut off, since before it.
An independent tester (a model) showed on real processes that a present file can be fooled too. A log shrank from three voters to one, and grew again under the same names. The snapshot of the lone voter knew both as former members, so an empty node served from it and allowed a revoked user. With new names it waited.
So a removed voter now counts as unknown for a node with an empty disk, which waits until its file is corrected. A node that has run since the regrowth holds records that the old log lacks, and refuses it for that.
That leaves a node whose disk is as old as the voter's. If its file has listed the removed voters all along, both disks and both files are those of a power cut after the shrinking, with a node's file that nobody has updated. To refuse it would stop every node of such a cluster after a power cut, until somebody edited their files. That case of `TestAStartingNodeDoesNotFollowAnOldDiskThatKnowsItsVotersAsRemoved` is expected to fail.

**A file that has changed.** We first gave that argument for every such node, and an independent tester (a model) showed that to be wrong. If the node had run with the shrunk file before the snapshot, and its file now lists the two voters again, somebody has updated the file, which no power cut does. On real processes that node allowed a revoked user in 2 runs of 2, and with new names it waited.

A node now keeps on its disk the voters that its file has listed without a break since they were members (`feed/excused.go`). It excuses a former voter only if that note has it, and the file still has all of the note.
The node reads its file each second, and writes the note only while it is fresh, so neither a wait nor a restart can teach it to excuse more. A node from `pemba join` notes the members. Its seed may be starting too, and then names the voters of a stale file, so a node that would wait asks its seed again.
On real processes, five forms allowed the revoked user before the fix and none after it: put back after the snapshot, the same with a restart, put back before the snapshot, another voter taken out, and a joined node.

| Option | Why not |
|---|---|
| Note the list only at a start | Nodes are not restarted for a change of voters, so the note would miss the shrinking, and would stop nodes whose files were edited long ago |
| Note the whole list as it was last read | An operator may put the voters back in the file, then take the snapshots, and then add the voters |
| Excuse nobody if there is no note | A full disk, or an upgrade by a full stop, would stop nodes. The note is written in place with a checksum, so a failed write leaves none, and never a stale one |
| Judge each voter by itself | A file that has lost a voter since the note is newer than the disk, which is the evidence that we want |

After a cold start, a node now waits if its list both names a removed voter and has changed in a way that the node has not seen while fresh: in the last second, during an outage, under an earlier release, or in its flags. Taking that voter out ends the wait. A list with no removed voter is not affected. A joined node waits for its seed in the same way, and `TestAJoinedNodeServesAfterAPowerCutWithoutItsSeed` is expected to fail.
With no note, the first one holds the whole list, so it excuses a voter that was put back before then.

**Tests.** `TestAStartingNodeDoesNotFollowTheOldDiskOfALoneVoter` fails without the fix, in all four cases. `TestANodeWhoseConfigListsRemovedVotersServesAfterAPowerCut` fails without the list of former members. It used to empty the node's disk, and now keeps it. It now gives the node a file that it can read again, or a seed that it can ask, as the real commands do. Four cases of `TestAStartingNodeDoesNotFollowAnOldDiskThatKnowsItsVotersAsRemoved` fail without the note. `TestAnEmptyNodeWhoseConfigListsRemovedVotersServesOnceThatIsCorrected` has the other case.

## Which nodes are fooled

These cases were in the known issues, where a new reader could not follow them. A node serves from old snapshots of the voters if one of them holds.

- It has run, cut off, since the snapshots were taken.
- Its config file lists only voters that were members then, as a present file does if the log has only shrunk since.
- Its own disk is as old as the snapshots, and its file also lists removed voters that were never taken out of it. The file must still have every member of that time, and every such voter, at the same address.
- Its own disk is as old, and has no note of the listed voters, because version 6 or earlier last wrote it, or because it was full. The node then excuses any removed voter in its file.

A node from `pemba join` compares only the number of voters that its seed names.
