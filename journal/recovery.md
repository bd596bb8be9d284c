# Restarting a voter

## The problem

Raft assumes that a voter's disk keeps what it synced. A disk that is replaced, or restored from last night's copy,
breaks that, and the voter cannot tell. A write is on the leader and two followers. One follower comes back without it,
and the other two holders are cut off. The three that are left elect a leader, and the write's revision is given to
something else. With that fault planted, the [simulation](simulation.md) shows exactly this.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Trust any disk that is not empty | An old copy looks like a restart |
| Count restarts on disk | The counter is rolled back with everything else |
| Give each run a new Raft id, admitted by a change of members | Sound while a majority runs. But nobody can commit the changes after a power cut everywhere, so it needs a second protocol for that |
| Refuse to vote until caught up with a leader | The same: after a power cut nobody votes, so there is never a leader |
| **Survey the others for a floor, and act as if the log reached it** | One rule covers one restart and five |

A restarted voter asks the others for their term and the end of their log. Any quorum that it was part of has another
member among any three of the other four. So the highest answer is above all that it could have forgotten. It gives no
vote in that term, none to a candidate below that position, and does not stand until it gets there. After a power cut
everywhere the voter with the longest log is at its floor already, and the rest may vote for it.

`TestFloorCoversEveryCommittedEntry` tries every quorum and every state of every voter, for groups of one to five.

## What the survey misses

This is the flaw in Viewstamped Replication's recovery. Voter X acknowledges an entry, loses its disk, and is vouched
for by the three followers that do not have the entry yet. Then one of them acknowledges it. The leader counts three
holders where there are two, and X's floor does not cover the entry.

The cure is that the witness tells the leader first. Every frame between voters lists the run of each voter that its
sender has heard of. A run is a random number. On hearing of a new one, a leader forgets what that voter acknowledged, a
candidate gives up its term, and the streams of earlier runs are closed.
`TestAcknowledgementFromBeforeARestartDoesNotCount` fails when the list is ignored, and no other test of the package does.

## What the library does not allow

- **A leader never lowers a follower's match index.** It would wait for ever for entries that the follower has lost, and
  its next heartbeat would make the follower panic. Stepping down would cure that, but then every restart of a
  follower would pause writes. So the leader removes the follower from its own view of the group and adds it again, with nothing
  in the log. With four voters that would shrink the quorum from three to two for an instant, in which Raft commits,
  so a phantom voter is added first.
- **A heartbeat's commit index rests on that match index**, and could commit a stale tail on an old disk. Followers drop it. Appends carry
  one too, which is checked.
- **A lone voter answers `ReadIndex` from the commit index on its disk**, which is not synced. Reads wait for the term's first batch.
- **Election timeouts are random and cannot be seeded or withheld.** So followers never tick Raft, and time their own campaigns. That
  also lets the best-connected region go first.

## How far suspects are believed

In a cold start every witness is a suspect. Four disks of five include two holders of each committed entry, so they survive
one old copy but not two. Two things narrow that:

- If only suspects make up the number, a voter waits 2 s for the fifth. Without that, five voters starting together would
  often go on without the one current disk.
- Running voters remember where each other's logs ended. One that comes back shorter is known to be old, and is no witness.

What remains is two old disks that nobody saw, while the third holder is unreachable. That is three faults at once. Refusing
it would mean that a cold start needs all five.

## The override, and a wrong first version

`pemba voter override` lets any majority go on. With `--accept-loss` it does so when most disks are gone. The first version stopped there, with a
warning in the manual. But revisions are dense, so the log would give the lost ones to new writes, and a node that had applied the old
ones would follow on and answer wrongly for ever. Skipping ahead would not help, since that node would still hold writes that others lack.
Now the log marks the break and changes the name by which nodes know it, so running nodes stop. A starting node compares the time
of its last record with the log's. `TestNodesThatHoldALostWriteStop` covers both.

## Details that the manual leaves out

| Voters | Can be down while the rest run | Must be up for one to restart | Must be up after all have stopped | Disks that may be old or empty |
|---|---|---|---|---|
| 1 | 0 | 1 | 1 | 0 |
| 2 | 0 | 2 | 2 | 1 |
| 3 | 1 | 3 | 3 | 1 |
| 4 | 1 | 3 | 3 | 1 |
| 5 | 2 | 4 | 5 | 2 |

The table is for restarts that lose the watermark, such as reboots. It counts voters that have a vote, so three count as two, and five as four, while one is demoted. Two disks of five may be old even then, so all four must be up after all have stopped.
