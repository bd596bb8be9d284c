# Trimming the log and old versions

## The problem

Voters hold no graph. Once a record is trimmed, the nodes' disks are the only copy, so the promise that a write survives
the loss of any minority of regions passes from the log to them. The log may be cut only behind a revision at which
every slot is durable in a majority of regions, and what was reported durable stops being so when a disk is lost or a
slot moves.

## Reports: pushed or pulled

| Option | Trouble |
|---|---|
| Each node proposes its progress to the log | Every node receives every node's report: the square of the cluster. |
| Each node pushes to the leader, which keeps a table | The table goes stale, so it needs disk identities, expiry, and rebuilding after an election. |
| **One node in each region asks, decides and forgets** | Someone must be chosen to ask. |

Only the last was built. A report is used once, seconds after it was made, so there is nothing to lapse, and a trim
names the placement that its reports were made under. The choice of who asks needs no agreement: a node starts when
nobody ahead of it in the placement has asked for a while, and two at once only waste messages. The same survey
completes moves, finds dead nodes, carries word of reads in progress and feeds `pemba status`.

Idle, in five regions on one busy 32-core machine (`pemba local --nodes N --memory 32MB`, 25 s of samples):

| Nodes | All serve after | Median node: CPU, sockets | Busiest node: CPU, most sockets | Sockets of all nodes |
|---|---|---|---|---|
| 40, in cells 4 wide | 2.4 s | 13 ms/s, 17 | 20 ms/s, 55 | 906 |
| 320, in cells 16 wide | 5.2 s | 11 ms/s, 12 | 27 ms/s, 111 | 5,012 |

Eight times the nodes took 5.5 times the sockets, and the median node did no more work. The surveying node's share grows
with its region, by one small call a node every two seconds, which did not seem worth a tree.

## A trap that the rule does not cover

A source reports a slot durable at revision 1,000, and the log is trimmed there. Then the move completes, to a node
that has synced only 900, and the source drops the slot. A power cut now leaves that region unable to catch up, although
it was counted. So a moving slot counts only up to what its next owner is certain to have: that node's own durable
revision, or the placement's, which it must reach before the move can complete.

## How much to keep

Safety would allow trimming within seconds, but then every restart would be a full copy, and no Watch could resume.
A tail by time alone is unbounded in bytes (an hour of 100,000 relationships a second is tens of gigabytes on each
voter), and one by size alone would keep an idle log for ever. It is the lesser of an hour and 20 million changes.

## Old versions

A read in progress pins its snapshot on the node that it entered, but the rows are on others. A lease taken on each
of them would add messages to every read, and would miss the nodes that it fails over to later. Instead, a snapshot is
refused to new reads a minute before it is removed, and the survey carries the oldest pin to every node well within
that minute. A read pays only for an entry in a local map.

History's size on disk is not known without reading it all, so the limit is stated on what can be measured: the
store's share of the space open to it. A limit on the whole disk's fullness was rejected, because on a shared
disk it would cut history to ten minutes for the sake of a few megabytes.
