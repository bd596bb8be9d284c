# The whole peak on real machines

## The questions

These were written before any machine was started. [One machine](peak-on-one-machine.md) shows what a check costs, but its packets never leave the kernel, its clients are as near to every region as to
their own, and its disks never lose power. [The last attempt](unshipped/five-regions.md) missed 10 ms, and left three faults unexplained.

1. Through the proxy, does p99 stay within 10 ms at 2 million checks and 20,000 writes a second, on at most 180 server cores with capped memory? If not, where does each millisecond above the floor go?
2. Are clients that call the nodes directly within 1.5 times their floor?
3. Does `onboarding` still fail checks, or get a node killed for memory?
4. Does any check fail when a node is killed or paused, or the leader is killed? Do a lost region's clients move within 2 s, and then fail none, when the other regions really are far away?
5. Is any acknowledged write lost when two regions lose power, and then all five?

A rehearsal in one region with remote voters comes first. It answers the first three for a fifth of the checks and all of the writes, on a fifth of the machines.

### For the second cluster

These too were written first. Since the first cluster, 200 million tuples have come to fit the cap on one machine, and a local cell fails no check beside `onboarding`. But on one machine the tunnels take no cores,
and no connection has to gather speed.

1. Is the whole peak answered under the cap of 2.59 GB for five minutes, through proxies and directly? How far above its floor is each?
2. How much of a check's time is spent between the proxy's message and the node's answer? The proxy now counts that.
3. Does `onboarding` now fail no check?
4. Do fresh tokens still wait after the leader's death, now that [a new leader starts slowly](voter-failover.md#the-new-leaders-links-are-cold)? Do the other three faults still fail no check?
5. The log has changed since. Is every acknowledged write still there after two regions lose power, and then all five? This one was added while the cluster ran, before its test.

## The answers

These are from the second cluster. [The first](#the-first-cluster) follows.

**The whole peak is now answered under the cap, also beside `onboarding`. 10 ms is still missed, and so is 1.5 times the floor for direct clients.** No answer was wrong, and no acknowledged write was lost.
But after all five regions lost power, no node was healthy for 95 s.

The cluster had the first one's shape, with 180 server cores, and 200 million tuples from seed 52309, which nothing was tuned to. Every figure is one run of a profile-guided build of cd50e196, under the cap of 2.59 GB.
We started two spare generators in each region. Before the runs they replaced three that had lost 2 to 3% of their time to their hosts, and the rest were given back. No server was replaced.
That did little good: a generator that had lost nothing then lost 36% in the first run, and another 41% in the last.

The load took 142 s. All 40 nodes had their subjects 47 to 134 s later, with 1,022 to 1,050 MB of skeleton. Every row offers 2 million checks and 20,000 writes a second, with the four scenarios. Latencies are in ms.

| Client | Seconds | p50, p99, p99.9 | The floor's p50, p99 | Checks failed | Busy cores: servers, proxies | Answers verified |
|---|---|---|---|---|---|---|
| Proxy | 300 | 5.5, 39, 100 | 2.4, 20 | 439 of 600 million | 66, 21 | 151,745 |
| Direct | 300 | 11.9, 65, 133 | 6.1, 22.5 | 0.014% | 116 | 161,510 |
| Proxy, with `onboarding` | 110 | 5.3, 55, 160 | Not run | 0.019% | 83, 21 | 151,331 |

| p99, and the floor's | asia-east | eu-north | eu-west | us-east | us-west |
|---|---|---|---|---|---|
| Proxy | 83, 31 | 21, 9.4 | 12.5, 13 | 21, 8.3 | 16, 6.4 |
| Direct | 73, 20 | 65, 23 | 41, 19 | 85, 24 | 53, 24 |
| Proxy, with `onboarding` | 14 | 17 | 14 | 120 | 18 |

In each run through proxies, all the failures were at the one generator whose host stole the most. We think that its proxy took its own delays for the nodes' overload, and did not test that.
So `onboarding` has not been shown to fail none, but 19 generators of 20 failed none, and no region's checks took rounds. Both large imports finished, and 20 small ones.

Direct clients had 2.9 times their floor, and 29% of their checks took a round. Twelve nodes refused 81,885 checks between them: 1,300 in the first minute, and 27,000 in each of the last two. We do not know why that grew.
Writes had a median of 370 to 380 ms and a p99 of 740 to 760, as before.

### The median, accounted for

The 13 generators that lost under 4.5% to their hosts had medians of 4.4 to 5.8 ms, and a p99 of 10.0 to 19.7. These parts are theirs. They mix means with medians, so they add up to a little more than the whole.

| Part | ms | How we know |
|---|---|---|
| The bare round trip | 2.1 | The floor's median |
| Inside the node | 0.3 | Its own mean |
| The rest of a message's trip, whose mean was 3.4 | 1.0 | By subtraction. It holds the network's skew, the tunnels' load, and the wait to be read at each end |
| Inside the proxy, between its read and the answer | 0.4 | Its mean for a check, less that trip |
| The proxy's two half ticks | About 1.0 | [Timed on one machine](proxy.md#where-a-check-waits). The floor leaves out both |
| The middle generator's median | 4.6 | |

The first cluster's "3 ms that are ours" came partly from taking the floor's median from the proxy's mean. About 1.7 ms are ours now. The whole run's median is 3.1 ms above its floor's, where it was 4.4, though on other hosts.
Halving the proxy's ticks would gain 0.3 ms for half as much CPU again, so we left them.

### Faults

These were made in one run at the peak, through proxies. **No check failed**, and no promise was broken in 150,568 answers and 2.4 million writes. With no fault the worst region's p99 was 18 to 20 ms, so the run cannot show a return to 10.

| Fault | The worst region's p99 in the next three seconds, ms | Writes |
|---|---|---|
| A node is killed, and started 7 s later | 22, 19, 18 | 207 failed. The others went on |
| Another is paused for 8 s | 21, 21, 18 | They went on |
| The leader is killed | 18, 25, 19. That of fresh tokens was 66 in the second, where it had been 1,020 | They went on after 1.24 s. 273 failed |
| The new leader's region is paused for 15 s | 700, 450, 98. Its clients moved in the first, and then had a median of 45 ms | They went on after 1.3 s. 31,500 failed, which is about what was sent to that region in 8 s |
| It goes on | 88, 115, 90. Its clients were home after 4 s | |

### Power cuts, after a change of schema

These were at 200,000 checks and 5,000 writes a second, about four minutes after `onboarding` had begun. All 479,321 acknowledged writes were in the log afterwards, and no promise was broken in 97,184 answers.

| Power cut | Writes | Checks |
|---|---|---|
| Two regions: their voters within a second, and their nodes over the next 9 s | Went on after 0.9 s | None failed |
| All five, within 2 s | Went on 3 s after the restart | **All failed until the run ended, 27 s after the restart. Nodes were healthy after 95 to 143 s** |

The first cluster had taken 15 s. This time all 40 nodes threw away their saved skeletons, 16 of them after the first cut. On 39 it was of another schema, and one node could not yet confirm its revision. We did not find out why none had saved again since.
The next thing to build is to extend a saved skeleton to a new schema, as a running node does, or at least to save soon after such a change.

### On one machine

The same faults ran once with `scripts/measure/faults.sh`, at 5b016e9d, with five regions of two cells, 4 million tuples and 500,000 checks a second. The machine ran nothing else, but its cores waited 1,987 s for their host in 236 s.
So p99 was 22 ms with no fault, and a return to 10 ms has still not been shown. No ordinary check failed in the four faults, and writes went on within 0.5 s of the leader's death and 1.3 s of the region's.
But 24,306 failed when the region came back. [That was mended](bugs/first-node-back-gets-all-checks.md) before the second cluster, and the script was not run again.

These are three short verified runs each, side by side on that machine:

| | |
|---|---|
| The median write in three idle zones, ms | 2.7, 2.7, 2.5 |
| The same on one node | 1.9, 1.2, 1.2 |
| CPU for a write, with three voters and three nodes at 20,000 a second, µs | About 90, 90, 80, where the aim is 75 |

The proxy's CPU was not measured there, because we gave two scripts one port. On a busy machine it was 6.7 to 8.2 µs a check.

## The first cluster

**10 ms was missed, and so was the cap on memory.** The whole peak was answered only with 12% more memory than the cap allows, and not beside `onboarding`. No answer was wrong, and no acknowledged write was lost.

Every figure is one run of `scripts/measure/machines.sh`, with a profile-guided build. The virtual machines share their hosts, which stole from 0 to 50% of a machine's time in a run, and another machine's in the next.
Their packets pass through a tunnel on their own cores. No machine was replaced.

## The rehearsal

One region had two cells of four 4-core nodes, and five voters were in five regions. Four generators sent 400,000 checks and 20,000 writes a second, with the four scenarios, through their proxies.
Time was short, so it had **only 10 million tuples. That was a mistake**: it could not show that 200 million do not fit.

Its one verified run of 15 s had a median of 5.8 ms and a p99 of 13.8, where the floor's p99 was 18.8. The proxy beat the floor because three nodes were losing 11 to 25% to their hosts, and it can go round them.
We then tried other settings of the router, for 8 s each and unverified:

| A check is hedged after | One message in | Each generator's p99, ms | Hedged | The worst node's stolen time |
|---|---|---|---|---|
| 4 ms, as shipped | 0.9 ms | 11, 12, 21, 46. The last two generators lost 18 and 31% themselves | 3 to 14% | 20% |
| 1.8 ms, and one in three may be | 0.9 | 13, 13, 14, 15 | 26 to 35% | 20% |
| 31 ms | 0.9 | 35, 36, 36, 37 | 1% | 39% |
| 4 ms | 1.9 | 21, 23, 23, 24 | 2 to 4% | 50% |

The hosts changed too much between rows to rank them finely. Hedging sooner gained nothing that we could see, so nothing was changed. Sending half as many messages left the median where it was, at 5.3 to 5.9 ms, and deserves another trial.

## Five regions

Each region had two cells of four 4-core nodes and a 4-core voter, which makes 180 server cores, and four 8-core generators. There were 200 million tuples from seed 48117, which nothing was tuned to. Loading them took 95 s, and the scenarios' rows 41 s more.
Every row offers 2 million checks and 20,000 writes a second, with the four scenarios. The benchmark's cap is 2.59 GB for each node. Latencies are in ms.

| Commit | Cap, GB | Client | Seconds | p50, p99, p99.9 | The floor's p50, p99 | Checks failed | Busy cores: servers, proxies | Answers verified |
|---|---|---|---|---|---|---|---|---|
| 4a0fca16 | **2.59** | Proxy | 20 | Failed | 3.1, 24 | **84%** | 136, 47 | 6,639 |
| 4a0fca16 | 5.14 | Proxy | 300 | 7.3, 40, 105 | 2.9, 17.5 | 0.002% | 64, 24 | 116,484 |
| 4a0fca16 | 5.14 | Direct | 30 | 13.4, 69, 113 | 8.0, 53 | None | 113 | 131,348 |
| 626e7897 | 2.89 | Proxy | 90 | 7.0, 34, 61 | 2.7, 19 | None | 65, 22 | 120,317 |
| 626e7897 | 2.89 | Proxy, with `onboarding` | 110 | 195, failed | Not run | **32%** | 122, 43 | 83,297 |

Servers' cores are those of their whole machines. In the long run the nodes' own processes took 32, and most of the rest is probably the tunnels. No check took a round there, and a packet carried 17 checks. Of direct checks, 34% took one.
Writes had a median of 370 ms and a p99 of 740, which include the generator's trip to another region and the lagging nodes' 300 ms.

| p99, and the floor's | asia-east | eu-north | eu-west | us-east | us-west |
|---|---|---|---|---|---|
| Proxy, 300 s | 34, 11 | 41, 11 | 75, 28 | 26, 16 | 24, 15 |
| Direct | 46, 26 | 58, 28 | 95, 88 | 54, 28 | 59, 23 |

Direct clients had 1.3 times the floor overall, but one bad generator set that floor. **In four regions they had 1.8 to 2.6 times it**, so we count 1.5 as missed. A third of their checks make two trips, and the floor makes one.

### Where the milliseconds go

This is the long run. The proxies and the nodes time their own parts, so those are means. The first and last rows are medians, and the sum is only rough.

| Part | ms | How we know |
|---|---|---|
| The bare round trip | 2.9 | The floor |
| Inside the node | 0.45 | Its own timing. One check in 1,000 took over 5 ms |
| Waiting for the node's tick | About 0.5 | Half of a tick. Not measured |
| The rest of the proxy's 6.65 ms | 2.8 | By subtraction |
| Between the generator and the proxy, with the proxy's two ticks | About 0.7 to 1.3 | The difference between the two ends |
| All | 7.3 | |

We cannot divide the 2.8 ms further. It holds the wait for a link's next message, the proxy's own waits for a core, and whatever the tunnel adds under load: the floor runs afterwards, on idle machines, with no writes and 64 bytes for a check in place of 93.

**The tail follows the generators' hosts.** The seven generators that lost under 4.5% of their time had a p99 of 12.5 to 15 ms, and the seven that lost 12 to 22% had 21 to 125. All the failures were at one of those. The generators were 5.6 ms late at p99,
so by the benchmark's rule the run partly measures them. But even the best generator of any run had 11.3 ms, beside a floor of 6.9. So a quiet host alone would not have held 10 ms: about 3 ms of the median is ours to explain and remove.

### The cap

A node under a limit of 2.59 GB gave its skeleton and its lists 1,190 MB. They need about 1,400: 1,060 to 1,110 for the skeleton with its subjects, and 320 for the resources' numbered lists.
A model at a tenth of the size had fitted, because it set `--memory` itself and so missed that a node lowers it. On 29 of 40 nodes the skeleton gave up its subjects, and still took 900 MB. The other 11 held an eighth of their lists. Rounds and reads from disk then overloaded every node.

Commit 5672c3e7 gives them 1,430 MB. With it, and a skeleton read afresh, 10 nodes fitted, but **30 still gave up their subjects** part of the way through reading them. The skeleton seems to be larger then than afterwards: we saw up to 1,143 MB. We did not offer that cluster the peak.
With 2.89 GB all 40 kept them. [It has since been made to fit](under-the-cap.md), in one cell on one machine.

### Onboarding

No check failed for the first 27 s, which held small imports and the change of schema. Then, as the import of 5 million was committed, every node's skeleton lacked subjects at once. For 20 s, 85 to 98% of checks failed, and failures ended only 70 s after they began.
Most nodes had their subjects back half a minute before that, so there may be a second cause. Only eight small imports and one large one finished, of about 57 and two. All 40 nodes were still running afterwards.

A cell on four local cores shows the same. A large import's subjects are left to a later read, so checks take rounds meanwhile. That overloads the cell, which slows the read. Nodes now [read an import's links before its commit](import-ahead.md). That entry has the second cause too.

## Faults at the peak

These went through the proxy, at 4a0fca16 with 5.14 GB. No promise was broken in 115,755 answers and 2.5 million writes. Between faults a region's p99 was 12 to 25 ms, except where one generator's host raised it.

| Fault | Checks | Writes |
|---|---|---|
| A node is killed, and started 7 s later | None failed in its region, whose p99 stayed at 11 to 17 ms | 183 failed. The others went on |
| Another is paused for 8 s | None failed, and its region's p99 stayed at 16 to 18 ms | They went on |
| The leader is killed | None failed. **In three regions p99 was 660 to 920 ms in the second second, and 56 to 450 in the third** | A new one was acknowledged after 1.3 s, where 0.2 is usual. 1,210 failed |
| A region's servers are cut off for 15 s | None failed, then or after the repair. Its clients moved within a second, whose p99 was 800 ms, and then had a median of 47 ms. They were home 6 s after the repair | The 14,800 that were sent there failed |

1,424 checks did fail, in one second, 14 s after the killed node had been started again. They were in another region, at the generator that had failed checks in the long run too.

The slow checks after the leader's death were those with fresh tokens. We guess that some regions learned late of commits that had been acknowledged elsewhere, and did not test that.

On one machine, `scripts/measure/faults.sh` ran twice with three regions of two cells of two nodes, at 15,000 checks a second on five cores of a busy host. No ordinary check failed in any of the four faults. The new-enemy checks that were aimed at a paused node did.
Writes resumed after 0.92 and 0.94 s, and the silent region's clients moved in a third of a second. The generator's own lateness, of 7 to 13 ms at p99, hid whether 10 ms returns within a second. It has not been run on a quiet machine, or at that machine's top rate.

## Power cuts

The generators sent 5,000 writes and 200,000 checks a second. A cut killed a machine's processes and dropped what they had not synced. A line that was written without syncing before the second cut was gone from all 45 servers.

| Power cut | Off for | Writes | Checks |
|---|---|---|---|
| Two regions | 12 s | Went on after 1.5 s | None failed |
| All five, within 2 s | 11 s | Went on 4 s after the restart | The last failed 15 s after the restart |

All 528,975 acknowledged writes were in the log afterwards, whole and at their revisions. No promise was broken in 93,002 answers, or in 11,513 tuples that were read back.

## What went wrong with the tools

- After a run with failed writes, every generator reads the run's log. The two that read it through a lagging node had not finished after three minutes, and we restarted those nodes to move them on.
- The power cut emptied the servers' unsynced records of their CPU time in the run before it. That run was verified from the generators' records alone.
