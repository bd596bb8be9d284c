# One tick for a process

## The problem

Five regions spent 17 cores on 200,000 checks and 2,000 writes a second. We took the cause to be that every link has its own reader and timer, and planned one event loop for the port, the peers and the log.

We counted first, in three regions of one node with 2 million tuples, on a busy machine. The node had two cores, and its voter shared one. A *sleep* is a thread giving up its core. Figures are for one second.

| Process and load | Cores | Sleeps | System calls | Of those: `epoll_pwait`, `futex`, `nanosleep` | Sends |
|---|---|---|---|---|---|
| A node, idle | 0.01 | 197 | | | |
| With 5,000 writes/s | 0.26 | 2,206 | 7,757 | 4,072, 1,500, 345 | 368 |
| With 100,000 checks/s on streams | 0.63 | 4,582 | 14,445 | 6,974, 2,616, 1,660 | 1,424 |
| Those two with `GOMAXPROCS=1` | 0.20; 0.53 | 1,140; 1,789 | 5,399; 9,179 | `futex`: 79; 102 | 410; 1,422 |
| With 70,000 checks and 2,000 writes | 0.70 | 6,254 | | | |
| A voter, idle | 0.04 | 424 | | | |
| With 5,000 writes/s | 0.21 | 2,468 | 5,667 | 1,265, 493, 1,265 | 590 |

So packets were already few, and a node slept three to six times for each that it sent. Most of those were Go's own. While a processor is idle, each goroutine that becomes runnable wakes a thread, which finds nothing and sleeps again.
And a system call after an idle moment wakes the runtime's monitor, which then polls every 20 µs.

## The options

| Option | Outcome |
|---|---|
| Callbacks for the mesh, the feed and the replica, on the port's loop | Not built. Applying the log waits for locks, for room and for the disk, and 20 ms of it takes about 3 ms. It would have had to leave the loop again. Every timer and hand-off would need its own change |
| `GOMAXPROCS=1`, or changing it with the load | It has the gain, above. But when the one processor is stuck in a page fault or a long pass, none is left to raise the number |
| Sleeping on the last processor too, so that all sockets are read only on the tick | Not built. A goroutine that yields through the poller never lets Go run other processors' timers. Each round would also wait for two more ticks |
| **A reserve**: goroutines hold the idle processors in raw system calls, and a timer in the kernel frees them when the port is 2 ms late | Built, as `platform/reserve` |

With the reserve, goroutines are the steps of one loop on one thread, and Go's scheduler is that loop. The mesh, TLS, the feed and the replica did not change, so the simulation runs the code that ships, though not its scheduling.
Packets from peers still wake that thread when it is idle.

## What each change gained

These are from a quiet machine of 32 cores, with seed 81, which nothing was tuned to. One build had switches that were turned while it ran. It had no profile for the compiler. **Runs were short, and were not verified.**
First one node on four cores, with 10 million `quillhouse` tuples, in three runs of 6 s. Each pair of rows differs in one change, and in each run the second row came first.

| Load | Change | Thousand checks a CPU-second | Median ms | p99 ms |
|---|---|---|---|---|
| 50,000 single calls/s | Without the reserve | 71, 64, 67 | 1.05, 1.09, 1.07 | 1.95, 2.07, 2.03 |
| | With it | 90, 79, 83 | 1.02, 1.04, 1.04 | 2.03, 2.30, 1.99 |
| 100,000/s on one stream | Without the reserve | 108, 100, 97 | 1.56, 1.64, 1.72 | 3.20, 3.44, 3.59 |
| | With it | 145, 132, 112 | 1.68, 1.68, 1.84 | 3.28, 3.44, 3.75 |
| The same, with no reserve | Each message wakes a second worker | 101, 93, 93 | 1.56, 1.64, 1.60 | 3.20, 3.44, 3.28 |
| | It does not | 108, 100, 97 | 1.56, 1.64, 1.72 | 3.20, 3.44, 3.59 |
| 300,000/s on one stream | A connection has one worker | 154, 125, 151 | 51, 60, 54 | Over 1% failed |
| | It is let go before its checks run | 186, 159, 161 | 3.4, 3.6, 3.7 | 6.1, 6.4, 6.7 |
| 200,000 single calls/s | Ticks of 1 ms | 108, 103, 99 | 1.37, 1.37, 1.41 | 2.97, 3.36, 3.12 |
| | Ticks of 0.5 ms | 96, 95, 85 | 1.04, 1.05, 1.07 | 2.30, 2.58, 2.58 |

**Shorter ticks lost.** They give back a third of the millisecond that ticks added to the median, for a tenth more CPU, and the aim is checks for each core within a p99 of 10 ms. They are in "front: shorten ticks at high rates,
and end those that slow callers a little", and were removed by "front: go back to ticks of one length". So the median is still about 1 ms above 0388a78's.

Then [the peak on one machine](peak-on-one-machine.md), with 20 million tuples, in single runs of 8 s on one running cluster. Cells are the 20 nodes' cores, and then the median and p99 in ms. Each row adds to the one above.

| | 500,000 checks/s | 1,000,000 |
|---|---|---|
| Before, but with streams sharing a batch, and with the memo below | 13.1; 1.4, 2.9 | 16.1; 2.4, 16.9 |
| A connection is let go, and a message wakes no second worker | 11.7; 1.4, 2.9 | 16.0; 2.0, 8.0 |
| The reserve | 9.7; 1.4, 3.4, and 10.7; 1.4, 3.9 | 16.2; 2.1, 8.9, and 16.4; 3.8, **200** |
| Streams get ticks | 9.8; 1.9, 4.0 | 15.4; 2.5, 9.1 |
| Ticks of 2 ms, which we did not keep | 9.8; 2.8, 6.4 | 14.5; 3.4, 8.9 |

The run with 200 ms was the first at that rate. Its generator was 22 ms late, and 12,880 checks failed. **The reserve gains nothing at a million**, where a node needs 0.8 cores and is often 2 ms behind.
Allowing 4 ms gave 15.1 cores and 8.3 ms in one run, which is within the noise, and would double what a slow disk can add to a check. Slices of 0.5 ms from the kernel's scheduler made the tail worse: 15 ms.

By then evaluation was 58% of a node and Go's scheduler 5%, so we did not build the full loop.

On another such machine, with a quicker evaluator and client, a million checks/s took the nodes 12.3 and 13.0 cores with ticks for streams, and 13.5 and 13.1 without. The median was 2.1 ms against 1.6, and p99 6.3 to 6.6 against 5.6 to 5.8.
Ticks began at 1,000 messages a second in those runs. At 1.5 million all servers took 18.2 cores, p99 was 33 ms, and the generator shed 41,287 checks. **So the target of 2 million on 16 cores is missed.**

### Streams at a node with time to spare

At 500,000 checks/s in the table above, ticks for streams added 0.5 ms and saved nothing. So gathered messages now wait for ticks only if there are over 8,000 a second, or if the loop uses 30% of its workers' time.
One node with four processors had 50,000 checks/s from four Go clients, on a busy machine, in alternate runs of 6 s:

| | Median, ms | Thousand checks a CPU-second |
|---|---|---|
| With ticks | 1.99, 1.91, 1.52 | 100, 97, 122 |
| Without | 1.41, 1.45, 1.29 | 88, 99, 96 |

## The tail

One node's tail gave way with a core free. We logged each slice that took over 4 ms, with its thread's CPU time and switches, and read the runtime's traces.

| Cause | Evidence | State |
|---|---|---|
| A connection could use only one core | The stream of 300,000/s above | Mended |
| A stream's message of over 16 KiB left the loop, for one goroutine | By reading. A backlog makes such messages | Mended |
| A collection takes one of four processors, for 27 to 35 ms at 550,000 checks/s | With one every 2 s, p99 at 400,000/s was 10 to 20 ms. Single slices took 14 to 29 ms, and had changed threads | **Not mended** |
| The generator's own collection, when it has one core | The slowest second was that of its collection, in both runs that we traced | Not the node |

Sharing a connection shows no gain for single calls on four connections. At 470,000/s with no collections, p99 was 7.5, 17.5 and 20.0 ms if they were never shared, 30.6, 9.4 and 8.1 if always, and 13.4, 13.1 and 8.4
if only when a read holds a tick's work. We kept the last, since in an earlier set at 450,000/s always sharing failed in two runs of three, though each was the first after a start. Those runs used 3.4 to 3.6 cores, so **part of the tail is still unexplained**.

We guessed that a collection strands a worker in its processor's queue, because workers that yield through the poller never let Go steal. So they slept for 30 µs while another's slice was late.
In six runs each, with a collection every 2 s, the median p99 was 13.1 ms against 14.2 at 400,000/s, and 19.4 against 21.7 at 470,000. That is well within the spread.
It is "front: let a busy worker's processor take work from one that the collector has", and was removed by "front: go back to yielding without a nap".

## Hot objects' edits

A profile of the scenarios showed 15% of a node in sorting edits. A folder that changes ten times a second has fifty of them, and every check through it sorted them again. Each evaluator now remembers the result.
In one region on a busy machine that share fell to under 3%, and the evaluator's from 49% to 39%.

The memo first named its table by a weak pointer. A trace showed checks waiting up to 12 ms there, since reading one waits for the end of a collection. `auth.Key.Reach` still reads one, for a key that is limited to some types.

## Callers that wait

Ticks were allowed to cost callers a fifth of their rate. A stricter bound on the running count failed in simulation: callers that lose a tenth passed by luck, and then had ticks for 2 s, which was 98% of the time.
Now a trial of 100 ms must keep 97% of the rate, and passing one only shortens the wait for the next. These are calls a second from grpc-go on the quiet machine, in alternate runs of 2 s with an empty graph.

| Callers, connections | 0388a78 | Now |
|---|---|---|
| 1, 1 | 4,394, 4,236, 4,809 | 4,960, 4,607, 4,824 |
| 16, 4 | 48,060, 48,248, 53,698 | 54,449, 51,559, 54,949 |
| 64, 4 | 173,332, 160,514, 175,133 | 174,694, 163,379, 172,682 |

We did not run the build before this change beside them, so we cannot say which change closed the gap.

## Voters

Three voters at 10,000 writes/s shared two cores of a busy machine. Cells are the cores that two of them took, in two runs.

| | First run | Second |
|---|---|---|
| As they are, with four processors | 0.235, 0.188 | 0.236, 0.188 |
| One more processor that is always held, which keeps the monitor slow | 0.207, 0.153 | 0.195, 0.145 |
| The reserve, under a timer of 1 ms | 0.219, 0.169 | 0.194, 0.142 |
| One processor, and one held | 0.188, 0.139 | 0.156, 0.112 |

The two safe ways would save about 0.2 cores in five regions, where the voters take 1.6 to 1.9. We left them alone.
