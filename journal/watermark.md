# A voter that proves that it has lost nothing

## The problem

With one voter of three dead, a crash of another stopped every check until an operator ran an override, which "can lose acknowledged writes". [Demotion](demotion.md) ends that only after 30 s, and only if two voters stay up for that long.
So a rolling restart that met one failure also needed an operator. The wait was right, since [nothing on the disk tells a restart from a rollback](bugs/restart-in-a-bare-majority.md). An independent tester's script shows it on real processes, and has a second form with a disk that is put back in place, which must go on being refused.

## The options

| Where the proof is | Verdict |
|---|---|
| In the folder: inodes, times of birth or of change | Tried earlier, and lost a write. A filesystem's snapshot brings all of that back |
| With the other voters, from a clean stop | Helps no crash |
| With the region's nodes, as witnesses | Rejected by reading. A write can be acknowledged through the dead voter's region before any other node has it. A proof would need a quorum of nodes to note each vote and entry before it is acknowledged, which is a second consensus on the path of every write. It would add only the reboot of a voter's machine, and not the loss of its zone's power |
| In the kernel's keyring | Docker's default filter forbids the call |
| **In a file in `/dev/shm`** | Chosen. It outlasts a process, and a container inside its pod. It costs two writes of 104 bytes to memory for each sync |

## How it works

The *watermark* is a digest of the term, the vote, the last entry and the voter's note. `raftlog.Commit` stores the old and the new digest before a write, and the new one alone before it returns. So no promise can leave without it, and the format of the disk is unchanged.
The note says whether the disk was whole when it was written. So the watermark only says "this disk is the latest", and every judgement stays in the state machine, where the search sees it.

A run that has both *resumes*. It surveys the others as before, takes their floor, and begins an epoch where it would have. Only one thing differs: the survey does not count it among those that may have forgotten. No message is new but for one flag, which an earlier release ignores, so no format gates it.

**The claim was the hard part.** Any other run claims its name above all that it has heard of. A resumed run must not: its predecessor may have been replaced meanwhile, by a process elsewhere or by one that keeps no watermark, such as an earlier release.
The first design gave claims a field for the start of an unbroken line of runs. It needed new rules for merging, and old peers would not pass it on. Instead a resumed run takes the claim straight after its predecessor's. It is then refused by exactly those who would refuse a paused predecessor, and the existing argument for replacement covers it.

## What it costs in safety

A snapshot of a running machine brings the watermark back. Before, a restart made such a voter a suspect. Now it can resume, and a write is lost if all of these hold:

- Neither the wall clock nor the hardware clock shows a jump of 3 s against the time since the boot.
- Every other voter that has the write is out of its reach for the 1.5 s or more in which it listens.
- No voter within reach has seen its longer log.

Such a voter loses the same write if it is not restarted at all. The manual now says to reboot it. A clean stop could have removed the watermark, which would have kept "restart it" true. But then `kill -9` would be the safe way to restart a voter in an outage, and a rolling restart that met a failure would still stop.

A tester then [lost a write after an override](bugs/watermark-outlives-override.md), so a watermark now lapses 15 s after its process has gone, and [an override waits for that](#the-two-losses-that-it-left).

A restore of all of a machine's files could bring back `/dev/shm` too. So the file holds the time at which it was written, and counts only if the kernel's time of its last change agrees.

## The two losses that it left

Most of both has [since been fixed](lapses.md). This is how they stood.

At 85e59e22 two scripts lost a revocation on real processes. Neither did with its trigger left out, or at 179c1c54. There was no hypervisor, so they put the file in `/dev/shm` back by hand.
In both, A is cut off while B and C acknowledge a write. C then dies, A returns, and a B starts that lacks the write. A and that B see just what they would if C had died first and B had merely crashed, so [no rule of theirs can help](demotion.md#no-rule-has-both).

**B had been replaced through an override.** The override now waits until every stopped process has lost its watermark. So a loss needs the old B to run at some time while the command does. Take two histories:

1. The old B is killed, and resumes beside A ten seconds later, while the command waits.
2. The old B is paused for those ten seconds.

In both, B has the same log and promises, and A and C act alike. The second needs no watermark. The search loses a write in both, and none in 50,669 states if B has no watermark left. An independent tester (a model) then ran the second on real processes, and lost the write twice in two runs, both here and at 179c1c54.
One thing is new: the old B must stay stopped until the command ends, where at 179c1c54 it only had to have stopped once.

**B was put back with its memory.** Take two histories:

1. B is restarted, and resumes beside A.
2. B is not restarted, and goes on beside A.

The second is Raft with a voter that has forgotten, and loses the same write at 179c1c54. That is by argument, and was not run. The first needs more: the machine's own clocks must show under 15 s since the snapshot, and no jump of 3 s.
One thing is new here too: at 179c1c54 any restart made such a voter safe, and now that takes a reboot, or a stop of 15 s. The script still shows this.

| Other option | Verdict |
|---|---|
| No watermark | Built, on a branch that was not kept. Both scripts pass, and it is about 550 lines shorter. But a crash within 30 s of another voter's death then waits for an operator, which is far likelier than either loss |
| No watermark, and demotion after 6 s | Tried. A crash 10 s after a death was over in 1.1 and 2.5 s. But the log waited for an operator when a zone was cut off for 10 s, another was lost and the first returned, which otherwise takes 0.5 s |
| The region's nodes as witnesses | Rejected by reading. A's nodes are cut off with A, and B's need not have the write, or be up |
| The lapse is also judged by the witness's clock, which is not put back | [Since built](lapses.md), for running voters too. It leaves only a machine that is put back within seconds of its snapshot |

## The search

It gained two moves: a restart that resumes, which may also forget an unsynced commit, and a return to a stale watermark with its disk. Three new searches run with the long tests, and each finds a loss when its rule is taken out: when every disk is taken for the latest, and when a resumed run claims above the others.

The deep searches (`-deep`) add resumptions to the earlier faults. These ended with no loss:

| Three voters, unless it says otherwise | States |
|---|---|
| Two resumptions, and an old or empty disk | 275,325 |
| A resumption and such a disk, with a plain restart; with two elections; with an override | 219,681; 435,945; 507,593 |
| The same, with a removal; with demotions; with stale watermarks | 78,122; 206,927; 232,081 |
| A second process under one name, a resumption and an empty disk | 5,907,203 |
| Most disks old, where no token may name two records; a disk from a discarded history | 1,278,196; 430 |
| Any second process, and a resumption | 272,339 |
| A swap, a resumption and a disk | 10,817,114 |
| Two voters, a clone and a disk | 36,265 |
| Four voters, a second process and an empty disk | 3,420,410 |
| Five voters and two disks; five, after a voter has forgotten an acknowledgement | 1,500,806; 64,696 |

The search with a second process first reported a loss. The replaced process had lost its proof and started again as a suspect, while another voter's disk was emptied. That is two old disks of three, and the same moves lose the write with a plain restart.
The searches with reboots already counted a replaced disk as old, and these now do too, but only once the process has lost its proof.

## Results

| Run | Before | After |
|---|---|---|
| The tester's script, after a follower's crash and then the leader's | Never, without an override | 3.5 s and 2.4 s, on a busy machine |
| Its form with an old disk | Refuses | Refuses for 45 s, and then denies |
| `TestResumptionSeeds`, 40 seeds with real round trips: 23 restarts | | 2.2 to 4.95 s until a write is saved and the node serves |

Of that time, 1.5 to 2.5 s is spent listening. Two seeds took over 5 s at first:

- In one, the restarted voter ended the term of a leader that had not noticed, and that leader then waited 1.1 s for an election which nobody had begun. It now stands at once, as after a dismissal.
- In the other, service was back after 3.9 s. The first form of the new test also waited for six more records, which an idle log takes 3 s to make. It now makes a write of its own. `TestOutageSeeds` is unchanged.

## Why demotion stays

For each voter that is left in an outage, a rule can survive its restart *without a proof*, or let the silent voter stand in beside it, [and not both](demotion.md#no-rule-has-both). Watermarks shrink the first kind, but do not empty it:

| In an outage of over 30 s | With demotion | Without |
|---|---|---|
| A process crashes or restarts, under systemd or inside its pod | Resumes | Resumes |
| A Docker container restarts, a pod is made again on its machine, or the system is macOS | Resumes | Waits |
| A voter sets a corrupt log aside, or its disk is emptied or put back | Resumes | Waits |
| Both of two voters lose power | Resumes | Waits |
| The silent voter was only cut off, and returns after another is lost | Waits | Resumes |

The last row needs a long partition, a second site lost during it, and the first to return sooner. Each of the others needs one outage and one ordinary event, and the manual promises them. So [that wait](bugs/demoted-voter-cannot-stand-in.md) remains.

## Details that the manual leaves out

A snapshot of a running machine does bring the watermark back. So the voter still listens for 1.5 s, and takes the word of every voter that answers. It loses its proof if:

- another voter has seen a longer log on its disk, or a later process under its name;
- the wall clock or the hardware clock has jumped by over 3 s since the last process started;
- anything but the voter has written the file, or its folder is a copy;
- its process was gone or paused for 15 s. An override waits that out, since the voters that it passes over may never hear of a replacement.
