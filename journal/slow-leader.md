# A leader that is slow

## The problem

A leader whose delay rose gradually, or whose uplink narrowed, kept the lead, and [all five regions refused every check](bugs/slow-leader-link-stops-every-region.md).
Only silence and a stalled disk could unseat it. We wanted one rule for every cause, which needs nothing of the slow voter, and which moves nothing when all voters are slow.

## The choices

Only the options with figures were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who judges | The followers | The leader, by its own lag. It may be too starved to notice, and its handover crosses the slow link |
| By what | The age of the follower's own proof of freshness, which is what nodes need. It uses no wall clock, and a leader of 0388a78 supplies it | Round trips alone, which miss bandwidth. The log's time against the local clock, which a wrong clock fools |
| Whether another would do better | Pings and syncs compared like for like, and then a trial of the follower's links | An election as the experiment. Only a leader's links are ever full, so equal narrow links would pass the lead round for ever |
| How the leader goes | Any objector who sees a majority moves all voters to the next term, and the usual election follows. Voters of 0388a78 obey that too | A forced campaign: under load the others' logs outgrow the candidate's while its request travels |
| When it may return | After 15 s of quick pings, timely commits and passed trials, doubled at each relapse | A fixed wait, after which a narrow link would win the lead back by its distance |

## Results

`TestSlowSeeds` slows one voter or region, mostly the leader's, in one direction or both, or else all voters alike. Each cell counts the faults that failed, of those that were run.
"Before" is 60 seeds, and "after" is 300, on the simulated clock.

| Fault | Before: a sound region refused checks | Before: a write took over 3.5 s | After: either | After: the slowest write |
|---|---|---|---|---|
| Delay of 0.1 to 2 s | 8 of 13 | 9 of 13 | 0 of 76 | 3.33 s |
| A narrow link | 13 of 16 | 13 of 16 | 0 of 80 | 3.22 s |
| Loss of 5 to 50% | 1 of 14 | 4 of 14 | 0 of 73 | 3.28 s |
| Syncs of 0.2 to 3 s | 0 of 11 | 0 of 11 | 0 of 67 | 1.26 s |
| Stopped for 0.1 to 1.5 s after each 20 ms | 0 of 12 | 0 of 12 | 0 of 81 | 3.06 s |

With real processes, the bug's two triggers had no check refused in a sound region, of about 1,700 each. The same held with the leader and two other voters on 0388a78. Each was run twice.
A cluster of five regions on four cores, so overloaded by 20,000 writes a second that they took 9 s, held no election in its one run. Seed 5230 of `TestSeeds`, which was once slow, passed 40 runs of 40.

## What each step gained, and our wrong guesses

| Step | Seeds that failed |
|---|---|
| No fix | 23 of 60 |
| Objections, with a trial only if the leader's pings were quick | 10 of 36, each with all links narrow, and with 6 to 10 terms in 20 s. We had guessed that slow pings meant a fault of the leader's own, but a full link slows them too |
| A trial in every case, which gets no easier after a failure | 5 of 260, all for a write over 3.5 s: two split votes, one election that two voters ignored because a stuttering leader had just woken, and two with 25% loss |
| A voter yields once to a rival's request for pre-votes, heeds a real candidate though it hears the leader, and seconds another's objection. These three were measured only together | 1 of 220: with all links narrow, heartbeats stalled for 0.6 s |
| Silence counts half for a follower that has failed its trial. Nodes had also learned to leave a slow voter by now | 1 of 300: with all links narrow, one dismissal. We take it that an attempt had slowed the pings by which the next was timed |
| Later attempts get no more time than the first | 2 of 300, mostly other seeds. No check was refused and no term ended needlessly, but with 25% and 50% loss towards the leader, one write took over 3.5 s |
| Failed trials are forgotten after 10 s of timely commits | Before it, 2 of 77 further seeds. One had 25% loss again. In seed 667 checks were refused, because the leader alone became narrow while the followers were still resting from an overload |

We hoped to delete the older special cases, and could not.

- **The handover by a leader whose disk has stalled** is a second quicker than a dismissal. Without it, the write in `TestARegionWhoseVoterHangsAsItIsElectedWritesSoon` took 4.1 s, where 3 s are allowed.
- **The least round trips of five minutes** still choose among sound voters, since recent ones make every busy leader look misplaced. They no longer decide whether a leader is sound.

## The writes that still took over 3.5 s

Whole seeds fail too seldom to compare designs. So we also ran a short fault on the feed's test cluster: five regions each write every 0.3 s, and the leader is slow for 7 s. Its traces showed four causes.

1. **A leader that wakes during the election spoils it.** After a stop of about 0.7 s, its entries reach the others between their pre-votes and their votes. The candidate loses, and all wait over a second for it, and then a turn for the old leader. Now they see from each other's reports that the election is lost, and a sluggish voter goes to the back of the line.
2. **Nodes were loyal to the replaced leader** for half a second. Now they are not, if its pings stall and the rival's do not.
3. **One connection from a follower to the leader stalls.** The node's race cannot notice: the follower sees the copy's commit, and answers the original. The writes that were not raced stay behind. Now the follower hedges them on another connection. In `TestAWriteGoesRoundAStalledConnectionToTheLeader` the slowest write fell from 5.1 to 0.8 s.
4. **Nodes move up to six times while a leader fails,** often to that leader, which is the last to lose its standing. Each move begins their writes again. Now a node leaves a hedge with a second voter.

Each cell gives the faults whose slowest write took over 3 s, those over 3.5 s, and all that were run. Each step includes those above it, except the one that was dropped.

| Step | Stopped for 0.55 to 0.9 s | 25% loss | 50% loss |
|---|---|---|---|
| Before | 65, 39 of 240 | 9, 0 of 240 | 53, 4 of 240 |
| 1. Lost elections | 1, 0 of 60 | Not run | 14, 2 of 60 |
| 2. No loyalty to a voter that stalls | 0, 0 of 60 | Not run | 3, 0 of 60 |
| 3. The follower's hedge | Not run | 9, 1 of 180 | 14, 1 of 180 |
| Dropped: move only to a voter that has just answered a probe | Not run | 4, 0 of 120 | 13, 1 of 120 |
| 4. The node's hedge | 0, 0 of 160 | 2, 1 of 260 | 1, 0 of 260 |

We had guessed that step 3 would mend loss towards the leader, but it gains nothing in this table. The dropped step failed because a lossy leader does go on answering probes.

Seed 366 of `TestSlowNodeSeeds` failed 8 runs of 8 before, and 0 of 4 after. Its seeds 36 and 65, and seed 161 of `TestSlowSeeds`, failed in neither, in as many runs.
Seeds 4 to 203 of both tests passed both before and after. Of their 643 faults, those with a write over 2.5 s fell from 45 to 24, and over 3 s from 14 to 6. None of their 157 overloads ended a term.
With 40% loss at a follower, the slowest write in 1,000 runs took 2.48 s, so `TestANodeLeavesASlowVoterUntilItHasProvedItself` bounds each write at 3.5 s again.

## What 2,000 more simulations found

Seeds 7000 to 7249 of eight of the simulation's tests made over 2,100 runs. None broke a promise about answers or durability, and two were too slow.

**Seed 7189 of `TestSlowNodeSeeds` held a write for 3.5 s.** A leader with narrow links answers probes until it is dismissed, so its own nodes were not searching, and hedged nothing.
Hedging as soon as the voter lags made that seed slower, in five runs of five. We take it that other regions' nodes then spent their one hedge on the leader. So a write is also hedged again when the second voter changes.
Each cell is from 100 faults on the feed's test cluster: how many had a write of over 3 s, and the slowest.

| | Narrow links | 25 or 50% loss |
|---|---|---|
| Before | 9, 3.39 s | 3, 3.11 s |
| Only sooner | 6, 3.23 | 1, 3.22 |
| Only again | 1, 3.06 | 1, 3.03 |
| Both | 0, 2.82 | 0, 2.91 |

**Seed 7206 of `TestOutageSeeds` resumed 5.2 s after a restart.** The two voters that were left had used up their one yield, and split the vote when the third came back. A restarted voter's first answer now gives the rival another turn.
The seed resumes in 3.4 s. Of twelve moments of return, two or three split the vote before, and none does now.

**Seed 8312 of `TestSlowSeeds`**, the only failure in 1,600 further runs after those fixes, held writes for over 3.5 s too. The leader handed over to a nearer voter whose delay had been rising for 4 s, since distances are those of the last minutes. It now looks at the present trip as well.

**Writes with an idempotency key are now hedged too.** One copy might be refused for want of room for keys, and another then be committed. So that refusal is definite only for a write that was sent once. A write that was resent after a broken link had the same hole.
Behind a stalled connection, the slowest of 20 such writes took 5.3 s, and now under 1.5.

## What is left

- **Heavy loss** has no bound on a single stall. Of 520 faults with 25 or 50% loss, one had a write that took over 3.5 s. It took 3.69 s, of which 2.1 s passed before a majority objected. It has no expected failure: 300 runs of three voters with 50% loss did not show it.
- **Rare long syncs on every voter** are not helped. With 1% of syncs taking 2.5 s, at about 20 writes a second for 12 minutes, 0 of 6,948 checks were refused before and 3 of 6,887 after, with 86 and 81 terms.
  Without the handover it was 20 of 6,698, with 68 terms. A voter applies only what its own disk has, so the leader's stall and a follower's add up. Applying what a majority has would end that.
- **Links that are all too narrow** cause no election, but nothing here makes the log take fewer writes.
- **A leader is kept** if the others' links could not carry three times what it delivers, or if it delivers over 4 MiB a second to each and its pings are quick. `TestALeaderThatCannotCarryTheLoadGivesWayToOneThatCan` is expected to fail.
- **Trials were not run on a real network**, where TCP starts slowly. Three attempts in a row are meant to cover that.
- **The simulated narrow link is harsher than TCP on small messages.** Each takes a turn of its own, where TCP would join them.
