# Twelve billion, refills, and two large nodes on real machines

## Questions for borrowed machines

1. One machine of 32 cores: which steps of a first reading leave cores idle at several billion tuples, and what bounds a refill and a restart with 16 cores at each end? Four crowded cores show neither.
2. Several machines: does a region of two one-node cells lose any check while one machine is destroyed, replaced and refilled under the peak? One machine cannot show a silent loss, or a copy that shares a network with checks.

## The first reading

The aim was 40 million tuples a second at 12 billion, where the last attempt had timed out. We profiled `tools/bigskeleton` at 2.5 billion on 32 cores, in slices of two seconds. It kept 17 cores busy, and took 570 ns of processor time a tuple.

| What the slices showed | Change |
|---|---|
| All readers stopped for each flush, which the graph's one writer bounded | Links wait in 256 stripes. A reader that finds them full writes the next stripe, and the others go on. The stripes are at different stages, so the same memory holds half as many links again for each write |
| Staging took 20%, since each link went straight to a block whose end was in another core's cache | A link is appended to its stripe, and one core sorts the stripe into blocks |
| Numbering loaded each object's entry, which it never read, and probed the dictionary twice | `findAll` does neither |
| One core went from each group to the root of its part | It numbers only the roots, in order, and the crew does the rest |

| Option for the next stripe | Verdict |
|---|---|
| The largest | Not built. The order would drift, so old slabs would be left partly full, and a sweep holds the writer's lock |
| Each at its own limit | Not built. One huge group would be rewritten 256 times as often |
| **The next in a fixed order** | Built. With one huge group it acts as the old flush did |

These are on a quiet machine of 32 AMD EPYC cores, with five-byte links and seed 8402. The two builds ran in turn. The four changes were not measured one by one.

| | Million tuples a second | Processor time, s | B a tuple | A check, µs | Verified, none wrong |
|---|---|---|---|---|---|
| 1 billion, f46c6143 | 30.5, 38.6, 39.0 | 545, 480, 480 | 5.33 to 5.34 | 1.12, 1.04, 1.09 | 2,000 each |
| 1 billion, 44d90de3 | 50.6, 51.7, 51.4 | 407, 407, 403 | 5.38 to 5.45 | 1.12, 1.16, 1.16 | 2,000 each |
| **12 billion,** 44d90de3, once | **38.4** | 6,478 | 5.42 | **1.9** | 20,000 |

The first run also paid for the host's finding of new memory. The reading leaves 1 to 2% more garbage, and checks may be 5% slower afterwards, which three runs cannot tell from noise.

**12 billion is shown, and 40 million a second is missed by 4% at that size.** Its 1.12 billion objects took 65 GB, and the process 95. Of its 312 s, 41 lay between the groups' table and the folders', where the last stripes are written and the groups labelled. That was 72. The other tables' ends took 46.
The tool's generator stands in for the disk, so a node, which must also scan its tables, is slower.

One comparison on a borrowed machine is worth nothing: its host took over a third of its time, and the old build ran at half of its earlier speed.

## Numbers for 100 billion

Quillhouse's data has an object for each 10.7 tuples. So 30 billion need 2.8 billion numbers, which 32 bits hold, and 100 billion need 9.3.

| Option | Verdict |
|---|---|
| [Numbers of 34 bits](link-widths.md#numbers-of-34-bits-designed-and-not-built) | Not built. Every search at every size would carry wider numbers. No machine that we have could run a graph that needs them, and that node would take two days to refill beside checks |
| **State the limit, and meet it safely** | Built. 100 billion need a wide cell |

A node used to read 4.29 billion objects before it learnt that a type would not fit, and then advised more memory. The counts now leave such a type out first, and the log names the cause.
Reading the code also showed a trap at 30 billion. Numbers are never reused, and a graph was replaced for garbage only once most of it was that. So deleted folders would in the end have used up the numbers, on every node at once, and each would have dropped its skeleton.
A graph of the widest shape is now replaced at seven eighths, one cell at a time, as narrow ones are. One that was past that from its start only warns. Both are tested with claimed counts and skipped numbers, and not with real objects.

## Refills

We had expected that a refill must send segments as files. The profile says otherwise. At 200 million, with 16 cores at each end, a plain copy took 5.3 to 5.5 s and a refill 8.1, 9.0 and 8.8 s, which is 59 to 68% of its speed.
The sender took 230 ns a tuple on six cores. The receiver took 350 on nine, and 59% of that was making lists, which it would also do from files. Each transfer waited first for one end and then for the other.

So files were not built. Commit 52565d55 had a node run two transfers for each thread, and begin with batches of a second, so that they fell out of step.
It was taken back. It showed no clear gain, an independent tester (a model) saw refills under overload take 10 to 13 s in place of 8, and with 32 threads and slow syncs `TestACopyIsKeptThoughItMissesEveryImport` failed 84 runs of 84, and none without it.

| 30 million, on two crowded cores at each end, in turn | Seconds until warm |
|---|---|
| Before | 8.6, 7.1, 8.8, 8.4, 6.7, 6.7 |
| After | 6.3, 7.2, 6.3, 6.7, 7.4, 5.9 |

The ranges overlap, so **no gain is claimed, and 60% at 500 million was not run again.**

## Two large nodes on real machines

This is one run of 54421d60's changes, after its form on one machine had passed at a tenth of the rate. Two one-node cells of 8 cores held 300 million tuples from seed 8401, with one voter. Four machines each had a generator and a proxy.
They sent 400,000 checks and 20,000 keyed writes a second for ten minutes, with `huge-group`, `hot-folder` and `deep`. One node's machine was destroyed after 63 s, and an empty one started 55 s later.

**The aim, that none fails, was missed.**

| | Result |
|---|---|
| Checks when the machine was destroyed | None failed. No second's p99 passed 13 ms in the next ten |
| Checks in all | 21,128 of 240 million failed, in two seconds, 160 s later. One proxy refused them all. Its host took 11% of its time over the run, against 1% for the others. We think that it took its own stall for overload, and did not test that |
| p50 and p99 | 6.1 and 27 ms, against a floor of 2.0 and 7.8. The three other generators had a p99 of 14 to 15. The first minute had 11.6 |
| Writes | 552,018 failed. The generator ran without `--failover`, and so kept sending half of them to the absent machine |
| Answers | None of 81,196 was wrong. Another 69,508 could not be judged, since the log had been trimmed before the failed writes could be looked up. For the same reason, the acknowledged writes were not compared with the log |
| The surviving node | It took 4.9 cores on average, with the refill and a whole save |
| The refill | Its slots took 474 s, and it was at rest after 531, which is 50 s after the run's end. **So no check was measured on the refilled node** |

The refill averaged about 21 MB a second. Dumps of the sender's goroutines showed nearly all of them waiting for `pace.Link`, which slows a copy whenever an echo is 3 ms late. This network does that by itself: the floor's p99 was 5.8 ms above its median.
At that rate 30 billion would take 15 hours. A link has since learnt to [tell a queue from jitter](refill-jitter.md), but this run has not been repeated.

The run found [a bug](bugs/copy-outlasted-by-a-save.md): the new node threw away the skeleton that it had copied.

## The slow restart

Four restarts after a SIGKILL at 300 million, with 1.5 million checks a second from one second after the generator's start, had a p99 of 3.9, 4.9, 4.0 and 4.3 ms. The second had one slow second, and a p99.9 of 14.
So [the 110 ms at a billion](large-node.md#the-runs) did not come back, and is still unexplained. Profiles of those runs show no loading of lists, so at this size it ends before the checks begin.
