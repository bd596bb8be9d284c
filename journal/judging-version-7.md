# Judging version 7

An independent tester (a model), who wrote none of the code, listed the manual's promises and ran the independent judge on real processes. The judge records what clients send and get back under faults, and holds that record against its own evaluator.
**It found no lost write and no wrong answer.** One run missed the limit of 90 s for a recovery, because [a copy of slots starves on overloaded cores](#the-copy-that-was-late).

## The promises

P1 to P6 mean what they meant at 179c1c54. The judge's rules for those, and for the older calls, are unchanged. These promises are new.

| New promise | How it was checked |
|---|---|
| Assumed relationships travel in `Pemba-Assume-Base64`, alone or beside the old header | The judge sends both forms |
| A filtered audit lists every change of schema | The judge requires it, except of an audit that is sent before an upgrade has ended |
| At a checkpoint, every watched check's answer is right at that snapshot | Each checkpoint is judged as a bulk check. None may go back |
| A decision log has each answer with its snapshot, and says where lines are missing | An eighth of the logged checks are judged, and every line's number must follow the last |
| A conditional write of the schema fails if the schema has changed since its token | Each commit and each refusal is judged |
| Teams deploy their parts at once, and none overwrites another | A script of its own: [see below](#erasure-and-teams) |
| No file has an id once its erasure is confirmed | The same |
| A voter's watermark never costs a write | Half of the killed voters lose theirs, as in a reboot. That the others resume sooner is **not checked** |
| A replica, or a node that is warming up, takes no checks that it cannot finish | Only that its answers are right, and that it serves within 90 s |
| Clients follow only a cluster that has their tokens, or that was promoted | Only that proxies go on after restarts, power cuts and overrides. No run needed `pemba promote` |
| `Pemba-Not-After`, `confirm-revoked`, `accept-repeats`, `token --at`, times in doubt, clocks, buckets, OIDC, `serve-testing`, the Node package and the chart | **Not checked here.** The other checks in this journal cover some |

The judge also now copies a disk that has no folder yet as an empty one, and notes each process's exit status. No limit or timing was changed. A second tester read the changes to its rules, and found them as strict.
The judge caught all 53 lies that were planted in the first run's record, four of them for the new rules.

## The runs

Each had two minutes of faults, or four with an upgrade, on four cores that other work sometimes shared. "Reads" are the answered calls that were judged, and "checks" are the answers in the single and bulk checks among those.

| Commit | Mode | Seed | Regions × nodes, cells | Faults | Reads | Checks | Commits | Result |
|---|---|---|---|---|---|---|---|---|
| fc1d5a7b | Default | 9101 | 5 × 2, 1 | 50 | 84,844 | 164,888 | 4,242 | Passed |
| fc1d5a7b | A rolling upgrade from 179c1c54 | 9102 | 5 × 2, 2 | 83 | 98,475 | 188,259 | 4,872 | Passed |
| fc1d5a7b | A short history and log | 9103 | 5 × 2, 1 | 46 | 47,409 | 91,199 | 2,978 | Passed |
| fc1d5a7b | Long outages | 9104 | 5 × 2, 2 | 61 | 81,906 | 157,823 | 3,229 | Passed |
| fc1d5a7b | Too little memory for the skeleton | 9105 | 5 × 2, 1 | 59 | 45,988 | 105,747 | 3,848 | Passed |
| fc1d5a7b | 400 more writers | 9106 | 5 × 2, 1 | 74 | 43,176 | 92,435 | 78,548 | Passed |
| fc1d5a7b | 400 more writers, without the new calls | 23 | 3 × 2, 1 | 22 | 29,660 | 69,557 | 85,241 | **Failed**: a recovery took over 90 s |
| fc1d5a7b | The same, to sample its stacks | 23 | 3 × 2, 1 | 40 | 58,011 | 121,309 | 124,462 | Passed, with a recovery of 62 s |
| 179c1c54 | The same, under the judge as it was | 23 | 3 × 2, 1 | 40 | 43,520 | 91,009 | 97,572 | Passed |
| fc1d5a7b | Default, with cells of one node | 9107 | 5 × 1, 1 | 4 | 119,489 | 271,670 | 6,242 | **Failed**, by the judge's mistake |
| a60bdf85 | The same | 9107 | 5 × 1, 1 | 20 | 90,578 | 195,494 | 4,716 | Passed |
| a60bdf85 | Default, without the new calls | 9108 | 5 × 2, 2 | 26 | 136,686 | 276,888 | 8,060 | Passed |
| 0a4cb81d, the final code | A rolling upgrade from 179c1c54 | 9121 | 5 × 2, 1 | 108 | 168,495 | 321,262 | 8,087 | Passed |
| 0a4cb81d | Default | 9120 | 5 × 2, 2 | 19 | 97,545 | 189,719 | 4,102 | Passed |

The judge's mistake was to ask a region's only node to leave, which is refused on purpose. It now removes that region, and the second tester checked that change too.

No process ended by itself in any run. So the node and the voter that once vanished with no panic remain unexplained, and a repeat would now show its signal.

## The copy that was late

Seed 23 [had failed in this way before](checking-erasure-overrides-and-rejoins.md#the-independent-judge). This time an emptied replica took 84 s to copy about 30,000 relationships and their history.
It was overloaded meanwhile, so it sent its gRPC clients away, as the manual says, and answered only over HTTP. It finished about 2 s after the limit.

Our first guess was a stall of its port, since it had answered no gRPC call for 70 s. The second was a stale placement, since it copied every slot in a region that had begun as one cell of two. But the region's nodes had left and joined again, which makes two replicas.

The cause is the governor. Fourteen busy processes shared four cores, so neither end of the copy found an idle processor, and the copy had only a part of the least share. Of 164 samples of its stacks that were not waiting for the network, 145 were waiting for a slice. At 179c1c54 that was 67 of 85.
A direct test emptied one replica under the same load, once 15,000 writes had been acknowledged. The first two rows are alternate runs.

| Program | Seconds until the copy ended |
|---|---|
| 179c1c54 | Over 100; over 100; 12 |
| fc1d5a7b | 64; over 100; 15 |
| fc1d5a7b, with every process but the copy's two ends at a lower priority | 4; 9; 7 |

So version 6 is as slow, though its node kept its gRPC clients. We changed nothing, since a larger share would come out of the checks of a node that is already overloaded. The known issues list it.

## The paths that need a high rate

The judge's usual load is too light for ticks, gathering or reading an import ahead. So a variant ran one region for a minute, with about 1,500 to 3,500 answered checks a second. Most came from four Go clients, and nearly half had the newest token.
It added up to 100 writers and a large import every few seconds. Nodes lagged by 10 ms to 1.5 s, stalled in bursts, and restarted.

| Commit | Seed | Nodes, cells, threads, memory | Checks | Commits | Result |
|---|---|---|---|---|---|
| fc1d5a7b, with invariants | 9110 | 3, 1, 1, 24 MiB | 190,510 | 15,117 | Passed |
| fc1d5a7b, with invariants | 9113 | 2, 1, 4, 8 MiB | 112,580 | 41,778 | Passed |
| a60bdf85 | 9111 | 3, 1, 2, 16 MiB | 191,711 | 16,099 | Passed |
| a60bdf85 | 9112 | 2, 2, 4, 6 MiB | 195,494 | 43,433 | Passed |
| 5d06dc3b | 9114 | 3, 1, 1, 24 MiB | 257,297 | 18,131 | Passed |

A build with invariants poisons freed memory. The first run counted coverage. It had reached ticks, the shared helper, hand-overs, the gap between frames, imports that were read ahead, checks that wait for their commit, reused holes and slabs, and the memo.

The tester also read that code, and found no lead:

| Change | Why it cannot change an answer |
|---|---|
| Longer ticks, and the yield before a batch | A check gets its snapshot after it has arrived, so a later wait cannot break the bound on staleness |
| The shared helper | It only chooses a node, and that node judges the token |
| Longer gathering in the log | A proposal is asked whether it is still wanted after the gap, as it leaves. One that was hedged or sent twice is never reused |
| Checks that wait for an import's commit | They keep their snapshot, and take the skeleton only if it is exact there |
| Several echoes for a copy's pace | They set only a rate |

## Erasure and teams

One script put an id into a large import, long lists, conditional and expiring relationships, keyed writes and a partial deletion. It then erased the id beside steady writes, killed three processes, and searched every file at the confirmation.
With a history of 10 s, the confirmations took 450 to 510 s. The id had been in 2 to 15 files, and was in none, three times on a lone node and twice in three regions. Every node's last read matched the acknowledged writes, which were 69,580 and 14,440.

In the other, four teams made 228 deploys at once, with idempotency keys, through 23 kills and pauses. Each of 1,813 reads of the schema had every team's acknowledged version.

## What none of this covers

- Lost unsynced writes, full or damaged disks, wrong clocks, TLS, quotas, most rules of keys, copies of whole clusters, and speed.
- Large data. The cells of one node had 1 GiB and some tens of thousands of relationships, so no run had a skeleton large enough to be copied, or links that had to be widened.
- `WatchChecksBidi`, the second within which a watcher must hear of a change, the decision log's lookups, and whether that log has a line for every answer.
- Erasure in `pemba serve`, whose history cannot be shortened.
