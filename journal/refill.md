# Refilling a slot while the log goes on

## The problem

A node with an empty disk, a node that the log has moved past, and the new owner of a moved slot all need the same
thing: a slot's whole history from a peer, joined without a gap to the records that arrive during the copy. A slot
that lacks one row is worse than no slot, because an empty ban list allows.

## Options

| Way to join the copy to the log | Trouble |
|---|---|
| Stop applying the log during the copy | The node goes stale, and stops answering for the slots that it has. |
| Copy at the peer's revision, then replay the log from there for those slots | A second stream of the log, which may be trimmed during a long copy, and which must overtake the first before the two can be merged. |
| **Apply new records to the slot first, then copy the past underneath** | Needs writes that commute. |

The store was first written for the second. The third replaced it before either had run, so there is no timing to
compare: the choice was made on the number of states. A stored version's key ends with its revision, a deletion is a
version too, and applying a record reads nothing. So the two halves can arrive in any order, and overlap. The node
starts to apply records at its revision X, asks a peer that has reached X for everything, and the slot is whole when
the copy lands.

Two things would break that, and both come from a peer's garbage collection:

- A failed copy may leave an old version whose deletion the next peer has already collected. The relationship would come
  back. So a slot is recorded as partial, durably, before its first row, and is emptied before any new attempt.
- The node's own collection could remove a deletion before the version that it hides has arrived. So one loop does all
  copying, dropping and collecting.

## Reads that race a drop

Checking that a slot is served and then reading it is not enough, and neither is checking again afterwards: it could
have been dropped and refilled in between. A lock would put the check path behind disk writes. Instead each slot has the
number of its last withdrawal, and a read compares that with the routes that it started from. It costs one atomic load.

## Failover

One node's slots belong to all the nodes of the next cell. The first design let each failed request split and retry by
itself, which in cells 32 wide could become a thousand requests by the third try. Reads now go in rounds: all that
is still missing is regrouped for the next cell, so a round is at most one request to each node.

## Evidence

Every kind of disk, against a whole and a trimmed log, is tested on a simulated clock, with the source of the copy then
removed. A seeded test overlaps joins, departures, crashes, cuts and lost disks. The test of recovery at first could not
have seen a gap, because on a simulated clock a copy takes no time and no write falls inside it; it now delays the link.
Each of these, when planted, fails a test:

| Planted | Caught by |
|---|---|
| No log records for a slot while it is copied | `TestANodeRecoversFromAnyDisk` |
| Slots still served after the disk is discarded | that test, `TestChurn` and three more |
| A move completes before the copy does | `TestASourceKeepsItsSlotsUntilTheyAreCopied` |
| The log is trimmed when any one region is durable | `TestTheLogIsKeptUntilMostRegionsHoldEverySlot` |
| Other nodes' reads in progress are ignored | `TestAReadInProgressKeepsItsSnapshotOnOtherNodes` |

With real processes (`scripts/measure/elastic.sh "--rate 20000"`, 4 million relationships, `STEP=15`), a region gained a cell,
widened one and shrank again with no failed check, and none wrong among 150,447 verified. An emptied node answered from its peers after 0.2 s,
and held its half of the data again after 7.2 s. That run says nothing about latency: the machine was so busy with other work that
the generator itself ran 7 ms late at p99, and checks took 35 ms.

## Known cost

A node that misses one bulk import copies all of its slots again, not only the import's rows. That keeps one way to
repair a disk, at the price of a full copy for a node that restarts during a load.
