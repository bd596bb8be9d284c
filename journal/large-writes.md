# Large writes, and a leader that changes with no fault

## The problem

An outside test of 96acf78 sent sixteen legal writes of 15.7 MiB at once, and all five regions refused checks for 6 to 12 s, with two elections.
`tools/largewrites` reproduced it at the first try. It then showed that size is not the point: 200 clients writing 1,000 small updates each did the same, with no election and nothing resent.

Every figure below is one run of `pemba local` (five voters, ten nodes) and the client on six cores of a busy shared machine, with incompressible contexts.

| Load | Build | Saved | Checks refused | Small writes failed; p99 | Elections | Nodes changing voter |
|---|---|---|---|---|---|---|
| 16 of 15.7 MiB, through one node | 96acf78 | 0 of 16 acknowledged | 1,038 of 2,549 | 952; 15 s | 2 | 209 |
| | Now | 16, in 22 s | 0 of 2,681 | 0; 1.0 s | 0 | 0 |
| The same through ten | 96acf78 | 9 of 16 | 888 of 2,061 | 297; 15 s | 1 | 81 |
| | Now | 16, in 23 s | 0 of 2,738 | 0; 1.7 s | 0 | 0 |
| 400 of 0.8 MiB, 200 at once | 96acf78 | 314 of 400 | 981 of 3,166 | 395; 15 s | 3 | 133 |
| | Windows of bytes | 400, in 22 s | 0 of 2,660 | 0; 1.1 s | 0 | 2 |
| 2,000 of 1,000 small updates, 200 at once | 96acf78 | 2,000, in 9.5 s | 765 of 1,305 | 0; 1.1 s | 0 | 0 |
| | Windows of bytes | 2,000, in 24 s | 3 of 2,701 | 0; 0.9 s | 0 | 19 |
| | Now: windows of weight | 2,000, in 31 s | 0 of 3,467 | 0; 0.5 s | 0 | 0 |

The changes of voter in the rows of 96acf78 with an election, and of windows of bytes, include up to about 15 at the cluster's start.

## Causes

| Cause | Remedy |
|---|---|
| Nothing tied the rate of commits to the rate at which nodes apply | Probes carry a node's progress, voters report their slowest node, and the leader keeps a window ahead of it |
| Past the voter's cap, a node sent the whole proposal again every 50 ms | A node lets one window go ahead. A full voter's refusal is final |
| A voter sent a proposal again when it was merely slow (twice over in the test) | It resends for a new leader or a broken link. The timer is a last resort, at 8 or 30 s |
| Raft repeated a large entry for every heartbeat's answer while it probed a follower (nine copies in the test) | A probe carries no large entries |
| Freshness probes shared a connection with proposals and catch-up reads, and small proposals a link with large ones | Separate connections |
| A late probe moved the node to another region's voter, which cancelled and resent its proposals and pulled the record across again. A stalled feed and a late relay pulled it too | The leader says that a large record is on its way, and nodes wait up to 2 s more. A stand-in feed ends at a large record |
| A relay copied and compressed a large record for each child, and a voter decoded, encoded and decoded each proposal | One shared frame; no encoding again |
| The leader's loop appended up to 64 MiB, and resolved any number of proposals, between two looks at its inbox | One batch a round, of at most 20 ms |

## Options

- **Refuse large writes when one is in flight.** Simple, but the writes are legal, and clients would resend 16 MiB blindly.
- **A fixed rate of bytes.** Right for one machine only. Here a large write took 1.3 to 2.2 s to apply everywhere, depending on the neighbours.
- **One queue with one window.** A write of a thousand ordinary updates would wait behind all sixteen. Hence three lanes.
- **Windows of bytes alone** were tried first. 16 MiB of short updates is 400,000, which took a whole lease to apply. An update now weighs 128 bytes more.
- **Dropping Raft's repeated appends by remembering the last one sent** left two copies of nine, since Raft's first guess is wrong and is rejected. Sending no entries in a probe needs no state, and leaves one.
- **Splitting a record into chunks** would let small writes pass a large one, and is the only remedy for a link so slow that one record takes a lease (under about 4 MB/s). It changes the log's format, and was not built.

A node that is already too stale to answer is not waited for, or a restart would hold back every large write. The small lane's window is nearly a
lease at the peak rate, so that one slow node does not slow ordinary writes. We guessed that copying was the leader's cost; `perf` gave `memmove` 14%, and the kernel half.

## The leader

On virtual machines at 400,000 checks/s, with a voter on a node's machine, the lead changed twice with no fault. We could not make that happen with real
processes: with the leader, its node and four or eight spinning loops on one core, at 3,000 and 20,000 writes/s, 96acf78 kept its leader. So the cause below is inferred, and shown only in simulation.

A leader hands over to a voter whose cost is 20 ms lower for 3 s, and costs came from the least of the last eight round trips, two seconds' worth. Those
include queues. us-east and eu-west cost exactly the same, so 20 ms of steady queueing on the leader's machine hands the lead over; then the new leader's machine is the busy one. That
would give changes in pairs. `TestABusyLeaderKeepsTheLead` fails on 96acf78. Costs now use the least round trip of five to ten minutes. A voter that cannot reach the others still yields in seconds.
Voters now log why they stand or hand over, so that the next such run can tell.

## Details that the manual leaves out

A proposal's weight is its bytes, and 128 more for each update.

| Lane | Weight | A write waits at most |
|---|---|---|
| Small | Up to 8 KiB, or about 35 updates | 15 s |
| Medium | Up to 1 MiB | 15 s |
| Large | Any. A proposal may take 48 MiB | 1 min |
