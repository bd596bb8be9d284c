# What the generator and the Go client cost

## The problem

With the Go client, the generator took 6.9 µs a check at 1 million a second, ran 3 ms late, and shed load at 1.5 million on ten cores. So [the peak](peak-on-one-machine.md) could not even be offered.
The aim was 3 µs and 1 ms, through the public client, with a fresh draw for every check.

## Where the time went

This is one client at 200,000 checks a second on two cores of a busy machine, by `perf`. Go's own profile leaves out the runtime's monitor thread, and blames page faults on the copy that meets them.

| Part | Share |
|---|---|
| Starting a check in the client: copying, hashing, routing and encoding | 15% |
| Ending it, with the generator's counting | 11 |
| Drawing it and its token, and spelling its names | 19 |
| The runtime's monitor, taking processors from naps and writes | 10 |
| Writing packets, with the kernel's delivery over loopback | 10 |
| The scheduler | 7 |
| Page faults for garbage. These overlap the rows above | 5 |
| grpc-go's own code | About 6 |

We had guessed that the stream needed a transport of its own. **That was wrong**: it could save 6% and some wake-ups, and `DialOptions` would no longer reach the stream. It was not built.
A fifth of the time, spread over the first three rows, was cache misses on pooled objects. A pool shuffles them, so they missed even on one core.

## What each change gained

These are short runs of that same setup, in µs a check. The machine's load moved them by a fifth between rows, so compare only within a row.

| Change | Before | After |
|---|---|---|
| Raw system calls on the client's sockets and the writes' ones, and naps in Go's poller. The monitor fell to 0.3% | 5.7 | 4.9 |
| A link holds checks by value under the lowest free ID, with the 40 bytes that an answer needs kept apart. The generator's calls are in a ring, and it spells eight digits at once | 5.6; 5.6 | 4.6; 4.9 |
| A busy link waits out its pace before it waits for a check. An earlier try was dropped as noise, so this time we counted context switches | 66,000; 71,000; 65,000 switches. 4.0; 3.4; 3.2 µs | 55,000; 46,000; 55,000. 3.5; 3.6; 3.4 µs, which is no gain that we could see |
| A link reuses its message, unless an interceptor could keep it | 22 collections at `GOGC=100` | 13 |

The generator had been passing its own transport credentials to the client, which replaced the client's. It now passes a TLS configuration, as an application does.

Ordinary senders still nap in a system call. The poller's timer has no slack, so they sent smaller packets with it, and that would have changed the load that servers are measured under.

## In five regions

**Both aims are missed, and the peak still cannot be offered.** These runs had 2 million tuples, the four scenarios and ten cores for the generator, and lasted 6 s. The two generators took turns on one cluster.
The host was starved: its cores waited 846 s for the 2,642 s that they ran, so the lateness says little. Each run verified 11,000 to 21,000 answers, and none was wrong.

| Offered a second | Generator | µs for each check answered | Late at p99, ms | Checks shed, with the warm-up |
|---|---|---|---|---|
| 1,000,000 | Before | 8.1; 5.9 | It shed; 12 | 1.4 million; none |
| 1,000,000 | After | 4.4; 5.1; 4.5 | 39; 4.5; 7.5 | 64,000; none; none |
| 2,000,000 | Before | 6.4; 6.8 | It shed | 7.1 and 7.3 million |
| 2,000,000 | After | 7.6; 6.5 | It shed | 7.4 and 3.3 million |

A time limit cut off the third runs, and a trial of one process for each client. That is the next thing to try. The scheduler was a fifth of the profile after the second change, and one client took
3.2 and 3.5 µs on one processor, against 4.3 and 4.4 on two. But it was then 5 ms late at p99, against 0.7, on a core that it shared. `pemba bench run --part` can already divide a run.

## One process for each core

`pemba bench --processes N` starts N children of one thread each. A child sends checks in one region and writes to all, so its tokens still come from every region. The parent measures the servers, and verifies the children's records as one run.

The first trial in five regions said nothing: the host stole a third of the time, and both forms shed at 1 million. On a quiet host, ten children then offered 1.75 million checks a second at 4.1 µs each, but 2.2 ms late at p99.
To see past the busy machine's noise, we gave one child real-time priority on its core, at 200,000 checks and 2,000 writes a second in one region. These are single runs of 12 s:

| A child's room for garbage | µs a check, with the writes | Late at p99 | Its late seconds |
|---|---|---|---|
| 128 MiB | 3.4 | 1.9 ms | One in three or four, by 1.4 to 3.4 ms |
| 512 MiB, touched beforehand | 2.7 | 0.6 ms | None over 1 ms |

We had divided the room between the children to save memory. But a child then collected every 4 s, and marked for 8 to 11 ms on its only thread. A busy child now takes over half a gigabyte.

The first row also had one second of 24 ms, the first that was measured. That is [the slow first second](peak-on-one-machine.md#measured-afterwards) or a part of it: the parent was reading all of `/proc` and every node's metrics on the generator's cores.
It now does so half a second before the warm-up ends. The second row has that change too, so its lateness owes something to each.

Drawing a check is still an eighth of a child's time, and waking up a tenth.

## The proxy

It gained nothing that we could measure. At 50,000 checks a second it took 9.5, 9.7 and 8.7 µs before the first three changes, and 9.2, 9.0 and 9.1 after. On the machine above it took 9.1 to 9.5 before and 9.7 to 10.2 after,
with a median that was 0.5 ms lower. Those two builds also differ in the port and the nodes, and we did not find which change did that.

Half of its time is system calls, and a quarter is sending alone. Starting a check in the router is 5%. So 8 µs needs fewer packets or wake-ups. A node's reply wakes it, and then waits for the port's tick anyway.
