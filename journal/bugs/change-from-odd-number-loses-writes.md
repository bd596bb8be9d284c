# Two of three voters committed a change of which they were no majority

State: fixed. The code that had it is that of 0388a78.

**Found by** [the search of the voter's life](../voter-life.md), and then shown on real voters.

**How it showed.** Of A, B and C, only A and C held a write. They also committed the removal of C, and B heard of that in a report. A lost its disk. B alone vouched for it, as one of two may, and was elected without the write.
The step from three voters to four, which every swap takes, lost a write in the same way.

**Cause.** Recovery assumes that a majority of the newest members holds every committed entry. The Raft library counts by the old members until a change is applied, and a majority of three is not one of two or four.

**Fix.** A voter whose log holds a change from an odd number counts by the new members at once (`Membership.Deciding`). A majority of those always includes one of the old, so Raft's own proof still holds, and nothing stored or sent has changed.

**What failed.** The first fix applied only to leaders. The search then had the leaving voter win an election by the old count. Its one supporter forgot that, was vouched for by the new members alone, and helped the old leader to commit a second entry at one index.

**Considered.** Having a restart also survey the former members is safe. But the write's last copy could then be on a voter that can no longer lead.

**Cost.** Such a change waits for one more voter, which every later write would have needed anyway. A voter of an earlier release counts as before, so the fix is whole once all are upgraded.

**Tests.** Both cases of `TestARemovalLeavesNoWriteOnOneDisk` failed before the fix. The script `change-of-members` has the election, and the step to four.
