# Hundreds of nodes that search for a voter

## The problem

[960 nodes on one machine](growth.md#the-number-of-nodes) did not start in 265 s. The same happened with 480 nodes whose five voters shared one core, which was small enough to profile.
That core was full of small calls and TLS handshakes, and Raft's own work hardly showed. Once the cluster is calm, the same nodes need 40% of it.

So the overload fed itself. A node whose voter was late sent a probe, a ping and a question about members to all five voters, four times a second. That is fifteen calls where there was one, from every node at once.
Heartbeats then waited behind those calls, the leader was lost, and every voter stayed late.

## The options

Each figure is one run of those 480 nodes on a busy machine. A *lapse* is a node that began to refuse checks.

| Design | The start | All five voters are paused for 3 s |
|---|---|---|
| As before | At most 90 nodes had served after 36 s, with 10,629 changes of voter | Not reached |
| Space out searches and retries by the region's size | All serve in 13 to 15 s, with 268 to 498 changes | 692 lapses and 5,287 changes |
| **Also** probe only the chosen voter between searches, halve the pace of the tree's top, and wait 2.5 s for a voter that has just been chosen | All serve in 16 s, with 310 changes | 2 lapses and 996 changes |

The three parts of the last row were not timed apart. A region of under 32 nodes behaves exactly as before.

Not built:

- **Backing off when the voters answer late, in a region of any size.** A node cannot tell that from a fault of its own link, after which it must search at full pace. So a few nodes still change voters often while all of them are erratic, but they are too few to overload one.
- **Bounding the handshakes that a voter does at once.** The voters' own connections would wait in the same line.

On a quiet machine, with 28 cores for the nodes and 3 for the voters, `scripts/measure/many-nodes.sh 96` then started 960 nodes in 9.7 s. The one voter whose log we read saw a single term in the run's 285 s.
The run reached no other measurement. Loading 50,000 relationships took 159 s, and from then on the nodes' cores were full and nodes lapsed 9,316 times. Each node has 3% of a core there.
In a profile of one region of 192 nodes during and after that load, 44% of the nodes' time went to TLS handshakes.

## The cost

A node of a large region can take 2 s longer to leave a voter that fails just after a search, and 1.5 s longer to leave one that it has just chosen. It still pings the next voter while it has writes under way, so those are hedged.
In those cases on the simulated clock it stayed fresh, and its slowest write took 1.8 s.

## What remains

A pause of 7 s ends every connection. With the five voters on 85% of one core, half of their time then went to handshakes, and the log had no steady leader 30 s later.
A node has about twelve connections to the voters, so they need about 6,000 handshakes, and each is given up after 5 s.

## Taking turns

That was mended in version 8, with `scripts/measure/returning-nodes.sh`. It showed on three cores: 150 nodes, and five voters on a core with 28 busy loops, which left them about 30% of it. A calm cluster needed 16%.
Each row is one run, and adds to the one above. The voters were paused for 7 s.

| Design | 150 nodes, in the next 37 s | 1,000 nodes, whose voters share a core with one busy loop, 35 to 45 s later |
|---|---|---|
| As before | 10 campaigns, and no node served at the end | No leader lasted since a region's restart: 44 campaigns, and no node served |
| Handshakes and calls take turns at a voter, and its peers' streams take none | No campaign, but only 110 served | |
| A search keeps one call of each kind open to a voter | No campaign, and all served after 10.5 s | 3 campaigns with the restart, one of them for its dead leader. Only 205 served |
| Replies and heartbeats take turns too. A search uses one connection, and nearer voters are probed only at its pace | | No campaign, and 961 served |
| A node that has just moved calls no other voter for 10 s | | No campaign. 976 served 25 s after the restart, and all 8 s after the pause |

We had rejected a bound on handshakes because the voters' own would wait in the same line. A voter now says what it is in the first message of TLS, before anything costly. A turn is held only while the handshake computes, so a far or stalled caller keeps none.

We expected a steady leader to end the storm. It did not: with 60% more processor than a calm cluster needs, the nodes kept the voters full for as long as we watched. In a profile, 28% went to heartbeats on the ten connections that each node had opened for its search, and 5% to handshakes.
The nodes changed voters about once a second, since among overloaded voters one always seems quicker.

**The cost.** After a fault, a node of a large region may stay with a far or slow voter for 10 s. Giving a newly chosen voter 2.5 s from the start made a write take 3.8 s when that voter was cut off too, so a node with writes waiting keeps the old 1 s.
That exception, and nothing else, was added after the runs on 1,000 nodes.

**What stands in the way.** A node's four probes a second cost its voter about 150 µs each, of which the kernel's write is the largest part. So 1,000 idle nodes need 0.55 to 0.7 cores of their voters, and a voter that has less cannot serve them.
Streams of records and of proposals take no turns. In one of four restarts of a region beside starved voters, the leader was silent for 0.6 s and was replaced, 12 s after the region's start. We did not find why; the host was also withholding 3% of the machine.

## A wrong guess

Spacing out the searches was expected to be enough. It let the cluster start, but after a pause the nodes scattered among the voters. Each then probed all the nearer ones at full pace, and changed voters about once a second.
