# The voter's life as one state machine

## The problem

Whether a voter might vote depended on six flags of its core, which were set in seven files beside its disk and its links. Most of the known losses of writes came from that code.
Each was found by running whole clusters through one scenario that somebody had thought of.

## The options

| Option | Verdict |
|---|---|
| A separate model, as in TLA+ | It would check the design and not the code, and several of the losses were in details. Not built |
| Search the real core with the real Raft library | Neither can be copied, so each state would need a replay. Not built |
| **Move the decisions into a pure package, and search that around a small model of Raft** | Chosen |

Package `life` has six phases and one `Step`, which takes an event and a view of the log, and returns actions. The core makes none of those decisions itself. The move changed nothing that is stored or sent.

## What the search covers

A world is a few real machines, each with a disk. A move is a restart, a lost disk, a second process under a name, a round of pings, an election, an append or a change of members. Each names who takes part, so every cut and every frozen process is covered.
An old disk is any earlier length of the log. A budget bounds the faults, writes and elections, and the search tries every order within it. It fails if a leader lacks a committed entry, or commits a second at one index.

It leaves these to the simulation:

- A survey and an election each happen in one move. The only messages that outlast their sender are acknowledgements that a leader has counted.
- Writes are synced at once.
- There is one cluster, so an empty voter hears no other's claims. Declared moves and accepted losses are not searched.
- Raft is a model. The core's use of the real library is tested on real voters.

News of restarts makes most of the states, so each search says how it spreads: with any ping (*free*), only with moves that do something else (*sparse*), or to everyone at once (*instant*).

A *coarse* search also sends whole logs, and has only old disks that end at a committed entry.

## The searches

Each of these ran to its end and found nothing. All have one election unless they say otherwise, and `deepSearches` has the budgets. Together they took about nine minutes on four busy cores. Five smaller ones run with the other tests.

| Voters | What may happen | News | States |
|---|---|---|---|
| 3 | A write, a restart, a lost disk, a lost acknowledgement | Free | 171,000 |
| 3 | A write, a restart, a lost disk, two elections | Sparse | 327,000 |
| 3 | A write, a restart, two lost disks in turn | Sparse | 169,000 |
| 3 | A write, a second process, and a lost disk; or else a restart | Sparse | 182,000; 217,000 |
| 3 | A write, two restarts, an empty disk, two overrides | Sparse | 352,000 |
| 3 | A write, a removal, a lost disk, two elections | Sparse | 750,000 |
| 3 | Two demotions or promotions, a lost disk, two elections | Sparse | 221,000 |
| 3 | A write, three demotions or promotions, a restart, a lost disk | Instant, coarse | 856,000 |
| 3 and a learner | A write, two changes, a lost disk | Instant, coarse | 7,612,000 |
| 5 | A write, a second process | Sparse | 572,000 |
| 5 | A write, two lost disks | Instant | 125,000 |
| 5 | A removal, a lost disk | Instant, coarse | 81,000 |
| 5 | A demotion, two lost disks | Instant, coarse | 454,000 |
| 5, one demoted | Two lost disks, and a write; or else the promotion | Instant, coarse | 500,000; 1,340,000 |

## What it found

Two losses that every earlier test had missed, each with one lost disk, in its first run with a change of members: [a change from an odd number](bugs/change-from-odd-number-loses-writes.md), and [a voter that does not know of its vote](bugs/unaware-new-voter-loses-writes.md).
It then broke the first fix of the former.

`TestTheSearchFindsEachLossWithoutItsFix` withholds from the machines what an earlier fix gave them.

| Fix taken out | Moves in the counterexample |
|---|---|
| [A part-filled disk is noted as such](bugs/half-refilled-voter.md) | 8 |
| [Claims to a name are ordered](bugs/replaced-voter-split-brain.md) | 6 |
| [Changes that are not applied count in a survey](bugs/unheard-removal-loses-writes.md) | 6, after 3 that are given |

Two more were taken out once, by editing `recovery.Survey.losable`. Allowing for [only one old disk of five](bugs/two-old-voter-disks.md) lost a write in 7 moves. Not counting a [demoted](demotion.md) voter there lost one in 6.

## Snapshots, epochs and rollbacks

These came later. A leader may refill a follower from a snapshot, which applies no batch. Where most disks may be old, entries may be lost, and the promise is that no token names two records.
After a declared rollback, a *stray* may start with a disk of the discarded history, and must neither lose an entry nor stop a voter. All have three voters.

| What may happen | States |
|---|---|
| A lost disk, with two snapshots and a restart; a snapshot and a removal; a snapshot and two demotions | 17,000; 35,000; 14,000 |
| Two old disks; with sparse news; with two elections | 68,000; 152,000; 2,167,000 |
| Three old disks | 595,000 |
| A stray and an empty disk, with free news; or with a write and an election | 20,000; 270,000 |
| The same with an old disk | 24,000; 598,000 |

Without the voters' word that they are cold, the search gives one token to two records. It also found two ways in which [a stray still stops a voter](bugs/diverged-voter-poisons-the-log.md). The last two rows are after their fixes.

## The deep searches, with seats

The deep searches were run again once [seats](bugs/two-voters-at-one-address.md) had their final rules, each in a process of its own under a cap of 6 GB. Forty of the 44 ran to their end, with 19 million states in all, and found nothing.
On the way they [broke two versions](bugs/own-voter-waits-after-unused-replacement.md) of the rule for two strangers, which the quick searches had passed. Four did not end on a machine with a load of 150, and were run again later. None has ever failed.

| Search | Result |
|---|---|
| Three, a swap | Passed, with 7,602,000 states |
| Five, a swap | Passed, with 1,662,000 states |
| Five, a stray, a forgotten rollback and an election | Passed, with 612,000 states |
| Three, one demoted, a power cut, a clone and a disk | Stopped at 23,792,000 states, with nothing found. It has never ended |

That last run had over an hour of processor time, and was still finding new states as fast as ever. It is short of time, and not of memory. With news of claims that spreads at once, the same search ends after 36,664 states, so nearly all of its size is who has heard of which run. That form is now a deep search too.
After [pledges](bugs/two-rebooted-voters-wait.md) it passed, and so did the three deep searches of two voters, with 1,081,000 states. The long form was then stopped at 3,588,000, with nothing found. The others have no reboot, and were not run again.

Three fixes were taken out of the source, one at a time:

| Fix taken out | The search that fails | Moves |
|---|---|---|
| [The doubt about a voter in an unexpected place](bugs/replaced-voter-counts-again.md) | Three, one demoted, any copy and a disk | 8, after the demotion |
| [Counting by the next members only if they are one vote away](bugs/refilled-voter-panics.md) | Two, each replaced | 6, after the first swap |
| [Witnesses are of one history](bugs/stray-and-old-disk.md) | Three, an undeclared stray and an old disk | 2, after both have started |

The last needed a new search. The others excuse every loss between a rollback and its declaration.

**Paths that are cut.** A stranger waits, so two processes of one name can now lack witnesses at once, and outbid each other without end. A path ends at its fourth such bid, and each search reports how many did.
Only three have any: 90 paths in one that had ended by itself before seats, and 460 and 17,641 in the two with reboots. A bid changes no log, term or seat. It gives a run that nobody has vouched for a higher claim, and voids the answers that it had.
The rules only compare claims, so the world after a fourth bid should differ from one after an earlier bid in their numbers alone. That is an argument, and the search does not check it.

A search with reboots also drops each move after which more disks are old than its budget allows. That of a process which has been superseded counts as old, once it has to be vouched for.

**The six coarse searches.** 1f23e724 made six searches coarse so that they would end, and none had failed. That was still a weaker test, so five were tried as they were first written.

| Search | Coarse | As first written | Now |
|---|---|---|---|
| Five, a removal | 81,000 | 151,000 | Put back |
| Five, a demotion | 459,000 | 1,219,000 | Put back |
| Five, one demoted | 516,000 | 1,632,000 | Put back |
| Three, demotions | 852,000 | 1,490,000 | Put back |
| Five, a promotion | 1,411,000 | Stopped after 150 s, with nothing found | Still coarse |
| Three, a swap | 7,613,000 | Not tried | Still coarse |

## Wrong guesses

- **The code was expected to shrink.** The core went from 236 methods to 174, and its package from 6,935 lines to 5,932. But with the new package, the move alone added 569 lines, many of them the events, the actions and their driver.
  A later pass looked for code to delete. `deadcode` found no unreachable function, and a reading of most of the core found no decision that `life` also makes. Without tests, the folder has about 11,900 lines, where 0388a78 had 8,656. `life` has about 2,060 of them, and the new judge of slow leaders 520.
- **Three voters were expected to be small.** One write, election, restart and lost disk made 796,000 states. Ending each path once no second leader can commit made that 112,000.
- **The first model had three faults of its own.** A candidate kept a vote that it had been told to discount, which gave a false loss. One round of pings could void its own answers, and a new disk had the same number as the old, both of which hid states. Reading the scripts' output showed those two.
