# Leads on the log

An independent tester (a model), working on the log, left these leads. None has been run again, so each verdict comes from reading the code.

| Lead | Verdict |
|---|---|
| Two runs of `pemba voter add --replace` for one voter both succeed | Likely true if the new voters are in different regions. The second then adds a vote. Each step is still a change of one member, but the log ends with one voter more than either command meant |
| A leader beside a hung disk can propose a demotion that it cannot commit | Likely true while that disk has hung for under 30 s. It now also takes a voter that [no other has heard](bugs/handover-demotes-first.md) for 30 s, so the log has already stopped. That voter's return then [does not resume it](demotion.md). It has since been [shown and fixed](bugs/stalled-leader-demotes.md) |
| A swap within a region whose clocks are fast makes two clocks of three wrong | The tester saw a ban lapse early that way, in a log of two voters. A majority of wrong clocks is outside the promises, but nothing refuses the vote that makes one |

## A lookup that missed its deadline in `TestRollingUpgrade`

That happened once, with the test's three orders and other tests on four cores. The likely cause is a lack of CPU. One order alone was measured to use 1.4 to 3.3 cores.
In the failed run, lookups slowed on all twelve nodes while imports were in flight, and checks, which come first, mostly did not. Run one after another on four cores, all three orders pass. The failure was not reproduced.

## A write that took over 3.5 s in `TestSlowSeeds`

In seed 1401828, the leader's delay rises to 393 ms, the lead moves, and four regions take no write within 3.5 s. Nothing is lost or answered wrongly.
It failed in 5 runs of 8, both before and after the fixes of [the listening](bugs/far-voters-unheard.md) and [the handover](bugs/leader-needing-slow-disk-stays.md). With version 7 it still failed in 2 runs of 7, and the slowest write of a run that passed took 3.4 s.

It has since been traced. It failed in 1 run of 14, whose slowest writes took 2.8 to 3.5 s. Under that leader an attempt takes 1 s, and the seed changes the schema twice meanwhile.
In the slowest run whose attempts were logged, a write was rejected for the first change after 1 s. Its second attempt was under way as the leader was dismissed, waited 2 s for the election, and was rejected again. The third took 0.3 to 0.5 s.
So it is the known fault of a write that races changes of schema under a slow leader, with an election added. The election's own second is ordinary.

It is not mended. The leader rejects every proposal from before a change of schema, since it cannot tell which ones the change affects. It could accept them across a change that only adds, if the schema's record said so, which needs a new format.

## Leads on refills that were not followed

- A tester once remarked that a Watch from a refilled node took 140 s to begin. There is no record of it, and it was not tried. A refilled node has its imports merged, and a Watch reads all of the watched types for each such import, which would fit.
- By reading, a refill can stall itself for a minute. It waits for the node to follow the log, a full delta stops that until missed imports are mended, and mending waits for the refill. An independent tester (a model) failed twice to show it.
