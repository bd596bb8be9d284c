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

## Not built

- **One node of the region pulls the log and relays it.** At 1.7 MB/s a node the copies cost little, and a relay adds a hop and a
  second thing to fail.
- **Leaving a voter whenever its feed is silent.** Every election would move every node and resend its proposals. A stall only adds a
  second source of records.
