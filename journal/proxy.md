# The proxy

The proxy was built twice. Up to [The second build](#the-second-build), this file describes the first, which commit 3be771b records, and whose own hashes do not resolve.

## The problem

On real machines a bare echo of one packet for each check had a p99 of 16 to 29 ms, so no server could hold 10 ms for ordinary clients. The Go client could, because it
gathers, but only Go programs have it. [Routing](client-routing.md) covers where a check goes; this file covers the rest.

Unless it says otherwise, a figure here is from four cores of a machine that others were using: four nodes in two cells on one or two of them, 1 million `quillhouse` tuples,
and runs of 5 to 8 s. CPU times there agree within a tenth from run to run. Tail latencies mean little.

## One router, and one link for each key and node

The first plan was a Go client for each caller's key. It fails when the only endpoint is down and a new key arrives: that client has no directory. So nodes, connections and the
directory belong to one router, and only the streams belong to a key.

The proxy cannot tell a good key from a bad one, and must not guess. A new key simply opens its streams, and a node's refusal of the stream is the caller's error, word for word.
A test compares 18 kinds of check under six keys with what a node says. It needed the stream to carry an error's metadata, which it had dropped.

JSON is served by the nodes' own gateway, on top of the proxy's handlers, rather than by a reverse proxy. That was less code, and checks over HTTP get the same failover.

Writes are sent once. The Go client retries them for a minute under a key of its own. In a proxy that would turn a node's quick refusal into a long wait that no caller asked for. Each kill or pause of a node thus fails the 10 to 90 writes that it holds, and their callers retry them.

**A resend was built (1e85d4d3), narrowed (748fc2f6) and taken out.** It sent a gRPC write that brought its own key again, but only if its node had gone down.
A tester found two faults in that. A proxy that was paused before the second try sent it though the caller had cancelled, which undid 68 revocations in 25 rounds. So the router now looks for a hang-up before each try of a change. The script then undid 7, which a pause between that look and the socket would explain. First tries have the same gap: pauses among them undid 40 in 25 rounds before there was any resend, and 12 now. Only a deadline or `Pemba-Not-After` closes it.
And a call often failed before its link had ended, so its broken connection passed for the node's refusal. A refusal is now known by its trailer.

The look for a hang-up only narrowed the first fault, since each resend was one more moment at which a pause could make a write late. So the proxy then resent only a write whose lateness the log will judge: one with a gRPC deadline, or a `Pemba-Not-After` of its caller's. Any other got `UNAVAILABLE`.
The same script then undid no revocation in its one run of 25 rounds.

**Why it was taken out.** A resend is never saved after its limit, wherever [the log judges that](bugs/abandoned-write-lands-late.md#a-deadline-without-the-header). But a caller may cancel *before* its limit. A proxy that is paused between its look and the socket, and wakes before the limit, then sends the write, in a resend as in a first try. So a resend is one more chance of that known issue, for a caller that revokes without waiting for its limit. A copy of the script whose writes have a deadline of 20 s, and are cancelled after under a second, undid 7 revocations in 2 of 25 rounds. A deadline alone is also not judged while the log's time is in doubt. A failed write costs its caller a retry, and an undone revocation is a wrong answer, so the resend is gone. First tries keep their chance. `TestARelayedWriteIsSentAtMostOnceAndNeverAfterAHangUp` fails with the resend.

## Where the time went

CPU for a check at 50,000 a second, with two cores available:

| Change, each on top of the last | µs |
|---|---|
| First version (commit b40afc7) | 16.5 |
| One processor in place of two | 12.5 |
| Raw system calls on the connections to nodes | 8.0 |

The guess was that grpc-go's stream would be the cost, and would have to be replaced. It is not: at 4,000 messages a second its own code is a few percent. The cost was threads.
With a processor to spare, each hand-off from the port to the sender, the writer and back wakes one. And each ordinary system call wakes the runtime's monitor, which was 17% by itself.
So the proxy starts on one processor and adds more by its CPU time. What is left is mostly the kernel's TCP.

On the node, serving a message on the port's loop in place of three hand-offs took four nodes from 0.89 to 0.75 cores at 50,000 a second. With 59 checks a message, evaluation is
three quarters of what the stream's handler spends, and decompression a tenth.

## When to hold a check back

The old rule sent a message whenever the last had been answered. On a fast network that can be several a millisecond. The new one allows one in 0.9 ms, which is a little under the
port's tick, so that a check never waits for both.

That rule alone (commit 0a4925a) was a bad regression for callers that each wait for an answer. Checks a second from the Go client, on two cores:

| Goroutines | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| The old rule | 5,400 | 19,000 | 59,000 | 183,000 | 437,000 |
| Paced, past eight in flight | 6,900 | 31,000 | **14,000** | **47,000** | **161,000** |
| The same, but sent at once when the number in flight equals its recent peak | 6,200 | 24,000 | 70,000 | 199,000 | 405,000 |

A fixed number of callers reach their peak on every turn, and random arrivals hardly ever do: at 50,000 a second a packet carried 13.3 checks without the rule and 13.4 with it.
Sending as soon as a batch is as large as the last was considered, and is wrong: under random arrivals the size only ever falls.

A node used to hold a batch's replies for up to 1 ms, for its slowest check. So one token that was ahead delayed dozens of checks.
Now the ready ones leave at once, and late ones ride with the next batch's.

## Bytes

A busy pair of machines stalled from about 6 MB/s, which is 65,000 checks a second. Bytes and nanoseconds (to compress, and to decompress) for a check of `quillhouse`:

| Checks in a message | Plain | S2 | MinLZ | Zstandard, fastest |
|---|---|---|---|---|
| 8 | 93 | 77; 151 + 44 | 78; 121 + 33 | 56; 1,251 + 495 |
| 25 | 93 | 74; 122 + 38 | 73; 135 + 41 | 48; 768 + 249 |
| 100 | 93 | 73; 120 + 40 | 72; 124 + 39 | 44; 589 + 149 |

Ids are hexadecimal or base64, so only entropy coding halves them. A table of types and permissions would have saved about what S2 does. Zstandard is used only from 3 KiB,
so a link pays for it only when it carries over 3 MB/s.

## Silence

The Go client waited 300 ms for a silent node. With two cells there is always a second owner, so the proxy waits about 4 ms: it then sends new checks there, and moves the ones in flight.
That needs silence to mean something, so a node now answers every message within a millisecond, if only with an empty one.

A moved check may be evaluated twice. So at first only one in 16 could move. On real machines the share that was sent again sat at that bound, 6.2%, so long stalls found
nothing left. Once the router could see a node's queue (below), it moved checks only to a node that is keeping up, and the bound became one in four.

A simulated test of a silent region failed, and looking into it turned up three faults, of which the second was its cause:

- Two far nodes whose distance had grown could each look silent, and pass a check back and forth. A check now moves once, and only among the usual nodes.
- The first message of a link slept for 292 years if more than eight checks were waiting: a zero time, minus the pace, overflowed. It showed only when a region failed over.
- The nodes of a silent region were found out one after another, at 300 ms each, because only those with checks were watched. A silent node now has the others pinged.

With a node stopped for 3 s or killed, at 30,000 checks a second, none failed, and the p99 of that second was 3 to 14 ms, within the machine's noise.

## Overload

The first version relied on its bound of 65,536 checks in flight, and on flow control. That was wrong: a node reads every message sooner or later, so it went on evaluating checks whose callers had left.
With `portal` at 100,000 checks/s, a deadline of 300 ms, and nodes that had a third of a core between them:

| | Answered in time, a second |
|---|---|
| Flow control alone (commit 97dee2e) | 0, from the second second on |
| Refusing at the router while a node's queue is long | 47,000 |

The router cannot see a queue from its checks' ages, since a check that waits for a token is old too. So each message of replies says how many messages the node has read.

The first rule was that a wait of over 50 ms, for half a second, is overload. The Go client's test of a region that is 100 ms further away failed under it, rightly: a longer route looks the same.
So does the end of a pause. Only overload makes the wait keep growing, and that is now the test.

The same count shows a node that is a few milliseconds behind without being silent, and new checks then go to the other owner. With one of four nodes sharing its core with eight busy loops,
at 60,000 checks/s, the median second's p99 was 12.5 and 14.7 ms before, and 8.3 and 7.5 with this and the larger bound on moves. The two were not measured apart.

## When a region's nodes are gone

Its checks used to go to the nearest region alone, to any node there. That doubles one region's load, and three in four of the added checks take a round in a cell of four. They now go to an owner,
and a link counts as 0.1 ms further off for each check that it holds, so a few checks go to the nearest region and many go to all. The price is up to four more idle streams to each region.
This was tested in simulation, and not measured under load.

## Where it ended

Commit 6bad09e's proxy on one core, the generator on another, and four nodes in two cells on two more, by `PROXY_CORES=26 scripts/measure/cluster.sh`:

| | |
|---|---|
| 50,000 checks/s, three runs of 30 s | 7.7, 7.4 and 7.6 µs a check; 13 checks a packet; p50 2.3 ms; p99 6.7, 5.8 and 6.3 ms; no rounds |
| 200 checks/s to two nodes, p50 directly and through the proxy | 0.36 and 0.60 ms; 0.35 and 0.61; 0.37 and 0.48 |
| A node stopped for 3 s, and one killed, at 50,000 checks/s | No check failed. The worst second from the fault on had a p99 of 7.2 ms, and of 8.0 |

The first measured second of those runs had a p99 of about 35 ms. That is the generator, which on one core stops to read all of `/proc` for the servers' CPU time: it is gone when it is given no processes.

Left undone: the port still copies each request and its timeout header, which with gRPC's share makes three allocations a check. Replies wait for the proxy's next tick, which is about half a millisecond of the median.
A check whose token is ahead could go to the owner that has reached it, and today the node hands it over.

## The second build

By then the Go client had gained a proof before it sends a key, one history for all its calls, a connection for each link, and the judging of slow nodes. The first router had none of those, so the router was extracted again.

| | First build | Second build | Why |
|---|---|---|---|
| Keys | One router, with a stream for each key | A router for each key. A new one borrows a sibling's directory if no endpoint answers in 100 ms | A link now owns its connection, and the client's fixes stay as they were written. A wrong key reaches only the endpoints |
| HTTP | The gateway, on the proxy's handlers | A reverse proxy over the router's choice of node | The gateway knows only the paths and headers that it was built with |
| A check's headers | A few made it travel alone | Any does, but for five that a node ignores | Dropping a header that carries a ban would allow |
| The routing key | A stream of its own | A header on every stream | The hash key then belongs to a greeting, and is forgotten with its cluster |
| An older placement | Refused if it was the one just replaced | Each carries its revision | A node can trail by two |
| A late check | Moved | Sent to both, and the first answer counts | The first node often answers sooner, and its late answers are what show that it is slow |
| Compression | Zstandard from 3 KiB | None | It helped only links of over 3 MB/s, which is 35,000 checks a second from one machine to one node. Not measured again |

### A node whose clock has stopped

| Option | Verdict |
|---|---|
| Distrust a node that has been silent for seconds | An idle link is silent too, so every link would need a ping each second. A reply that is queued behind a large one looks the same as a freeze |
| The node stamps its replies with its clock | Delay on the way looks like a stopped clock, and standard calls would have to wait for a stamp |
| The client sends the log's time | It works across nodes, but a step in the voters' clocks would refuse everything |
| **The client sends what the node's clock should show** | Delay only lowers the reading, so nothing but a stopped clock trips it. It costs three bytes a message |

A request that was sent before the freeze passes, and rightly: staleness is counted from when a check is sent. A new link has no reading, so its node catches up with the log before it greets.
That is skipped in a process's first second, so that a short program pays no trip between regions. Such a program is as exposed as any other client.

### What was measured

All of this is from four cores of a busy machine, with every run verified. CPU for a check at 50,000 a second, to four nodes in two cells:

| The proxy has | µs |
|---|---|
| One core | 8.4, 7.7, 7.8 and 9.3 |
| One core, later, with the machine still busier. 7 to 13% of checks were hedged, and the earlier build then took 9.5 | 9.4, 10.6, 9.6 and 10.1 |
| Two, one of them the generator's, and sets its processors by its CPU time, as the first build did | 8.8, 8.3 and 8.6 |
| The same two, and a reserve (package `reserve`), run alternately with the row above | 10.2, 8.1 and 8.6 |

The reserve was kept: it costs about the same, nodes use it too, and it needs no quarter of a second to notice a burst. The other is in the commit "proxy: serve the whole API on an application's machine".
The aim was 8 µs, and only two runs met it. System calls are 44% of the time. The proxy wakes for about the same number of packets at any rate over a few thousand, so it took 0.28 cores at 2,000 checks a second and 0.39 at 50,000.

Faults were tried on `pemba local`, with three regions of two cells, at 15,000 checks a second. No check failed. Clients there are as near to other regions as to their own. The p99 in milliseconds, in the second of the fault and in the next:

| Fault | Through the proxy | The Go client |
|---|---|---|
| A node is stopped for 3 s | 6, 7 | 4, 3 |
| It goes on | 8, 3 | 30, 6 |
| Another is killed | 4, 3 | 6, 6 |
| The whole region is stopped for 15 s | 305, 3 | 330, 2 |

### What went wrong

- Passing over a node that is behind starved the test for slow nodes. With a delay of 300 ms the node got one check, was never judged, and later seemed prompt on a new link whose own round trip was 300 ms. The existing test of slow nodes found that in 4 runs of 40 with a warm-up. Lateness is now judged by the node's shortest distance.
- Hedges fed an overload. In simulation, offered twice their capacity, two nodes answered 67% of that capacity in time. With no hedges while a link's waits are long, they answer over 90%.
- About once in 100 runs of that test, the node that had the larger share was judged slow, and left idle while the other refused checks. They then answered 69%. A slow node is now used once the others are overloaded. In 4 of the next 800 runs, the second node took the first's checks until it had a second's queue. A long wait now counts as overload at once if another node is overloaded.
- 5,000 checks that waited for a token filled their stream, and a check without one took 580 ms. Those that wait in spare memory no longer count against the stream.
- The history and the clock of an HTTP request were first sent as `Grpc-Metadata-` headers, on the assumption that grpc-gateway passes those on. This version does not, so HTTP had neither protection until a test tried it. The gateway now names both headers.
- In [five regions](unshipped/five-regions.md), a tenth of a lost region's checks had gone on failing. The first router chose a far node by its distance and the checks that it held, and only then refused the check if that node was overloaded. A node that is given nothing holds nothing, so it stayed the best choice. That is mended. It was found by reading, and is not proved to have been the cause.

## Overload, again

### A test that failed once in 1,000 runs

In `TestOfferedTwiceWhatItsNodesTakeItRefusesTheRestAtOnceAndRecovers`, up to 128 of 12,000 checks were sometimes neither answered within a second nor refused at once. We first suspected `leastBacklog`, wrongly: at 0, 128 and 256 it failed 1 of 1,800, 4 of 1,800 and 2 of 2,900 runs.

The cause was the random seed that divides the test's 40 documents between its two nodes. When both nodes were behind, a check went to the one that it preferred. If that one had three quarters of the documents, its queue passed a second in the
400 ms that it takes to see a wait grow. With a single document the test failed every time, by 157 checks. Of two nodes that are equally behind, a check now goes to the one that holds fewer. Both forms of the test then passed 750 times.

### Many small clients

A link refuses checks only while it holds 256, because a small client [cannot tell an overloaded node from a congested network](bugs/slow-link-fails-all-checks.md). So enough small clients could drive a node to answer nothing in time.

| Option | Verdict |
|---|---|
| The node refuses the checks of a message that has waited long, as it does ordinary calls | Not built. It must still parse and answer each, the refusal comes after 100 ms, and the router would try two more nodes |
| The node measures a message's age by the client's clock | That includes the network's delay, which is the thing to leave out |
| **The node's acknowledgement says that it is busy** | It costs no byte. The node says so under the rule by which it refuses ordinary calls. For the next half second, a link refuses checks while a message has waited 50 ms |

One core served `portal` to 200 Go clients, on a busy machine. These are single runs of 6 s, with a deadline of 3 s:

| Offered a second | Answered in time, before | After |
|---|---|---|
| 100,000 | 97,600, with a median of 260 ms | 90,400, with a median of 31 ms |
| 220,000 | 1,600 | 95,100 |

### Who stands in for an overloaded owner

Its checks used to go to any other node, which then had to ask that same owner. A cell of four nodes on two cores was offered 400,000 checks a second, in one run each:

| An overloaded owner's checks go | Answered a second | Took a round |
|---|---|---|
| To any node that is not overloaded | 185,000 | 22% |
| Nowhere: they are refused | 233,000 | 2% |
| **To a node that is keeping up, if there is one** | 232,000 | 4% |

The last was kept, since it still gets round one congested link.

## What is left of the cost

At 50,000 checks a second, `perf` puts 49% of the proxy's time in system calls. It sends eight packets in a millisecond, four to the nodes and four to the application, and those are 27%. Waking up is 11%. None of its own functions has over 1.5%.
Sleeping through the nodes' replies until the next tick could save most of that 11%, but would delay every call that is not a check. It was not built.

## Where a check waits

[On real machines](peak-on-real-machines.md) the median was 4.3 ms above the floor's. To account for that, we put a relay with a round trip of 3 ms between a proxy and four nodes, and timed each wait inside the proxy.
These are means at 50,000 checks a second, from single unverified runs of 5 s on a busy machine. The median was 5.5 ms, and the floor's 3.4.

| Wait | ms |
|---|---|
| For the proxy's next look at its sockets | 0.46 |
| From that read until the message is handed to gRPC. This holds the rest of the slice, the pacer and a hand-off | 0.19 |
| Beyond the floor: gRPC's two hand-offs, and the node, which had one client and so no ticks | About 0.1 |
| For the proxy's next tick, and its reads, before the reply is written | 0.75 |
| The generator's own sending and receiving, by subtraction | 0.5 |

No limit on messages in flight was reached. The floor times each frame from when it is due, so it leaves out the half millisecond that any gathering must cost a check.

| Option | Median, ms | µs a check | Verdict |
|---|---|---|---|
| As it was | 5.47 | 6.9 | |
| **Write the replies that have come, and then read** | 5.31 | 6.7 | Kept. The rows below add to it |
| No pacer | 5.47 | 7.5 | The pacer holds nothing back at this rate |
| Ticks of half the length | 5.00 | 9.9 | Too costly |
| Write each reply as it comes | 4.61 | 11.0 | Too costly: each node's message makes a packet for each of the application's connections |

Those three were one-line trials, and were not committed. A node with several proxies added half a tick of its own, [which is gone](one-tick.md#streams-at-a-node-with-time-to-spare) while it has time to spare.

Where the round trip is shorter than a tick, the reply's wait can go for nothing. Once all of a connection's calls are answered, no other reply can join their packet, so the proxy now writes it at once.
With no relay, three alternate runs had medians of 2.23, 2.15 and 2.11 ms before, and 1.60, 1.64 and 1.72 after. A check took 7.8, 8.3 and 7.5 µs before, and 7.8, 8.2 and 7.3 after.

We then gave each packet a random delay, of 0.5 ms plus a log-normal part with a median of 0.75, and kept each connection in order. That looked like the real machines: a median of 6.4 ms, 16 checks in a packet, and 11% hedged.
The proxy's own waits stayed as above. Its p99 was 17 ms and the floor's 22, so with such a network the tail is the network's.

## Details that the manual leaves out

- A gRPC header that is not printable ASCII cannot be passed on. It is left out, or the call is refused if a node would act on it.
- `pemba local` accepts whatever routing key is in `PEMBA_ROUTING_KEY`, unless you give it a key file.
- A key that has just been added to the nodes may be refused for a second longer through the proxy.
- A read over HTTP is tried on another node if it states a length of at most 256 KiB. Behind a balancer, it leaves a frozen node in a second or two. A method or a path that the proxy does not know is sent only once.
- A response over HTTP that breaks off is reset, and never ends as a success. All keys move to another cluster together, and `/healthz` fails while the proxy refuses the cluster that answers.
- Each key has its own connections, which close after an idle hour unless it is the last key.
- With `hash-key`, matching an existing id takes about 2¹²⁸ hashes, divided by the number of objects.
