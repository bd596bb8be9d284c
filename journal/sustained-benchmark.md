# A benchmark that can last

## The problem

Every published run of the peak lasted 30 s, and its writes had no idempotency keys, though the Go client's always do. Longer runs showed four faults in the tool itself.

- With `perf` on one region of the peak, a quarter of the checks over 10 ms had waited for the generator's own collector.
- A twelve-minute run gave no report. The verifier read the run's commits afterwards, and the log had been trimmed.
- One five-minute run of four gave no report within its time limit.
- A generator kept every write, and counters for every second. The verifier took 3.7 GB for five minutes.

## Following the log

| Option | |
|---|---|
| Watch the whole log during the run | Not built. One node of one thread, which is 80% busy, would send 20,000 messages a second. The run would measure its verifier |
| Read the voters' archive afterwards, as a backup does | Not built. It reaches back a day, but only while the disk has room, and it works on no other server |
| **Read only the gaps between acknowledged revisions** | Chosen |

Revisions are dense, and the verifier had always thrown away the commits that a generator saw acknowledged. So it reads the same commits as before: failed writes, repeats and other runs' writes. It looks for gaps every 10 s, and stays 10 s behind.
Like the old verifier, it does not compare an acknowledged write with the log's copy. `tools/logcheck` does that.

The generators stream their records to the supervising process, which sees every acknowledgement. Generators on separate machines still cannot follow, since none knows of the others' writes. `merge` reads their gaps afterwards.

A long run is judged in windows of two million writes, each on the state that the last has left. The first version would have dropped the documents that a window had created, as the state between runs does, although a later check may ask about them. It keeps those that a sampled check or read names.

## The generator's garbage

A collection costs a process of one thread in two ways: marking grows with the pointers that are live, and sweeping with the garbage.

| What | Before | Now |
|---|---|---|
| Tokens of recent writes | Up to 500,000 objects with pointers, behind a ring of pointers | Pages without pointers |
| The record of writes and sampled checks | Sized for the whole run | Written out every 50 ms |
| Counters of latency | 2.3 KB for each second, region and series | A ring of 64 seconds |
| The two ids of a check | A new 16 KB chunk for every few hundred checks | In the check's reused place |
| A write | Its updates, and a protobuf message | Encoded in place |

A process that sends 100,000 checks and 10,000 writes a second now makes 4 to 5 MB of garbage a second. A fifth of that is the pages of tokens. Nearly all the rest is grpc-go's for each message of the Go client, which an application pays too, so we left it.

Two guesses were wrong. We kept the nodes' pacing of the collector at first, and a child collected 12 times a minute in place of twice: that pacing takes the live heap to be 32 MB at least, and it was now 7. We then meant to collect rarely, with 512 MB of room. But a node takes about 22 ms to sweep that much, and Go's sweeper does not yield to the network. So a child has 32 MB of room beside its live heap, and collects often and briefly.

On a quiet machine, at 100,000 checks and 5,000 writes a second, a child makes 5.6 MB of garbage a second and collects five times a minute. It is 0.7 ms late at p99 and 1.2 to 1.9 at p99.9. In both runs with `perf`, under 0.1% of the slow checks waited for its collector. At the peak, where a child sends twice the checks, it was 1.1 ms late at p99 and 11 at p99.9. That run had no `perf`, so we do not know why.

The Go client's table of unanswered checks regrows after each long stall of a node, and an overloaded run makes 20 MB a second. That follows a stall and does not begin one, so we left it.

## The run that gave no report

We did not reproduce it, and we found no collapse after a start from saved skeletons. Every run below restarted a loaded cluster, which served in 2 to 7 s.

There is a likely cause in the tool. After one failed write, each of the ten generators read the whole log from that write on, through Watch, and the supervisor then read it once more. That would fit the run's extra sixth of CPU time. We overloaded two nodes and a voter on one core for 60 s, once with each generator. Over half of the writes failed. With two children, the old command took 212 s in all, and the new one 105 s.

The verifier now waits for the server for one minute at most after the run. Then the latencies are reported as unverified.

## What a slow check waited for

The throwaway probe needed a patched node. `tools/stalls` needs only `perf`'s samples of each core, so it works on any commit. It adds up what kept each core from its checks since the core was last idle, and blames the longest.

Its first version counted all background work. Applying the log is steady, and through a long backlog it outweighed the collection that began it: 38% of slow checks were blamed on the log, 47% on merges and 12% on the collector. Work now counts only beyond its usual share. The Go client does not say which node answered, so a check is blamed on the longest stall in its region, which may not be the one that it met.

## The baseline

These are all the runs of 179c1c54's servers under this generator on an otherwise idle 32-core virtual machine. Writes had keys. Every run was verified, with 139,000 to 165,000 answers and none wrong. **None held 10 ms.**

### The peak

`TUPLES=80000000 SEED=7102 scripts/measure/peak.sh`, once. The nodes had 1,700 MiB and no cap. The data took 19 GB of disk when loaded, and 53 GB at the end.

| Minute after the warm-up | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| p99, ms | 48 | 158 | 103 | 31 | 49 | 36 |
| In the worst region and class | 56 | Failed | Failed | 66 | 130 | 50 |
| The nodes' cores | 14.5 | 14.2 | 14.5 | 14.2 | 14.7 | 14.1 |
| The voters' cores | 3.6 | 3.6 | 3.6 | 3.7 | 3.7 | 3.8 |

Over those six minutes p50 was 2.6 ms and p99 58. The Go client gave `UNAVAILABLE` for 1.5 million checks, or 0.2%, so p99.9 is a failure. No write failed. The servers took 18.0 cores, and 333 of 360 seconds missed 10 ms.
The busiest node made 24 MB of garbage a second and collected 5.5 times a minute, and the largest held 1.9 GB. The delta had stopped growing, at 224 MB. The host withheld 70 core-seconds in all. The run's 14.6 million writes were verified within 40 s of its end.

That is far worse than the first five minutes without keys, which had a p99 of 8 to 10 ms on 15 cores. The voters share the nodes' 20 cores, so their work for the keys probably preempts the nodes. We have not measured that.

### One region

`SEED=7101 scripts/measure/region.sh compare`, each beside another such run on the machine's other 16 cores.

| Run | p50, p99, p99.9, ms | p99 of each minute | Worst class and minute | Nodes' cores | Voter's cores | Failed |
|---|---|---|---|---|---|---|
| 1 | 2.0, 7.0, 32 | 6.3, 6.6, 8.3 | 20 | 3.19 | 1.12 | 0 |
| 2 | 2.0, 5.3, 31 | 6.3, 5.0, 4.7 | 13 | 3.12 | 1.12 | 0 |
| 3 | 2.1, 9.8, 40 | 5.5, 8.4, 16 | 24 | 3.35 | 1.18 | 0 |
| With `perf` | 2.1, 9.5, 43 | 12, 11, 6.7 | 18 | 3.37 | 1.13 | 0 |
| At 800,000 checks a second | 36, failed, failed | All failed | Failed | 3.99 | 1.14 | 13% |

At 400,000 the worst class was always `new-enemy`'s. A node made 22 to 23 MB of garbage a second, collected 6 to 8 times a minute, and held 0.9 GB. The voter held 0.9 GB too. At 800,000 the nodes answered 698,000 checks a second.

| In the run with `perf`, the checks over 10 ms waited for | Share |
|---|---|
| A node's merges | 50% |
| A node's collector | 38% |
| The skeleton's upkeep | 7% |
| Queueing, with no stall | 2% |
| The generator's page faults and its host | 1.4% |
| Applying the log | 1% |

Merges weigh far more here than the 0.5 to 6% that the probe found. This form has a smaller delta, and is judged only once that is full. The two methods also differ: the probe saw only stretches of over 4 ms, and this one adds up many short steps. Check it at the full size before acting on it.

Commit d209477d, which has later fixes and no work on speed, ran beside runs 1 to 3. Its p99 was 9.2, 7.0 and 22 ms, and its nodes took 3.42, 3.31 and 3.63 cores. The third had `perf` on. So its nodes took 6 to 7% more than 179c1c54's, in two runs.
