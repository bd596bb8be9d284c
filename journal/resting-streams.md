# What an idle node sends

## The problem

An idle machine with four nodes received 1,100 packets a second. On one machine, a node that had never answered a check sent
18 a second, on 5 connections. After 10 s of checks it had 179 connections and sent 236. So over nine tenths were
heartbeats on fetch links, and their acknowledgements.

The other 18, by reading the code: four probes and two empty records a second, a survey every 2 s, the heartbeats of the
feed and the survey, and TCP's acknowledgements of all these.

## Options

| Way | Trouble |
|---|---|
| A heartbeat every 2 s | Only halves them, and a stall of 2 s could close a connection |
| One heartbeat for each peer, not each stream | Only halves them |
| Close idle links | The first hedge to each peer pays a handshake, which helped to bring down 1,000 nodes. Still worth doing after a long idleness |
| **Let a stream rest once it has been answered** | Chosen. A peer that dies during a rest is found 5 s after the next use, or 35 s without one |

If either end could start a rest, a rest and a frame could cross, and one end would wait for heartbeats that the other no
longer sent. So only the opener decides. Peers agree on the new signal by ALPN, and streams to the previous release never rest.

The first version rested whenever no read had been waiting for a whole beat. An end that was not reading then took silence for
health, and an existing test caught it. A rest now needs a heartbeat that came after the last frame.

## Results

Two regions of 100 nodes, in cells 20 wide, for 30 s. One run each.

| Each second | Before: packets | Wake-ups | CPU | After: packets | Wake-ups | CPU |
|---|---|---|---|---|---|---|
| A node, on average | 236 | 929 | 20 ms | 37 | 195 | 5.2 ms |
| The busiest node | 581 | 1,246 | 27 ms | 255 | 482 | 17 ms |
| A voter | 1,265 | 2,439 | 80 ms | 1,050 | 2,044 | 77 ms |

In a cluster of two nodes, three quarters of the wake-ups were of one thread, which we took to be the Go runtime's monitor.

## What else grows

Nothing found grows with the square of the cluster. Stewards of other regions asked whichever of eight nodes answered first
to survey its region, so several nodes there held a connection to every other. They now ask the region's steward. Its survey
goes out eight nodes at a time, where it went to all at once.

A voter answers four probes a second for each node of its region, and the steward surveys them all. Each change of
placement sends the whole of it to every node, so joining k nodes costs k times that.

Probing half as often would save about 4 of a node's packets, and take a quarter of a second from the time that an election
may last. We left it.

## The rest is 28 beats

With 30, `TestARestingStreamFindsItsPeerDead` failed 3 of 150 runs under the race detector, when the network was cut at the instant of a beat. By reading, a heartbeat that lands just after the opener's beat
puts off the rest by one more, so the peer is found 38 s after the cut, and the test allows 37. We kept the test and shortened the rest: none of 1,200 runs failed.
