# A running voter that may have been replaced or put back

## The problem

[Watermarks](watermark.md#the-two-losses-that-it-left) left two losses, and the manual made an assumption of each. Both were shown again on real processes, with three voters.

| History | Before | After |
|---|---|---|
| A is cut off. B and C acknowledge a revocation, and C dies. B is put back by 8 s with its watermark, in a time namespace that is as far behind, and A returns | The user is allowed | Checks are refused until C is back, and then denied |
| A and B are paused. An override lets C go on with a new B, and they acknowledge a revocation. A and the old B wake | The user is allowed | Checks are refused, and the old B stops once it reaches C |

There was no hypervisor, so the first was a restart on files that were put back by hand. A process that is put back and runs on was tried only in the search, and in simulations in which it has just lost the time.

The journal had argued that A and B cannot tell these from honest histories. That is true, but it stops short. A voter that has been *stopped* for 15 s cannot be told from a replaced one either, and is simply made to wait. The same refusal suits a pause and a freeze.

## The rule

A voter *lapses* if it was paused for 45 s, by its own clocks or its hardware clock, or if another voter finds the time since its boot over 3 s behind. It stops Raft, takes a new claim, and is a suspect. So the rules for restarts, and their searches, cover all that follows.

- **The witness speaks before the voter may.** A leader that was put back could otherwise send a second entry with the term and index of one that it has forgotten, and Raft would take the two for the same. So the expected time comes in the frame that accepts a stream. Earlier releases are sent an empty frame as before, so no format gates it.
- **The claim comes straight after the last.** A restart claims above all that it has heard of. A woken process that did so would take the name from its own replacement.
- **The disk's writes finish first.** Raft is dropped as in a crash, but what it had queued is written before the next Raft starts, and its acknowledgements are thrown away.
- **The override outwaits the pause.** It waits until each voter that is a stranger has run for 48 s, since its predecessor may only be paused. A person has usually taken longer than that already. Any other override takes 16 s, as before.
- **A hung disk is no pause.** A goroutine of its own watches the clock, since the core may wait for a read.

## The options

| Option | Verdict |
|---|---|
| Compare wall clocks as a voter resumes | Rejected by reading. It helps no running voter, and one slow clock would end every resumption |
| The voter remembers the others' clocks, and finds that they have jumped | Built first, and it passed the first history. But its memory is what is put back: a snapshot knows nothing of a machine that has booted since |
| **The witness remembers the voter's clock** | Chosen. Of three voters, each has heard the others since its last start without a watermark, unless one was demoted then |
| Rename the clock at each lapse, so that other witnesses cause no second one | Rejected by reading. Taking the snapshot may itself cause a lapse, after which new witnesses would know only the new name. The voter adds the lost time to its clock instead |
| Lapse after 15 s, as a watermark does, so that no override takes longer | Built first. An independent tester's script of an earlier fault kills one voter and pauses the leader for 20 s, and the log then waited for an operator. That is too ordinary a pair of faults. The 45 s are a trade between such pauses and the override's wait |
| Exit, and let a supervisor restart the voter | Rejected by reading. Nothing restarts a process of `pemba local`, and a pause must cost only time |
| A voter also lapses if it has heard no majority for as long | [Built](unshipped/lease.patch), and not shipped. See [below](#a-replaced-voter-that-runs) |

## What it costs

| After a long pause, on real processes | Before | After |
|---|---|---|
| One voter of three | Under 0.1 s until writes and checks work | 0.2 to 0.4 s |
| Two, or all three | 0.1 s | 1.8 to 2.5 s, and a new epoch |

The figures are from a few runs on a busy machine. The cost in throughput was not measured. The core reads the clock once more for each step, and each store of the watermark has 400 bytes in place of 104.

**The real cost is an outage.** If one voter of three dies, and within 30 s another is paused for 45 s or frozen for 5 s, the log waits for the first or for an override. It used to go on. The same holds for every other case in which a restart without a watermark waits.

## What is left

### A snapshot that is seconds old

Connections outlive about 5 s of silence, and a clock may be 3 s behind. If the hypervisor moves the machine's clocks on, a return to a snapshot looks like a pause, so it counts only from 45 s, or from 15 s if the voter is restarted. The bounds are choices: a clock that is 3 to 5 s behind could also be compared on streams that are already open. Any bound has two histories below it, and to refuse every pause is to have every stall of a process beside a dead voter wait for an operator.
A witness also allows for a drift of 0.1% since it last heard the clock, and knows nothing if it has not heard it since its own start without a watermark. That takes five voters, or a demoted one. Voters of version 7 expect nothing, and nothing is expected of them, or of a voter whose system does not name its boots.
If most voters are put back together, no witness need be left. That is the assumption that version 6 made.

### A replaced voter that runs

A and the old B are cut off together, and go on committing. In one history C is dead. In the other, C goes on with a new B after an override. No message passes, so A and B see the same, and they must go on in the first, or the loss of one region stops the log.
C and the new B likewise see the same whether A and the old B are dead or only cut off, and to refuse both is to have no override. So no rule helps, and `TestAnOverrideLosesNothingThoughTheReplacedVoterLivesOn` is still expected to fail. An old B that restarts with its watermark while the command waits is that same case.

The old B is fenced as soon as it, or A, reaches the other side. `TestAVoterThatRanThroughAnOverrideStopsOnceItsSideReachesTheOther` shows that, and it already held.

One part could still be refused: an old B that runs but hears no majority during the override, and meets A only later. That needs every voter to lapse once it has been without a majority for 45 s, which [a patch](unshipped/lease.patch) does in a dozen lines. With it, `TestAVoterThatRanAloneThroughAnOverrideNeverCountsAgain` passes, which is otherwise expected to fail.
But `TestAMajorityGoesOnAfterALongCutBesideADeadVoter` then fails: with one voter of five down, a split of the network for 90 s stops the log until an operator comes, though no other process has stopped. That breaks the promise that regions resume by themselves, and the operator would still have to make sure that the old process does not run. So this is a choice, and no proof.

Voters that [need no word from the other side](bugs/paused-pair-outlives-override.md) go on after a lapse too. Two voters that are frozen together with no hardware clock see no sign at all, and count as running.

## The search

It gained a lapse, and a return to a snapshot with its memory. Without the lapse, it loses a write in five moves. With it, an override beside a paused voter loses none in 10,315 states. These deep searches ended with no loss:

| Three voters, unless it says otherwise | States |
|---|---|
| Two lapses and a disk; a lapse and any second process; a lapse, a disk and an override | 70,750; 57,768; 14,540 |
| A return, with a lapse and a resumption; two returns and a restart | 52,371; 6,089 |
| A return, with a removal; with demotions | 4,639; 577 |
| Two voters, a lapse, a clone and a disk | 19,482 |
| Five voters, a return and a disk | 56,030 |

The search takes it for granted that the voter finds out. `TestLapsesUnderWritesLoseNothing` stops the real Raft at random moments under writes and cuts.

## Watermarks with an accepted loss or a rollback

Nobody had tried those. Three simulations found nothing: voters that were given up come back with their watermarks, the survivor crashes at eight moments after the loss is accepted, and disks from before a rollback come back.
