# Why one log

## The problem

A check that carries a token must see every write up to it, across all objects: the revocation on one folder and the
new document in another. Zanzibar gets that order from Spanner's clocks. Nothing here may depend on clocks agreeing.

## The options

| Option | What a snapshot is | Why not |
|---|---|---|
| A Raft group for each shard, with hybrid clocks | A time, safe only up to the slowest shard's promise | Writes across shards need two-phase commit between regions, and a token is right only if the clocks are |
| The same, with a vector for a token | One number for each shard | Tokens grow with the cluster, and a cached list has no simple range |
| **One Raft group** | One number | Its throughput is one leader's |

The first two were not built. The question was only whether the third has room, and it does. With five voters in one process,
the regions' round trips and real disks (`go test ./internal/voter -run xx -bench Load -benchtime 1x -cpu 8`), 20,000 writes/s
took 2.3 cores for all five and the load together, and the worst region's p99 was 242 to 247 ms. The network alone accounts
for 225 ms of that. The machine was a shared 32-core EPYC, busy with other work. Held to four threads on a busier half of it, earlier builds
saw 300 to 820 ms, so a voter must not be starved.

## Conflicts are resolved before the append

The first plan was the usual one: append proposals, and have every voter resolve them as it applies them. It fails on trimming.
A voter that starts from a Raft snapshot must reach the same verdicts as the rest, so the snapshot must hold the whole window of recent
ids and keys, which is over 100 MB at full load. And every accepted record would be written twice.

So the leader resolves, and an entry holds finished records and rejections. A reader gets a slice of an entry, and a snapshot is
only the schema, the placement and the members. A rejection goes through the log too. Given at once, it could rest on a record that
is never committed, and a later leader might accept a second copy of a proposal that the caller has already retried under a new id.

## Who remembers what was touched

The starting design makes the window of conflicts replicated state, and that was built first (commit 170f901). A profile at 20,000
writes/s put half of the voters' main loops in indexing it: once on each voter, and again on the leader for the entries in flight.

Ids must be on every voter, since forgetting one applies a write twice. But forgetting a touch is safe if it counts as a conflict. So
now only the leader indexes touches, and a new leader rejects any claim from before its term.

| | On every voter | On the leader alone |
|---|---|---|
| The leader's work for a write of three tuples (`BenchmarkResolve/key`, two runs) | 9.4, 11.2 µs | 4.7, 5.1 µs |
| Cores at 20,000 writes/s, an entry every 2 ms (two runs) | 3.2, 3.5 | 2.9, 2.9 |
| An import's fingerprints | 8 bytes a tuple, through the log | Go to the leader only |

The gain for the whole group is smaller than the profile suggested, because syncs and wake-ups cost more than either. The price is that a
conditional write in flight across an election is retried once. With the leader's process killed and CREATEs coming from every region
of `pemba local`, the slowest took 2.3 to 2.6 s in three trials. That was close to the 3 s allowed, so followers now start the election
0.6 s sooner when the leader's stream ends. A leader that only falls silent still costs a plain write 1.5 s on the fake clock.

A claim about a filter is compared with each update since its snapshot, not looked up by type or relation. An index that coarse would
find a conflict for every such claim in a busy cluster. The scan costs about 40 µs at 20,000 writes/s (`BenchmarkResolve/filter`).

## How often to append

| Least time between entries | Cores at 20,000 writes/s | Worst region's p99 |
|---|---|---|
| None: as fast as the loop turns | 4.5, 4.9 | 276, 266 ms |
| 2 ms | 2.9, 2.9, 2.7 | 243, 244, 254 ms |
| **4 ms** | 2.3, 2.3 | 247, 242 ms |

Followers wait half as long between frames of proposals. Nodes are fed every 4 ms anyway. A lone voter does not wait at all, since
nothing would hide the delay.

## Who leads

A write costs the trip to the leader and the leader's trip to its second-nearest voter. From the farthest region that is 225 ms if
us-east or eu-west leads, 250 for us-west, 255 for eu-north and 300 for asia-east. So the leader cannot be left to chance. Voters measure
their round trips, campaign in order of that sum, and hand over to one that has been 20 ms better for 3 s.

## Large records hold up the heartbeats

One loop resolves proposals and sends heartbeats. On an overloaded machine, records of 500,000 updates caused six elections in 22 s.
Decoding, hashing and marshalling now happen on other goroutines. On a busy machine that took the loop's longest stall for such a record from
0.33 to 1.0 s (six trials) to 0.28 to 0.45 s (three), where 0.8 s starts an election. Indexing and copying the record remain in the loop,
so this is a margin and not a bound. One deletion is limited to 100,000 relationships.
