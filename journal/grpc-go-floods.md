# Floods from grpc-go

## The deadlock

A connection's reader wrote its own replies, and waited in that write. A grpc-go client stops reading while too many of its answers to control frames are queued behind its
writer, and its writer was waiting for us to read. A test that sends 3,000 calls before it reads any reply stopped at call 792.

| Option | Verdict |
|---|---|
| Hand every write to the writer's goroutine | A hand-off for each read, on the path that exists to have none |
| Give the reader's write a deadline | TLS cannot go on after a write has timed out |
| **Try the write without waiting, beneath TLS, and queue the rest** | Chosen. The usual case is still one system call on the reader |

The reader can then no longer push back, so what a client leaves unread is charged to the [budget](request-memory.md), and a connection with too much is closed.
Replies that wait for a window used to take a goroutine each, and are now a list.

## Recovery

We expected that to be all. It was not: **without the deadlock, recovery was no faster.** One node on one core, the generator on seven cores of a busy machine, deadlines of 3 s, not verified:

```sh
WORKLOAD=library TUPLES=500000 scripts/measure/one-node.sh "--client grpc-go --connections 1 --flood 52000 --rate 8000 --warmup 10s --duration 6s --sample 0"
TUPLES=1000000 scripts/measure/one-node.sh "--client grpc-go --connections 1 --flood 140000 --rate 10000 --warmup 6s --duration 8s --sample 0"
```

The floods are three times the top rates, which were 17,000 and 46,000. The figures are the seconds before the first with a p99 under 10 ms, a run each. They were taken before the store had segments.

| Flood | Connections | 96acf78 | 4,096 calls open | 16,384 | 65,536 |
|---|---|---|---|---|---|
| `library`, 52,000/s | 1 | 3, 3, 1 | 3 | **0, 0, 0** | 0, 1, 0 |
| | 4 | 1, 1, 0 | 0 | | 1, 0, 1 |
| | 64 | 1, 1, 1 | 1 | | 1, 1, 2 |
| `quillhouse`, 140,000/s | 1 | 7, 6 | 6, 7 | **8, 7** | Over 8, three times |
| | 4 | 5, 4 | 4 | | 5, 4, 7 |
| | 64 | 3, 1 | | | 3, 3, 3 |

An earlier set with 65,536, with floods of 15 s, was worse. It counted until the last slow second of 15, so noise counts too: 2, 5 and 10 s on one connection, 1, 4 and 12 on four, and 11, 2 and 8 on 64.
The 10 was a real collapse, with half of the later checks failing.

**In the first flood the node is the limit, and in the second the client is.** There the generator took six cores, ran up to 3 s late, and answered a few hundred checks a second on one connection while the node
was 80% idle. Its profile shows nearly all waiting on the one mutex of each connection's control buffer, which its writer needs too. One connection carries about 50,000 calls a second. A stock grpc-go server that does no work
had not recovered after 5 s either. Nothing that we send can empty a queue that is inside the client faster than the client works. With deadlines of 500 ms, and 4,096, the second flood ended in 2, 1 and 1 s.

What a server can do is keep that queue from forming. Calls past our limit of 4,096 wait in the client, oldest first, where they cannot be refused. On one connection in the first flood, 96acf78 answered 2,000 to 7,000 checks a second,
and with 16,384 we answered 37,000 to 46,000.

| Tried | Result |
|---|---|
| A limit of 256 | 3 s, and not within 4 s, in the first flood |
| No limit | 1 and 0 s. But a burst of writes, which used to wait, would be refused |
| A higher limit once a flood has been noticed | Not within 4 s, 2 and 0 s. By then the client has its queue |
| **A higher limit for any connection that is busy with checks** | Chosen |
| 65,536 for that | It lengthens the collapse of a client that has overloaded itself, so we took 16,384 |

### On a quiet machine

96acf78 and d24921a alternately, three times each, with the server on one core, and no wrong answer in the samples. Seconds until p99 was under 10 ms:

| Flood | Connections | 96acf78 | d24921a |
|---|---|---|---|
| `library`, 52,000/s | 1 | Never, 4, 3 | 0, 1, 0 |
| | 4 | 2, 1, 1 | 0, 0, 1 |
| | 64 | 1, 1, 1 | 1, 1, 1 |
| `quillhouse`, 140,000/s | 1 | Never, never, 5 | Never, three times |
| | 4 | Never, three times | Never, three times |
| | 64 | 1, 1, 1 | 1, 1, 1 |

"Never" means not before the run ended. In those runs the generator was itself 3 s late, so they alone do not say whose backlog it was; the profile and the server that does no work do. One run of each commit
on 64 connections had a further slow second later. More cores for the generator mended 64 connections, and made 4 worse.

When the 140,000 came from a second key, the first key's 5,000 held in every run, at a p99 of 5.3 to 5.9 ms against 4.5 to 4.6. But only 89,000 to 113,000 of the flood were answered, against
130,000 to 138,000. We have not separated what segments cost there from what refusing sooner does.

**The goal of 1 s is met only while the client can send its flood.**
