# Restarting a voter while a region is down

## The problem

With one of three zones down, one clean restart of another voter stopped every check until an operator acted. The wait is right: the restarted voter and the missing one [may have committed a write](bugs/restart-in-a-bare-majority.md) that an old disk has forgotten.

## The options

| Option | Verdict |
|---|---|
| Wait, as before | Safe. It is still what happens in the first 30 s of an outage, and below format 4 |
| Believe a voter that stopped cleanly | Helps no crash. Not built |
| Remove the silent voter | An operator must add it again. Four voters also allow for one old disk, where the promise is two. Not built |
| Demote both silent voters of five | A write would be in only two regions. Not built |
| **Demote one silent voter** | Chosen. The quorum keeps its size, and the demoted voter counts among those whose disks may be old |

## The trade-off

The script `outages` in `internal/log/voter/life/testdata` runs both designs on [the real state machine](voter-life.md). After a long outage, it gives each voter one of four fates at one moment: up, restarted, emptied or down.
It lists every case in which one design resumes by itself and the other does not.

| Voters | Only with demotion | Only without | With either | With neither |
|---|---|---|---|---|
| 3 | 4 | 1 | 14 | 14 |
| 5 | 38 | 2 | 87 | 150 |

The three cases that demotion loses are of one kind. The demoted voter was only cut off, and it comes back after the log has lost its majority, as one of a bare majority in which nobody has restarted.
A region that lost power comes back with a restarted voter, for which the old design waits too. So the loss needs a partition of over 30 s, a second site lost during it, and the first to return sooner. The gain needs one outage and any restart, such as a crash or an evicted pod.

The ways out differ too. The old wait needs an override, which loses writes if a disk is old. The new one needs a voter with an empty disk, which loses nothing. With three zones, one at a new address [needs an override too](even-votes.md).

## No rule has both

Take A, B and C, with C silent for as long as you like. Suppose that a rule lets B and C go on when A is lost and C returns. Then they do so too when A is only cut off, and they acknowledge a write.
Now cut C off again, and restart B beside A with a disk from before that. A and B see exactly what they would if B had merely crashed, so if the rule also resumes after a restart, it loses the write with one old disk.

So for each voter that is left, a rule can survive its restart or let C stand in beside it, and not both. Five voters are the same, with two in the place of C. Only the length of the wait before a demotion can be chosen. At 30 s, an ordinary restart or a short partition demotes nobody.

## What else it needed

- **A demotion is a change from an odd number of voters,** and the search showed that [such changes could lose writes](bugs/change-from-odd-number-loses-writes.md). That was fixed first.
- **Swaps.** With C demoted, a swap of B would make A, B and B's successor the voters, and one region a majority. So the demoted voter gets its vote back before any other vote changes.
- **The count of old disks.** Four voters allow for one by themselves. `TestADemotedVoterCountsAmongThoseWhoseDisksMayBeOld` has two, and both it and the search fail if the demoted voter is not counted.

The voter stays demoted if the other silent one of five returns. Giving it back its vote then would tolerate no more failures, and would need another 30 s at the next.

## Results

`TestEachVoterRestartsWhileRegionsAreDown` kills one of three regions, or two of five, under `pemba local`. After a minute it kills each remaining voter in turn, and starts it 6 s later.
In one run on a busy machine, a write and a check in every remaining region were done 1.6 to 2.9 s after each of the five starts.

## A wrong guess

The cost was expected to fall on every outage that ends after a second has begun. The list shows that it falls only on those in which the first voter never restarted.
