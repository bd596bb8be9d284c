# Slow is down: the nodes' half

## A node and its voter

A node left a voter that had stopped, but not one that limped. Its test of health was an answer to a probe within a second, which failed in both directions.
A voter on a narrow link passed it for ever, and when every voter was late, nodes went from one to the next.

The node now measures what it needs: the time until it has a probe's answer and the records that the answer names. `feed/lag` compares that between voters.

The figures are from the simulated clock, with five regions and one follower slowed in five ways, each in four directions.

| Design | Result |
|---|---|
| A probe's answer within a second (0388a78) | 5 of the 20 cases fail: both narrow links out, two of loss, and one of stutter |
| Compare lags, and try a second stream when a voter's stream trails its own answers | Narrow links pass. Under a rising delay on the way to the node it never left, and writes were refused |
| Try a second stream when the stream trails any voter's answers | All 20 pass. The slowest write takes 1.0 to 2.1 s |
| Also race an overdue proposal against the next voter | A link of 30 KB/s from the node to its voter no longer has writes refused |
| End the link that has lost a race, so that the proposals in it go to the new voter | On that link the slowest write fell from 3.2 to 3.5 s, which now and then failed its test, to 1.8 s. A voter that still answered had kept them |
| Also return at once if the new voter is the slower | With a leader on a narrow link, the slowest write went from 3.5 s or more to 2.9 to 3.2 s |
| End the link to any voter that was found slow 1.5 s after the recall, although it still answers | One on a link of 64 KB/s had kept a write for over 3.5 s in 9 of 24 runs of seed 910044 of `TestSlowNodeSeeds`. In 24 runs since, the slowest took 2.6 s. With 0.5 s it took 1.6 s, but a voter that was only a second late had too many writes copied |

With real processes and an uplink of 1.2 Mbit/s, the region had refused every check. It now refused 0 of 873.
When every stream trails, no node moves, and nodes have a second stream for 13% of the first minute.

Wrong guesses:

- **A delay would show in the probes alone.** It does, but the other voters' lag includes the records, and those came only through the slow one. So they all looked alike until a second stream was opened.
- **The region's own voter knows which others are nearest.** Under loss its distances change all the time, and nodes went from one far voter to the next. They no longer take the order from a slow one.
- **Any voter's answer can set a relay's deadline.** One that is probed for comparison may be ahead of the whole region, and children then took three spares each.
- **A race bounds every write.** If a follower loses a proposal on its way to the leader, the copy commits, the follower sees that and answers too, and the race is a tie. A busy log looks the same. Under 40% loss a single write took up to 4.3 s, while others went on. The test first held each write to 3.5 s, and is now weaker under loss: it holds the pause in writes to that, and each write to three times as much.

Not built:

- **Dropping the slow voter's stream, and trying it now and then.** An idle narrow link answers well, and carries the first node that returns but not the second, so we expected nodes to come and go.
- **A trial by every node.** A region of 200 would pull 200 copies of the log from another. Children ask their relay instead.

## Imports

A node that misses its share serves nothing until it has fetched it, and a busy node stages slowly on purpose. So going on as soon as a majority has the rows would punish the busiest region at every import, and was not built.
Nor was having a node refuse its share while a sync hangs, which covers disks alone. The allowance is 2 s and 16 times what the others took. That factor comes from the sixteenth of a busy node's cores that imports then had, and was not measured.

One node of six is slowed, on the simulated clock. The first import is one stream, and the second is a load, which meets a node that has just failed.

| Fault | Before: first, second | After: first, second |
|---|---|---|
| A hung disk | 181 s, 181 s | 3 to 9 s, 1.3 to 2.6 s, for all three faults |
| 10 KB/s | 35 s, 65 s | |
| A delay of 20 s | 11 s, 21 s | |

With real processes and a hung disk, imports of 20,000 rows had taken over 90 s each. They took 8.7 s and then 2.2 s, against 0.5 s with no fault.

## The Go client

The client left a node that was silent for 250 ms, connected to it again, and then took its longer round trip as normal. It now compares each node's answers with the median of the others at home.
Pings would be simpler to compare, but miss a node that is slow to read from its peers. A slow node proves itself on copies of checks, so no caller pays for the test.

| One node of four has | The slowest check from 10 to 20 s after the fault, before | After |
|---|---|---|
| 300 ms of delay | 0.3 s | Under 50 ms in every case |
| A delay that rises to 1 s | 1 s | |
| A link of 600 bytes a second | 5.9 to 7.7 s | |
| 40% loss | 0.3 s | |
| Stalls of 200 ms | 0.2 s | |

Standard calls follow that judgement, but are not timed, so a program that never calls `Check` gains nothing.

## Reads between nodes

These needed no change: `fetch` already asks the other cell when an owner is late. `TestSlowNodeSeeds` now holds it to that.

## What still misses

Of 264 seeds of that test, seed 366 failed. No check was refused in it. The leader was stopped for 0.7 s at a time, and writes in its own region took over 3.5 s.
In an earlier run, seed 65 had the same fault and symptom. There the first call for votes came to nothing, the election ended after 2.4 s, and the nodes needed another second to leave the old leader, which answered between its stalls.

`pemba chaos` played each of its 20 slow faults at least once, on three regions of two nodes. No sound region refused a check, and the longest pause in writes was 2.9 s.
