# When a voter dies

## The problem

On real machines, killing the leader slowed checks in several regions for a second, and in its own region for much longer. With
`pemba local` we found four causes.

| Cause | Remedy |
|---|---|
| Nodes took 0.5 s or more to leave a dead voter, and four round trips to subscribe to another | They keep an idle stream to the next voter, and use it when theirs resets or a busy feed stalls |
| The hold ignored nodes fed from another region: with asia-east's voter dead, 71% of tokens came too soon there | Voters report how far away their subscribers are, and how far they would reach as leader |
| The new leader answers probes a round trip before its followers do, so nodes of healthy regions left their voter for it and came back, dropping their feed twice | A reachable voter is kept for 500 ms after a farther one becomes healthy |
| All the writes of the pause commit in one burst, which nodes take time to apply | The hold grows with the bytes just pushed |

The third was a surprise: we had looked only at the dead voter's region. A test of the second then found a fifth. A leader that handed over
acknowledged its last commits while the news of them, arriving in the next term, was ignored. It now drains first.

## Measurements

Five regions of two nodes on a busy machine, one run each.

| | Before | After |
|---|---|---|
| Leader killed at 10,000 writes/s: until the next is elected | 0.83 s | 0.59 s |
| The slowest write | 2.0 s | 1.1 s |
| Checks with a fresh token, p99 of the worst second | 133 ms | 7 ms |
| 20,000 writes/s, all voters up: nodes found behind a write just acknowledged | 0 of 5,000 | 0 of 5,000 |
| The same in the 10 s after asia-east's voter is killed | 712 of 5,000 | 1 of 5,000 |

## A leader that goes silent

The aim was that writes resume within 2 s. On the simulated clock, with no load, the slowest write already took 1.8 s: 1 s of silence, 0.3 s for the
election, and the new leader's two trips to a majority. The burst of all the writes that have waited comes on top, and grows with the pause.

| Cause | Remedy | Gain, simulated |
|---|---|---|
| Followers waited 1 s | 0.6 s. Silence counts half while the leader says that a large record is travelling | 0.4 s |
| In two of the first four real runs, the first in line asked and was not elected. We take it that its log was shorter: it is not the voter nearest to the old leader | Voters ping as soon as the leader is late. One that cannot win reports a high cost, and the next goes first | 0.3 s, when it happens |
| A node began to connect to another voter only once it had given up its own | It begins at half that time | 0.2 to 0.3 s, for that region |

The runs are of `pemba local --nodes 1 --cells 1 --threads 3` at 20,000 writes/s and 5,000 checks/s, with SIGSTOP, on 24 cores of a machine with a load of 30 to 50.
The figure is the p99.9 of the writes sent in the worst second.

| Stopped | Before | After |
|---|---|---|
| The leader | 2.0, 3.0, 3.5 s | 1.6 to 2.1 s in 16 runs, one of them over 2 s |
| The leader's region | 2.0, 2.2, 2.7 s | 1.7, 1.7, 1.8 s |
| The farthest voter | 1.8 s | 1.6 s |
| The leader, with the whole cluster on four of those cores | 3.5, 5.3, 6.6 s | 1.8, 1.9, 3.4 s |

Writes failed in one more run after the change, whose logs were not kept. The machine's disk was full at that time.
The risk of a shorter wait is a needless election. There was none in those runs, starved ones included, nor with eight writes of 15.7 MiB at once on six cores.
None of this has been run on separate machines, where the burst also has to fit the links.

## The new leader's links are cold

[On real machines](peak-on-real-machines.md), checks with fresh tokens waited up to a second in three regions after the leader was killed. We had guessed that the dead leader's last commits reached them late. That was wrong: the slow
checks began 1.5 s after the kill, with the next leader's tokens. The logs showed that it was elected after 0.5 s, and that the two far voters answered no probe until 1.6 s later. Their nodes gave them up, dropped their feeds, and came back.

A new leader appended all the writes of the pause in batches of a megabyte. Its connections had carried only pings, so we took TCP's slow start for the cause. Neither the simulated network nor `pemba local` had one, which is how we had missed it.
The simulated network can now imitate it. The table is from there, with five regions, 2 MB/s of writes, and nodes that apply 5 MB/s. It shows a third of the real wait, and no node that leaves its voter.

| The new leader appends | Writes go on after, s | The slowest write, s | The longest wait for an acknowledged write, ms: in the dead leader's region, and elsewhere |
|---|---|---|---|
| All at once, as it did | 1.16 | 1.5 | 360, 230 |
| 64 KB, plus what it has committed | 0.86 | 1.4 | 115, 95 |
| 128 KB, plus a quarter of that | 0.87 | 1.5 | 135, 25 |
| Evenly, 64 KiB in a round trip, plus half of what it has appended | 0.86 | 1.9 | 80, 10 |
| **The same, from 128 KiB** | 0.86 | 1.6 | 90, 0 |

A window that opens with each commit sends its batches in lumps, which the nodes then trail. So we kept the even pace. It lasts 3 s, and does not apply within one region. The 90 ms that remain are the first records on the orphaned region's new feed, which is cold too.
At first it broke `TestAnElectionRefusesNoWrite`, for two reasons. It measured its room by the requests' weight but grew by their packed size, so writes that pack well hardly gathered speed.
And a node's door took the slow start for the log's new rate, shrank its queue, and called the late writes a flood. It now goes by the rate before the pause for those 3 s.
That [still refused writes](bugs/late-record-shrinks-the-door.md) in one run of ten.

Holding acknowledgements until every region had confirmed them was not built. It would add the far regions' whole delay to the pause in writes.

The first guess does describe a fault, which the simulation showed by accident. If a dying leader's news of a commit reaches some voters and is lost for others, its tokens wait in those regions until the election ends, 0.7 to 1.5 s later. That is not mended.

## The receiver's window

At the whole peak, far regions [trailed a new leader](bugs/far-regions-trail-new-leader.md) for three seconds again, and we suspected that its pace was too slow. But a slow pace delays writes, and cannot make a token early.
`pemba local` did not show it: at 20,000 writes a second, fresh tokens had a p99 of 48 ms at most. Its proxy delays bytes and not packets, so the kernel sees no distance.

`scripts/measure/failover.sh` gives each region a network namespace, and delays their packets. The first run showed it, with 550, 800 and 820 ms, and `ss` showed why. The new leader's connection to asia-east was held by the receiver's window for 0.98 s.
BBR ended its start meanwhile, at 1.6 MB/s, and needed 1.5 s more to pass 5. With room made beforehand, the window held it for one round trip, and it passed 7 MB/s in a second.

| Option | Verdict |
|---|---|
| `SO_RCVBUF` | Not built. It turns the kernel's own tuning off, and most machines cap it at 208 KiB |
| **Raise `SO_RCVLOWAT` and take it back** | Chosen. Linux makes room for the mark, up to half of `tcp_rmem`'s limit, and goes on tuning |
| Send padding on idle links | Not built. It would cost traffic between regions all the time |
| Pace the leader by its farthest follower | Not built. Every write would then wait for the link |

These are all the runs, at 20,000 writes a second with BBR and packets of 60,000 bytes. The whole cluster shared three cores of a busy machine, and **none was made on quiet cores**. The last three of each were made in turn, when it was busiest.

| | Fresh tokens' p99 in the worst of the four seconds from the kill, ms | Writes that failed in those seconds |
|---|---|---|
| Before | 820; 880, 450, 860 | 0; 0, 9,320, 2,403 |
| After | 90, 98, 155; 220, 138, 270 | 0, 799, 0; 0, 0, 11,057 |

In the last three runs before the change, and the last after it, writes also failed before the kill, so those cores were overloaded. The 799 were refused by one node, and we did not find why.
The median write still takes 1.2 to 1.6 s in the first second, and about 1 s in the next. CUBIC and ordinary packets were not measured.

## Not built

- **One node of the region pulls the log and relays it.** At 1.7 MB/s a node the copies cost little, and a relay adds a hop and a
  second thing to fail.
- **Leaving a voter whenever its feed is silent.** Every election would move every node and resend its proposals. A stall only adds a
  second source of records.
