# A check is bound by cache misses

## How we knew

We planned on 2 µs a check, from the design's 0.2 µs a lookup and a guess of ten lookups. The first profile, on
20 million tuples, showed the lookups themselves on top. Both numbers were wrong. A `quillhouse` check can
reach about 45 lists, most of them groups. A lookup is two dependent loads, and a pointer chase on our virtual machines
measured this, with other work running:

| Working set | 4 KiB pages | Huge pages |
|---|---|---|
| 16 MB | 216 ns | 186 ns |
| 64 MB | 274 ns | 200 ns |
| 640 MB | 507 ns | 323 ns |

## Steps

One node on 4 cores, 20 million tuples, one write per 100 checks. Each figure is one run of 8 s near saturation, and counts the
writes' CPU too. The first two rows come from a busy machine, so trust only their profiles.

| Change | Commit | Result |
|---|---|---|
| General walk; a closure for any hierarchy over 48 sets | `2209f8a` | Only 2.8 of 4 cores were used: checks queued for the lock of the graph of closures |
| Groups searched level by level, with no memo; closures only past 512 sets | `0649450` | The lock was gone. Lookups were 36% of the profile |
| A scout advances 32 checks in step | `019f90e` | 54,000 single checks a CPU-second |
| Chunks of up to 8 MiB on huge pages; a mask of the runs present | `5b69b4f` | 59,000 single, 73,000 in bulk |
| Groups stay unread until the subject's own sets have failed | `2bebd4c` | 96,000 in bulk |

Wrong guesses:

- That closures would help ordinary groups. There are half a million small hierarchies, each used rarely. Their closures thrashed,
  and deriving one takes a lock.
- That the scout would pay at once. It read all 45 lists, while the evaluation, which stops at the first grant, reads about half. It
  paid only when it was split in two stages.
- That huge pages would give the third that the table above suggests. Once loads overlap, they gave under a tenth.

## What is left

About 6.7 µs a check: 1.9 in the scout's loads, 0.9 in its walk, 3.6 in passes. A list of each group's descendants would cut
the lists of a denial from 45 to 16. It needs a second kind of invalidation, and we estimated its gain at a fifth.

## Closures for hot sets after all

`hot-folder` names 80 groups, about 300 with their subgroups: under the 512 that earn a closure, and searched by a third of all checks. A set now earns one at 64 if it is searched
often. Four nodes on 8 cores of a busy machine, 150,000 checks/s with three scenarios, one run each: p99 fell from 170 ms, with 3,864 failures, to 70 ms with none. At 170,000 plain checks/s nothing
changed (p99 12.8 ms in both).

## The scout was walking hierarchies that nobody read

With all scenarios on real machines, the scout took a third of a node's time, about 700 ns a list. We blamed the machines, and measured them:
64 independent loads from 2 GB cost 12 to 21 ns each, and 8 cost 35 to 80. So the loads were not the reason.

Splitting the profile by caller was. The second stage cost 7.9 s under client connections and 0.7 s under replies from peers, which
resume more checks. A `deep` check names one group with 5,000 below it. Its closure answers at once, but the scout did not know, and spent the whole
batch's limit there. It now skips sets that have a closure (`8e756b1`). That stage fell from 24 to 26% of a node's time to 4%.
No change to the network gained as much.

A page that a virtual machine has never touched cost 9 µs, so a new 8 MiB chunk held the log up for 15 ms. Chunks are now touched in the
background, and the index is cut from them so that it has huge pages too.
