# Letting a cold node take load

The final runs are in [runs-200-million.md](runs-200-million.md).

## The problem

Growing a region at the peak failed 85,000 checks ([peak.md](peak.md)), all at the new nodes. 54,000 came when they reported SERVING with nothing in memory, and 31,000 when they
took over slots that were still on disk. Two of four also copied at a third of the others' pace, and we did not know why.

## Options for the first load

| Way | Trouble |
|---|---|
| Wait for the node's own lists only | Half of what it needs is earned by traffic: hot copies and closures. Every run's first second on warm nodes has a p99 of 170 to 285 ms |
| Ship a peer's copies and closures | Up to 600 MB, with no order of hotness, and a second format to keep exact. Not built |
| Ramp the node's share up | Health has two values. Standard clients cannot do it |
| **Run a sample of the peers' live checks, and discard the answers** | Chosen. It warms whatever the traffic needs, by the ordinary path, and costs a check one atomic load |

A node rehearses 60,000 to 80,000 checks in its 5 s. We did not try other lengths.

What had stopped us before was a region whose nodes are all new. The rule that settles it: hold back only while peers are warm *and busy*. It also leaves every quiet start as fast as it was.
The move has the same shape of rule: wait for warm owners only while some cell is warm.

## Runs

One region, 200 million relationships, 400,000 checks/s and 20,000 writes/s; five nodes join, and later leave. One run each, on the same machines except the first.

| Commit | Failed | p99 ms | Seconds over 10 ms (worst) | New cell in use after | Shrinking |
|---|---|---|---|---|---|
| 61526d3 and the like | 85,000 | Up to seconds | Most | Never | 49 s |
| 389aed5: hold back, rehearse, move when warm | 0 | 7.7 | 17 of 400 (16) | Not in 300 s | 49 s |
| 0609cf6: transfers of 5 s | 0 | 7.7 | 18 of 310 (18) | 139 s | 47 s |
| 4457082: transfers of 15 s, and waiting for compactions | 0 | 7.2 | 3 of 330 (11.6) | 143 s | 70 s |

**The slow copy was not the overload, nor the lagging source,** which were our two guesses. It stayed when the nodes were spared. A transfer was up to 256 slots, took 100 s, and was all or nothing.
Nodes that began before the last one joined gave up some transfers, and those sources then idled until the rest ended. Later the widened cell dropped its moved slots, which broke every transfer from it.
Short transfers, planned again after each, cure both.

Transfers of 5 s then made the shrinking worse: 12 seconds of 17 were over 10 ms, starting 25 s in. Our reading is that each ingest forces a flush, and that past 32 layers compactions stop giving way. We
did not observe the layers. The two remedies went in together, and cost 23 s of shrinking.

## A restart

With rehearsal alone, a node restarted at the peak served after 22 s, but the region's p99 was 68 and 54 ms for two seconds and over 10 for six more: peers asked it for lists that were still on disk. Its
acknowledgements now say that it is starting, which makes the link count as slow. No second was then over 9.8 ms. We did not say so whenever a node is cold: after an import all are, and a lagging node would find no peer to hand checks to.

## What the independent check found

- **A node that started during a run of imports never served.** It waited for its lists, which each import threw away, because its peers had *once* been warm. Peers now also say whether they are cold now.
  A node that still lacks slots ignores that, or one import in a copy of hours would release it. In the checker's script SERVING came after 11 s in place of 80.
- **Each schema write restarted warming,** which had not mattered until moves waited for it. Warming now carries on under the new plan: 8 s in place of 63. No unit test covers this, since warming takes no simulated time.
- **An owner that trails a schema write refused everything,** and had always done so. Three seeds of the simulation blamed the leader's death, but that test writes a schema just after it. The asker now asks under the schema before, and advances the list itself.
  A schema that changes how lists are laid out, or an import, still makes checks wait for a lagging owner.

While writing this we also found that a node which copied an import's slots again never read them into memory.
