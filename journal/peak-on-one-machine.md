# The peak on one machine

## The problem

We had been tuning one saturated node, and users run clusters. A build that doubled one node's rate spent as much as before in five regions. Nobody saw that for a
long time, because a run of the whole system was put together afresh each time, and its generator needed a third of the machine. [peak.md](peak.md) has the earlier
attempt on real machines.

`scripts/measure/peak.sh` is now that run: five regions of one cell of four nodes, the first four scenarios, a write for every 100 checks, and the Go client with a routing key.

## Before the routing key

These are from a busy machine, with 10 million tuples and 200,000 checks/s, and were verified. The first run of each build was cut off by a limit of 90 s, and gave no result.

| Build | p99 ms | Server cores |
|---|---|---|
| e274ec0 | 5.5; 5.2 | 17.0 |
| 0388a78 | 17.5 on a starved host; 10.9 | 19.3; 21.3 |

That generator opened two Go clients in each region at this rate, and today's opens one. So these do not compare with the next table.

## The baseline

This is "sim, chaos, router: check through a proxy under faults, and share a late routing key", which already has `platform/reserve`. The machine
was quiet and had 32 cores: 20 for the servers, 2 for the links and 10 for the generator. There were 40 million tuples, and memory was not capped. Each row is **one run
of 12 s**, with every process profiled and 20,000 to 32,000 answers verified. None was wrong, and no write failed.

| Offered a second | Answered | p50, p99, p99.9 ms | Nodes' cores, user + system | Voters | Links | Generator | Its lateness at p99 | Took a round |
|---|---|---|---|---|---|---|---|---|
| 500,000 | All | 1.5, 4.0, 6.9 | 9.6 + 2.4 | 1.9 | 0.8 | 5.1 | 1.8 ms | 0.4% |
| 1,000,000 | All | 3.0, 40, 73 | 14.8 + 2.1 | 1.6 | 0.7 | 6.9 | 3.0 ms | 0.4% |
| 1,500,000 | 1,309,000 | 95, failed | 16.8 + 1.6 | 1.2 | 0.5 | 8.4 | It shed 7% | 15% |
| 2,000,000 | 1,211,000 | 118, failed | 16.7 + 1.4 | 1.3 | 0.6 | 8.7 | It shed 38% | 4% |

Only the first row holds 10 ms. Its worst class in any region had 6.3 ms. In the last two the servers and the generator were both out of CPU, so they
say nothing of how the servers alone meet overload. Writes had a p99 of 570 to 680 ms, because a quarter of them go through the node that `new-enemy` delays by 300 ms.

**Where the time goes.** Between the first two rows, each further check and its share of writes cost 9.6 µs, and a straight line through them leaves 9 cores at no load.
At 1 million a second a node spends 17 µs on a check:

| Part of a node | Share |
|---|---|
| The skeleton's evaluator | 58%, or 9.8 µs |
| Of that: advancing the walks; finding names; beginning; reading lists; searching from both ends. These overlap | 25; 15; 9; 7; 5 |
| Of that too: the prefetch instructions themselves | 17 |
| System calls | 7 |
| Applying the log | 5 |
| Go's scheduler | 5 |

We expected the kernel and wake-ups, which had been half of a node's time in one lightly loaded region. At this rate they are an eighth, and evaluation is the
bottleneck. It takes four times as long as in one node's full batches. Twenty nodes share one machine's caches here, which may be much of that. We did not test it.

**What limits the tail.** At 1 million the servers used 93% of their cores. The three regions that we looked at were slow in the same seconds, and no second was under 15 ms.
That points to threads waiting for a core. It is not the nodes' collector, which ran about once in 30 s and marked for 4 to 11 ms in the two nodes that we traced.
At 500,000 one region had a single second of 28 ms, which we did not explain.

## The generator

The aim was 3 µs a check, so that 8 cores could offer the whole peak under 1 ms late. **It is missed.** At 1 million a second the generator takes 6.9 µs with its writes, and
each further check 3.6. We have no run of the earlier generator beside it on the quiet machine. The figures below are from a busy one.

| Change | Effect |
|---|---|
| Go clients are counted for each region. The rate of all regions had decided how many each one got | 10 clients at the peak, where there were 70. Servers get larger batches too |
| A busy sender wakes every 0.4 ms, and has no allocation for each check | Not measured alone. Its lateness is 0.4 ms at p50 |
| Writes use the lean client | About 60 µs for each at 8,000 a second, with the wake-ups. Half of the profile is the packet. With grpc-go, 20,000 a second took about 100 µs each |
| The client settles a message's replies together, and fetches their checks ahead | Nothing on one core, where no cache line moves. Not measured alone on several |
| 512 MiB of room for garbage, in place of 2 GiB | 4 to 8% less CPU in three pairs of short runs, and nothing after 16 s of warm-up. New pages were the cost |
| A sender for each Go client, in place of one for every two threads | Made after the baseline, where five senders spent 3 µs a check and so had to shed at 1.5 million. Not measured |

A sender that is behind by both 100 ms and 20,000 checks now sheds them, and they count as failed. Both bounds are needed: by time alone, a stall of the
machine would fail checks at rates that the generator can easily catch up with.

These did not help:

- Fetching the next pooled call ahead in the client and the generator gave 5.2, 4.9 and 5.0 CPU-seconds against 4.3, 4.9 and 4.9. Also waiting out a link's pace before waiting for its next check, which
  saves a wake-up, gave 4.8, 4.6 and 4.7. Both are in "client: try fetching calls ahead, and one wake-up less for each message", and the next commit removes them.
- The delayed links are unchanged. They take under one core, and 71% of that is system calls, which only fewer packets would spare.

**What is left.** Drawing a check is a tenth of the generator's profile. A third is each message's way through five goroutines and the kernel, and in a run on two cores about a sixth was
calls moving between the core that starts them and the one that ends them. One client took 7 to 8 µs a check at 130,000 a second on two cores, and about 5 at 150,000 on one,
where it also shed a few percent. So the next step is a client whose one
thread starts, writes, reads and ends its checks, without grpc-go's transport. That guess [proved wrong](generator.md).

## A wrong guess about waiting

Our first runs at 40 million gave nothing within 110 s. Starting takes 35 to 47 s. Verifying 150,000 answers takes 240 CPU-seconds, because the reference evaluator needs 15 ms for a
`deep` check. And the first run after a load read the scenarios' 2.4 million rows back through Watch, since only the base's snapshot had been noted. The load now notes them all.
For a sweep, `--sample 30000` saves most of the verifying.

## Measured afterwards

This is 2272eca3, which has [one tick for a process](one-tick.md) and [the cheaper generator](generator.md), with seed 9173, which nothing was tuned to:

    SEED=9173 scripts/measure/peak.sh 1000000 1000000 1000000 1250000 1500000

The virtual machine ran nothing else, and its 32 cores were divided as in the baseline. They waited 46 s for the host in the 7,524 s that they ran. There were 40 million tuples, and memory was not capped.
The runs followed each other on one cluster. Each lasted 30 s after 5 s of warm-up, had a write for every 100 checks, and had over 150,000 answers verified. None was wrong, no check or write failed, and the generator shed nothing.

| Checks a second | p50, p99, p99.9 ms | p99 of the worst class in any region | Worst second's p99; seconds over 10 ms | All servers' cores | Nodes, user + system | Generator | Its lateness at p99 |
|---|---|---|---|---|---|---|---|
| 1,000,000 | 2.1, 7.5, 15.0 | 11.9 | 14.1; 3 | 14.8 | 10.5 + 2.5 | 5.3 | 2.0 ms |
| 1,000,000 | 2.2, 8.1, 14.4 | 10.6 | 13.4; 4 | 16.0 | 11.3 + 2.9 | 5.5 | 1.1 ms |
| 1,000,000 | 2.1, 7.7, 13.4 | 12.5 | 13.8; 3 | 15.6 | 11.0 + 2.8 | 5.2 | 1.1 ms |
| 1,250,000 | 2.6, 20, 61 | 46 | 76; 25 | 18.0 | 13.0 + 3.3 | 7.1 | 1.8 ms |
| 1,500,000 | 3.3, 49, 113 | 63 | 105; 30 | 18.7 | 13.8 + 3.5 | 7.7 | 4.8 ms |

At 1 million, checks as a whole hold 10 ms, at 63,000 to 68,000 for each core used, or 50,000 for each of the 20 set aside. **But the benchmark's verdict on all five runs is "missed"**: at 1 million,
the `new-enemy` checks of the worst region were over 10 ms each time. No lower rate was run, so the top rate by that rule is not known. The generator was also more than 1 ms late in every run, which counts in these latencies.

The links took 0.7 cores, and 0.3 to 0.4% of checks took a round. Writes had a median of 245 to 260 ms and a p99 of 570 to 600.
200 million tuples under the cap were not run.
