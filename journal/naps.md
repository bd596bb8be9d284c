# Naps: what a check costs in a wide cell

## The problem, and how we knew

At a width of 48 a check cost ten times what it does on four nodes, and [batches on the halo](halo-batches.md) had not moved that. The aim was half.
A check there makes 1.3 requests, each to another peer, so each is a packet of its own both ways. On 29 cores the cell used 18 at 40,000 checks a second, and only 20 at twice that.
So the cost followed the nodes' wakings, and not their checks. Go's scheduler alone took 22%, since the [reserve](one-tick.md) lets go of its processors whenever the port has been quiet for 2 ms.

## The options

| Option | Verdict |
|---|---|
| Relays that gather all of a node's packets | Not built. By arithmetic a few hubs would cut packets to a quarter, for twice the hops and a new way to fail |
| Pass the check from the document's owner to the folder's and then the user's | Not built. Four packets in place of six, but the reply would come from a node that was not asked |
| Take the peers' sockets out of Go's poller, and read them on a tick | Not built. The port and the log would still wake the node |
| Huge pages for the program's text and its whole heap | Tried on 14 nodes: 137 µs without, 143 with the text, 137 with the heap and 134 with both. Not kept |
| **Naps: hold all processors but one, and sleep on that one without telling Go** | Built, in `reserve/nap.go`. Nothing then watches any socket, and no other code changed |

A node takes naps while its region has over 16 nodes and it gets 1,500 frames a second from its peers. If work is left when a nap is due, it takes none, and the reserve's alarm frees the other processors.

## What it gained

48 nodes with 24 million relationships had 29 quiet cores of an AMD EPYC virtual machine, and the Go client the other three. There was a write for every 100 checks. Every run was verified, and lasted 5 s.

By itself, in one build with a switch, and one run of each. Cells are µs a check, and then p50 and p99 in ms.

| Checks a second | No naps | Of 1 ms | Of 2 ms |
|---|---|---|---|
| 40,000 | 453; 3.5, 22 | 319; 3.1, 9.1 | 267; 4.3, 10 |
| 80,000 | 256; 6.1, 36 | 238; 4.6, 14 | 207; 5.2, 13 |
| 80,000 with `deep` | 297; 5.0, 31 | 255; 4.1, 13 | 225; 5.5, 13 |

We took 2 ms. A check waits for two or three naps, so longer ones would pass 10 ms.
Then the finished code, with [regions](regions.md), alternated with 179c1c54 on seed 8503:

| Checks a second | 179c1c54, µs | Now | p50, before and now | p99, before | Now |
|---|---|---|---|---|---|
| 40,000 | 536, 508, 527 | 306, 269, 265 | 1.5 to 2.8; 3.6 to 3.8 | 6.4, 11, 5.2 | 8.6, 8.1, 8.0 |
| 80,000 | 305, 284, 304 | 241, 206, 211 | 3.5 to 5.3; 3.9 to 4.6 | 18, 33, 15 | 11, 8.9, 9.1 |
| 80,000 with `deep` | 317, 324, 325 | 269, 236, 242 | 11 to 21; 3.9 to 4.7 | 200, 205, 74 | 15, 9.1, 9.5 |

No check failed, but for 86 of 179c1c54's in its warm-ups. **The cost is 0.51 of what it was at the lower rate, and 0.69 at the higher, so half is missed.**
Wakings are dear on that machine. On crowded Intel cores, 14 nodes gained 12% at 20,000 checks a second, and 22% at 16,000, with naps of 1 ms.
[On 32 virtual machines](quarter-rehearsal.md), whose tunnels cost more than the nodes, the total did not change.

## What it costs

- The median rises by about 2 ms on a cell that has cores to spare. Writes and lookups wait for naps too, which we did not time.
- Callers that each wait for an answer slow down once naps begin, and so end them. Such a load should settle near the threshold, about 25,000 checks a second at this width, until it has more callers. That is by reasoning.
- A node that needs more than one core takes few naps, and gains little.

## What failed

- **The first naps waited for the reserve's own rule to hold the processors, and gained nothing:** 225 µs with and without, when 48 nodes had 20 cores. By reading, a node that the kernel had put off for 2 ms counted as late, and backed off. Naps now hold them at each idle moment.
- We guessed that misses of the TLB made the same code six times as slow as in a full batch. Huge pages did not help, so we now blame the caches, which other processes use meanwhile. We did not prove that.

## Left

With naps, system calls take a third of a node, half of that in sending, and the rest is flat. Half of the requests are for a user's list, so only a placement that keeps an organization together would remove most packets.
