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

## Not built

- **One node of the region pulls the log and relays it.** At 1.7 MB/s a node the copies cost little, and a relay adds a hop and a
  second thing to fail.
- **Leaving a voter whenever its feed is silent.** Every election would move every node and resend its proposals. A stall only adds a
  second source of records.
