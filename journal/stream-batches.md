# When the check stream sends its replies

## The problem

The batching client held little more than single checks did. We guessed at its encoding, locks and allocations.

## What the profiles showed

The guess was wrong: on a node, the stream's own code takes under a tenth of the time. The batches were tiny. A node sent each reply as soon
as it was ready, the client sent its next message on hearing any reply, and the benchmark ran four clients where an application shares one.
A packet carried 2.4 checks, and each one set off its own fetches from peers.

## The options

One cell of four nodes sharing 4 cores, 4 million relationships, 100,000 checks/s. One run each, on a busy machine.

| | Packets a check, both ways | p50, p99 in ms | Generator's cores |
|---|---|---|---|
| Four clients, replies at once | 0.97 | 1.0, 6.7 | 2.1 |
| One client | 0.51 | 0.7, 5.0 | 1.6 |
| Four clients, replies held for their batch, at most 1 ms | 0.55 | 1.6, 7.3 | 1.8 |
| **One client, replies held** | 0.15 | 1.8, 6.9 | 1.0 |

Holding costs up to 1 ms, and nothing for a lone check. On loopback the nodes' CPU time barely moved, but p99 at 150,000 a second fell from
11.3 to 7.7 ms, and at 200,000 from 19.7 to 14.4. Where a packet costs 20 µs it should save far more; that is not measured.

## What was left

A query is about 98 bytes and a reply 13. Leaving out repeated types and permissions would save about a fifth of a query, by our count, and
no packet. The rest is ids and tokens, which seldom repeat. So the wire form stays.

Replies no longer wait for the rest of their batch. Since [the event loop](event-loop.md), those that are ready leave with the slice that read them, and only late ones wait up to 1 ms to share a message.

The rule for when to send was later replaced: [the router](proxy.md#when-to-hold-a-check-back) paces its messages.
