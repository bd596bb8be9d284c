# One cell of small machines, at the real share

128 machines [loaded 30 billion rows](#30-billion) in 16 minutes. **No run at that size had none failed.** The first lost 1% of 400,000 checks a second, and then a machine vanished with its disk.
With the first cause mended, a cell of the same width held that rate with none failed, on 1 billion rows. The rehearsals come first below.

## The questions

One machine can hold 48 nodes of a million rows each, or one node of 400 million, but not several nodes of 312 million. These questions were written down before any machine was borrowed.

On four machines of four cores and 16 GiB, with 1.25 billion rows:

1. Does a node's pile, and then its share, fit on the disk? Does its sort fit in the memory?
2. Does the network carry a node's 13 GB each way in less time than the processors need?
3. What is the floor of a check's packets: one trip to an owner, and a round of 2.5 requests from there?

On 24, with 7.5 billion, which is the least size at which folders do not fit in a skeleton and a halo is near its real size:

4. How long do the load and the reading of the halo take, and how much memory and disk are left?
5. Does each node hold its share of the real rate, 4,200 checks a second, beside all 20,000 writes a second, with none failed? What is p99, beside the floor?
6. How soon does a node serve after a SIGKILL under that load, and which checks fail meanwhile?

Every figure below is a single run of `scripts/measure/machines.sh`, with a profile-guided build, on nested virtual machines whose traffic passes through a tunnel on their own cores. The two clusters took 132 core-hours.

## The machines

| | |
|---|---|
| Free disk | 25.7 GB |
| Random reads | 70 to 100 µs alone, and 36,000 to 67,000 a second at most |
| The network during a load | 30 to 60 MB/s each way. The processors were the limit |
| Random reads of memory | The fastest of 24 made 2.3 times as many as the slowest. One lost 30% of its time to its host for ten minutes |

| Floor, p50 and p99 in ms | One trip | And a round of 2.5 requests |
|---|---|---|
| 4 nodes, nearly idle | 3.2, 6.1 | 5.6, 11.3 |
| 4 nodes, 4,200 a second each | 3.6, 9.7 | 8.3, 18.4 |
| 24 nodes, the same | | 19 to 23, 55 to 59 |

**So no server could meet 10 ms here.** One more pair of runs on four nodes, just after a test of the disks, had a p99 of 230 ms. The floor sends each request alone, and so had 22,000 packets a second each way where the nodes had 14,000.

## The load

| | 4 nodes, 1.25 billion | 24 nodes, 7.5 billion |
|---|---|---|
| Sending the rows | 4 min 45 s | 9 min 20 s. The fastest machines took 4 minutes |
| Sorting | 3 min 7 s | 1 min 38 s to 4 min 10 s |
| Validating | About 1 min 10 s | About 1 min 25 s |
| Committed after | 9 minutes | 14 min 58 s |
| A node's disk, at most and at the end | 12.1 and 9.1 GB | The same |
| A node's memory while it sorts | 2.3 GB | 2.8 GB |
| Reading a halo of 143 million lists, 4.1 GB | None was needed | 4 min 53 s to 7 min 49 s, and over 10 minutes on the worst host |

Two of the 24 machines failed at once, because the generator put an organization of over 4 million members into one part. We mended it and started those two again five minutes late, and the others waited for them.

On one machine, 55 million rows of `user:*` went into one slot, which is a third more than 30 billion has and passes the limit of one sort. It was sorted in 84 s and then merged in under 20 s, within 3.9 GB.

## The checks

100,000 checks a second through six proxies, with the four scenarios, beside 20,000 writes a second. Every run was verified, and no promise was broken.
From the second run on, nodes had `--memory 6400MiB` beside 4 GiB of ballast. That leaves their own lists 1.4 GB, near what a halo of the full size would, so each node read 2,000 to 3,000 lists a second from its disk.

| Run | What had changed | Failed | p50, p99 in ms | Nodes' cores, of 96 |
|---|---|---|---|---|
| 1 | | 2.8% | 32 | 82 |
| 2 | An excerpt for long searches; the smaller memory | 10.9% | 54 | 77 |
| 3 | The governor makes up missed slices; excerpts are renewed sooner | 3.0% | 40 | 76 |
| 4 | A subject's list is no costly read | **None in 60 s**, and 489 in the 10 s of warm-up after a restart of every node | 28, 148 | 73 |

In the fourth, 99.0% of checks took at most one round and 99.97% at most two. The busiest node took 1.07 times the median.

**`deep` took half of a node.** In a halo of 4 GB each of a hierarchy's 5,000 groups lies on its own page, and a miss cost about 300 ns there. Small cells had hidden that, since their whole halo fits in a cache.

| Option | Verdict |
|---|---|
| Keep each top group's descendants | Not built. A node is asked about one once a second, and a re-nesting ends them all five times a second |
| A second, small table of the same kind | Not built. It would still decode each list and look at its stamp |
| **An excerpt: arrays of objects and links, in which the log marks what it changes** | Built. Searches fell from 1.05 to 0.42 cores of a node between the first two runs |

Each of four planted bugs in its marking failed a test.

**We blamed `deep` for the failures, and were at least partly wrong.** In the third run few passes were long, and still 3% of checks took seconds. A round of over 48 requests was costly as a whole, so its subject's list waited for the governor on its owner's disk.
That queue also charged each read for the time that its reader had been idle. And the governor began one slice each time that it woke, which on these machines takes milliseconds.
The third run changed two things and saved its halos at other times, so we do not know what the governor's change gained by itself. On a simulated clock with wakings of 8 ms, it gives 0.25 cores in place of 0.03.

## A SIGKILL

Twice under that load, the node answered its peers within about 4 s, and was warm after about 60 and 47 s. **But 3 to 5% of checks went on failing for about 25 s**, and a few dozen in later seconds.
Eight loaders of lists and four decoders of the halo had its four cores, and each read for a peer waited for several of the scheduler's turns. We did not check that only the checks which needed that node failed.

A start now gives way on three cores of four once a list has been read from the disk, and the halo is decoded on half of them. Three fifths of the decoding had been a check of each link's position, which readers make anyway.
These two changes came too late for those machines.
On a busy machine, one of two nodes with 50 million rows and two cores was killed under 20,000 checks a second, three times with each build in turn. It had no halo.

| | Checks that failed | Seconds in which any did | Warm after |
|---|---|---|---|
| Before | 4,378, 3,217, 4,405 | 3, 3, 5 | 4.6, 4.8, 7.8 s |
| After | 3,168, 3,744, 3,822 | 1, 2, 2 | 3.7, 4.0, 5.0 s |

## Reading the halo

A node reads about half a million lists a second with half of its cores idle, since one goroutine at a time may write to the table.

| Change | By itself |
|---|---|
| The owner prefetches the lists that it is asked for | Its cost stayed at about 1 µs a list on the one node that we profiled. With six batches in place of three, the cell took 4 min 28 s to 8 min 37 s, with buckets twice as full. No clear gain |
| One goroutine adopts them all | 1.70 and 1.79 µs a list against 1.92 and 1.99, in `BenchmarkFill` on a busy machine |
| Sections of the saved file are decoded in parallel | 31 to 36 ns a list on four cores, against 120 on two before. After a restart of all 24 nodes, they were warm in 17 to 28 s |

Dividing the table among writers would be the next step.

## What differs at 96 nodes

| | At 24 | At 96, by the census | What was done |
|---|---|---|---|
| The halo | 4.1 GB | 7.8 GB, of the 8.5 that it may take | The smaller memory above. A start loaded 6.8 GB of lists beside the halo that it was restoring, and now stops once their room is reserved |
| Its file | Needed twice its size free | 15.6 of 16.5 GB | It needs a quarter more than its size, and goes if the disk runs short |
| A slot | 1.8 million rows | 7.3 million | Sorts of several slots, and the wildcard's, were larger |
| The largest organization | 7 million members | 28 million | The generator cuts it into parts |
| `hot-folder` | Half of the checks | An eighth | **Not tested.** More checks are then cold, and fewer share a packet, on nodes that were three quarters busy |
| The generator and verifier | | | Run at 30 billion on one machine, against a node without the data, whose answers the verifier rejected |
| Links, the log's tree, and hierarchies of which a node owns little | | | 96 nodes on four cores loaded 32 million rows, and no answer was wrong |

Those 96 nodes took 2.3 cores or more at any rate that we tried. With three or four scenarios at 400 to 500 checks a second, three runs failed 92%, 1.2% and none. The first came just after the load. We took that for saturation, and did not prove it.
In the last, 99.8% of checks took at most two rounds.

## 30 billion

The question was written before the machines were borrowed. The data alone takes 870 GB, so no one machine can answer it.

> Does one cell load 30 billion rows in 30 minutes, and then answer 400,000 checks a second beside 20,000 writes with none failed? How soon is a killed node back, and do only the checks that need it fail?

We took 128 nodes. We reckoned that each of the 24 had sent 5,300 requests a second to its peers, while three quarters busy. With `hot-folder` down to an eighth, each of 96 would send 8,300, and each of 128 6,200. They sent 4,300.
There were also three voters, and 32 generators with a proxy each. The machines' speeds differed by a factor of 2.8. All this took 554 core-hours, and every figure is from a single run.

The builds were profile-guided, and had two aids that are not in the product. A file could switch off the longer gathering. After the machine was lost, the generator left out of its read-back the 1% of rows that it could not read.

### The load

The seed gave 29.81 billion rows. We raised a part from 1 to 3 million rows beforehand, since each costs every node a connection and a sync, and did not measure what that gained.
`pemba import` uses the same protocol with parts of half a million, so it will be slower at this width.

| | |
|---|---|
| Sending | 9 min 27 s. After 90 s, the fastest machine had sent four times as many parts as the slowest |
| Sorting | 2 min 42 s at the median, and 4 min 29 s at most |
| **Committed after** | **16 min 2 s** |
| Reading a halo of 206 to 225 million lists, 5.5 to 6.0 GB | 8 min 11 s at the median, and 11 min 13 s at most |
| Every node was warm after | 27 min 19 s |
| A node's disk | 10.3 GB at most during the load, and 6.8 GB after it. 12 GB with the saved halo, and up to 17.7 GB while that is replaced |
| A node's process | 12.1 GB under load, and 13.6 GB at most |

One host began to keep 45% of its machine's time, so that node would have needed ten minutes more. We removed it with `pemba leave` before any check was sent. That moved about 120 slots in 2 min 30 s, while the halos were being read.

### The checks

Each run offered 400,000 checks a second with the four scenarios, beside 20,000 writes a second, for 60 s. Each was verified, and no promise was broken.
A machine was lost just after A, and that hid whether our fix was enough. So C asks that of a whole cell, with as much data as there was time to load.

| | A: 30 billion | B: the same, mended, with one node lost | C: 1 billion, mended |
|---|---|---|---|
| Nodes, and their `--memory` | 127, 10.2 GiB | 126 of those | 124, 1 GiB |
| Checks that failed | **0.98%** | **4.6%** | **None**, and 10 in the first second of the warm-up |
| Writes that failed | 43 | 1 | None |
| At most one round; at most two | 93.9%; 99.81% | 97.3%; 99.96% | 99.6%; 99.97% |
| Subproblems a second: asked, shared, cached | 197,000, 11,000, 2.5 million | 178,000, 99,000, 2.1 million | 147,000, 1,900, 2.2 million |
| The servers' cores, tunnels included | 405 | 363 | 323 |
| The median machine was busy | 93% | 77% | 68% |
| The busiest node against the median | 1.05 | 1.12 | 1.17 |
| The proxies' cores | 34 | 31 | 27 |

| p50, p99 and p99.9 in ms | A | C |
|---|---|---|
| All checks | 83, 2,800, failed | 28, 115, 195 |
| No token, and likewise an old one | 88, failed, failed | 29, 118, 200 |
| A fresh token | 51, 570, 1,080 | 21, 103, 175 |
| New enemy | 113, 780, 1,280 | 36, 123, 200 |
| Writes | 120, 880, 1,480 | 73, 180, 420 |
| The floor, with a round of 1.4 requests | Not run | 19, 80, 115 |

B's median was 45 ms. In C an explanation took 25 ms, a lookup of 1,000 documents 117 ms, and adding a permission 27 ms. At 30 billion our script for those began with a scan, which the lost node failed. We ran no direct clients.

### Why A failed

**We had expected packets to be the limit, and it was `deep` again.** Among 128 nodes each owns one or two groups of each level, so its halo has a hierarchy's lower levels and lacks much of the upper ones.
A search stopped at those, asked for their results, and began again with them all. That outran a quick pass, and a node with no idle time gives long passes only their least share. Some waited for 30 s.
Most nodes were also saving their halos during A, and few during B, so the table overstates what the change gained by itself. The profiles below are the better guide.

| Option | Verdict |
|---|---|
| More steps for a quick pass | Not built. The work would remain, in front of other checks |
| Homes for such hierarchies | Not built. They cost a round, and two nodes would get 40,000 checks a second |
| **The halo takes in what a long search lacks, while it has room to spare** | Built. On two nodes, searches fell from 0.71 and 0.84 cores to 0.32 and 0.34, and long passes from 0.29 and 0.48 to 0.01 |

A node asks each of 127 peers only every 30 ms, so requests never gathered. They now may, while a frame is unanswered, for a time that grows with the region.
Switched off for 25 s, the median node sent 14,400 packets a second against 12,800, and the one that sent fewest 10,700 against 7,900 to 9,400. **Neither its CPU nor the median check changed clearly.** We kept it because it spares slow nodes most.

### A node that is down

`tools/blame` sends checks beside the benchmark, and works out from the data set how near each comes to the node. A check counts as lost if it takes over 3 s.

| Checks lost, if the node owns | B, with its machine gone | C's cell, with a node killed for 8 s of 18 |
|---|---|---|
| The resource or the user | 1,633 of 1,745 | 487 of 1,145 |
| A folder or group that the resource names | 956 of 1,404 | 105 of 1,092 |
| Something further on | 2,950 of 25,484 | 14 of 16,443 |
| None of those | 83 of 87,367 | 2 of 53,320 |

The tool knows only the rows that were loaded, so a later write may have led those 85 to the node. We did not prove that. In B, 39 checks were refused because too many were waiting.
In C's cell 1.8% of checks failed while the node was down. After its start, 4,084 failed in the first second, 25 and 3 in the next two, and then none.

At 30 billion, with B's load, a killed node **answered its peers 3.8 s after the SIGKILL and was warm after 90 s**. The load stopped 12 s before that.
No rise in failures showed above those of the lost machine, which would hide a small one.

### What is left

- Two of 128 machines were lost within an hour. The second ended a run of 3 billion rows before its first check. With one cell that loses data, since imports are not in the log.
- A check that needs a dead node waits 4 s at each of up to three others, so its caller sees its own deadline and no refusal.
- After slots had moved, five nodes had no saved halo for about ten minutes, and the one that we looked at kept a core busy. We take that for a sweep, during which no save begins.
- A save took about 15 s on an idle node, and a minute under load. At 20,000 writes a second one is due every 200 s. C was too short and too small to show what that costs.
- Every restarted node replays the log since its save from a voter. Restarting 120 at once took 400 MB/s from one.
