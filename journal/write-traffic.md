# What 20,000 writes a second cost the network

## The problem

On machines behind tunnels a packet costs about 20 µs, a tunnel stops at 10,000 to 15,000 packets/s, and a pair of machines
that exchanges over 5 MB/s stalls now and then. At 20,000 writes/s the leader moved 14,000 to 16,000 packets/s with only two nodes in
its region, and exchanged 4 MB/s with each follower.

We had guessed that the leader's CPU was the trouble. It was 0.6 cores, and the same run's write p99 was 285 ms on one machine. So the
450 to 660 ms seen on real machines is not queueing in the code. Up to 150 ms of it is the generator's own trip, since each one
writes to every region. We suspect the leader's tunnel for the rest, and have not shown it.

## Packets

Nearly every proposal and acknowledgement was a packet. Each 4 ms batch cost a follower four frames, since news of its commit and the
answer to that went separately, and on a one-way stream each frame draws a TCP acknowledgement too.

| Option | Outcome |
|---|---|
| One call for many proposals | Not built. With 20 nodes a call would hold about four, and it needs a second method for old voters |
| **Calls may linger in the mesh's outbox** | The same packets, and no change on the wire |
| **Batches every 8 ms, with news of commits inside them** | Half the syncs too |

## Bytes

A write is 153 bytes in the feed and 170 in a Raft entry, much of it UUIDs and random ids.

| | Leader's cores | Leader sends, MB/s | A node receives, MB/s | Leader's packets/s |
|---|---|---|---|---|
| Before | 0.58, 0.62 | 19.5 | 3.1 | 14,200, 15,900 |
| Zstandard's fastest level, on each link | 0.68 | 7.9 | 1.1 | 4,300 |
| **S2, on each link** | 0.53, 0.49 | 10.9 | 1.7 | 4,600, 4,800 |

The command is in [runs-one-machine.md](runs-one-machine.md#the-log). The machine was busy with other work. Zstandard took a quarter of the leader's time. Packing each entry once
for all followers was built to cure that, and dropped: it was a second way to compress and to agree on it, beside the mesh's own, and S2
already leaves every pair at half the rate that stalls.

## The price

The median write takes about 15 ms longer: 275 ms against 260 from asia-east. The node's and the voter's waits apply only to a busy log.

## A p99 of 2 s as checks rose

On real machines, with the leader in another region, the p99 of 20,000 writes/s rose from 0.4 s to over 2 s as checks rose. We guessed that checks starved the
write's goroutines, or the voter beside them. On one machine they do not. With eu-north's voter and node on four cores, and a fifth of the writes:

| Checks/s offered there | Its writes' p50 | p99 |
|---|---|---|
| 1,000 | 255 ms | 290 ms |
| 100,000 | 245 ms | 255 ms |
| 200,000, some refused | 260 ms | 290 ms |
| 300,000, over half refused | 275 ms | 360 ms |

Sending all the writes to that node did give a median of 2.2 to 3.8 s, at any rate of checks, while the node's own mean stayed under 275 ms. The queue was in the
client: a connection has 4,096 calls open at most, which at that latency is about 15,000 writes/s. With five nodes that binds only once writes take a second,
so it would lengthen a delay and not begin one. That leaves the machines' tunnels, which checks and the log share, as the suspect. It is still not shown.

The same profiles give the feed's cost on a node: 0.3 to 0.4 µs a record to receive and decode, against 5.5 to 6.7 µs to apply it to a node that holds
every slot, and about 20 µs to propose each write that the node itself took. The feed was left alone.
