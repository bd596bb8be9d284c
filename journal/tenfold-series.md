# Growing one dimension at a time

## The problem

A node must stay under its limit or refuse the write that would not fit, and accepted data must open again. Each bug of that kind had a script of its own shape. Nothing had tried the kind as a whole, since a node's own work came to be charged in bytes.

## The series

An independent tester (a model) ran `scripts/measure/tenfold.sh` once for each row, on the build with which the day's work on speed began. `pemba serve` had two threads and a cgroup's cap of 512 MiB. It was given `--memory 128MiB`, which it lowered to 110.
Up to four cases shared two cores, so the runs say nothing of speed.

A case imports its rows. It then writes a third as many again, or at most 300,000, and deletes a tenth as many as it writes. It waits for merges and a save, and is killed and started twice. Up to four fully consistent checks follow each phase but the wait.

| Dimension | What the size counts |
|---|---|
| `members`, `subgroups`, `memberships` | One group's users, one group's subgroups, or one user's groups |
| `expiring`, `conditional` | Memberships of 2,000 users in 100,000 groups, each with an expiry or a context of its own |
| `expiring-subgroups`, `conditional-subgroups` | Such links of one group |
| `contexts` | The bytes of each context, on 15,000 nestings of different groups |
| `contexts-of-subgroups`, `contexts-of-members` | The same, on one group's 5,000 subgroups or 15,000 users |
| `types` | Types, over which 500,000 memberships are spread |
| `threads` | `GOMAXPROCS`, with 2 million rows of `expiring` |

**In none of the 36 cases was the node killed, and no answer was wrong.** The figures are peaks of anonymous memory in MiB, sampled every 10 ms. Nine tenths of the cap is 461.

| Dimension | Size | Import | Writes | Merge and save | Restarts | Remarks |
|---|---|---|---|---|---|---|
| `members` | 100,000 | 124 | 128 | 124 | 43 |  |
| `members` | 1,000,000 | 139 | 265 | 255 | 138 |  |
| `members` | 10,000,000 | 177 | 312 | 312 | 221 |  |
| `subgroups` | 100,000 | 107 | 125 | 121 | 63 |  |
| `subgroups` | 1,000,000 | 224 | 260 | 241 | 167 |  |
| `subgroups` | 10,000,000 | 235 | 281 | 148 | 158 | No save, type left out, **checks refused (1)** |
| `memberships` | 100,000 | 120 | 127 | 127 | 36 |  |
| `memberships` | 1,000,000 | 140 | 228 | 158 | 103 |  |
| `memberships` | 10,000,000 | 161 | 191 | 138 | 165 |  |
| `expiring` | 100,000 | 115 | 118 | 117 | 42 |  |
| `expiring` | 1,000,000 | 135 | 252 | 241 | 198 |  |
| `expiring` | 10,000,000 | 177 | 245 | 260 | 192 |  |
| `expiring-subgroups` | 100,000 | 102 | 177 | 145 | 115 |  |
| `expiring-subgroups` | 1,000,000 | 166 | 349 | 324 | 310 | No save, type left out |
| `expiring-subgroups` | 10,000,000 | 147 | 269 | 269 | 186 | Import refused |
| `conditional` | 100,000 | 120 | 138 | 141 | 67 |  |
| `conditional` | 1,000,000 | 174 | 251 | 241 | 193 |  |
| `conditional` | 10,000,000 | 190 | 284 | 285 | 215 |  |
| `conditional-subgroups` | 100,000 | 113 | 209 | 151 | 162 |  |
| `conditional-subgroups` | 1,000,000 | 212 | 193 | 157 | 159 | No save, type left out, **checks refused (1)**, **checks refused (2)** |
| `conditional-subgroups` | 10,000,000 | 176 | 306 | 272 | 183 | Import refused, **checks refused (2)** |
| `contexts` | 240 | 120 | 121 | 113 | 57 | No merge |
| `contexts` | 2,400 | 160 | 356 | 303 | 209 | No merge, type left out |
| `contexts` | 24,000 | 239 | 351 | 160 | 174 | No save, type left out |
| `contexts-of-subgroups` | 240 | 91 | 98 | 98 | 65 | No merge |
| `contexts-of-subgroups` | 2,400 | 150 | 156 | 156 | 160 | No merge |
| `contexts-of-subgroups` | 24,000 | 187 | 243 | 197 | 144 | No save, type left out, **checks refused (1)** |
| `contexts-of-members` | 240 | 99 | 106 | 107 | 50 |  |
| `contexts-of-members` | 2,400 | 145 | 242 | 238 | 160 |  |
| `contexts-of-members` | 24,000 | 190 | 307 | 142 | 163 |  |
| `types` | 200 | 140 | 160 | 154 | 76 |  |
| `types` | 2,000 | 134 | 172 | 175 | 106 |  |
| `types` | 20,000 | 352 | 416 | 405 | 394 | **Checks fail (3)** |
| `threads` | 2 | 171 | 250 | 225 | 190 |  |
| `threads` | 20 | 198 | 280 | 249 | 192 |  |
| `threads` | 200 | 454 | 334 | 292 | 292 |  |

"No merge" means that no new segment appeared after the import, and "no save" that there was no saved skeleton 30 s after the writes. Many of the larger cases also left subjects out of the skeleton.
The two imports were refused whole, since one object would have passed 256 MiB. Their later phases had only the written rows.

1. The object takes over 80 MiB, which is the most that this node reads for a call. That is a known issue. Writes accept up to 256 MiB whatever the node's memory, so such data opens, but its checks are refused.
2. The check passes the limit of 4 million steps. A condition counts for 16, so 270,000 conditional subgroups are enough.
3. This is the second find below.

## What it found

**Writes of a large schema kill a node, which may then die at every start.** The case of 20,000 types came near the cap with little data, so the tester went on to the limit on schemas. It wrote one of 33,000 types and 2.7 MB, with no relationships, and then the same with one more definition, repeatedly.

| Cap | `--memory` | The write that kills it | Afterwards | Runs |
|---|---|---|---|---|
| 400 MiB | 64 MiB | The second, which is acknowledged | Three starts of three died | 2 |
| 512 MiB | 128 MiB | The third | In one run, two starts died before one served | 2 |
| 1 GiB | 400 MiB | The sixth | It starts | 1 |

With a tenth of the types, five writes pass under the smallest cap. A plan of this schema takes over 100 MB, which no budget counts. After five writes a profile had 521 MB live under `plan.Load`.
By reading, `query/resident` keeps the last eight plans whatever their size, although the replica's own cache keeps only two large ones. The start was not profiled.

**Reading a list takes the square of its kinds.** `list.Apply` looks for each edited tag from the list's start, which had 72% of a profile. For a user in objects of 45,000 types, with some of the rows merged, the first check took 3.3 s in one run, and failed after 4 s in another. With as many memberships of one type it took 4 ms.

## What it does not show

It used only `pemba serve`, with one writer and no load of checks. So it has no halo, labels, copies or refill. No row expired during a case, and no two dimensions grew together. The 200 threads shared two cores, so few of them worked at once.

Two things were seen and not followed up. Under a cap of 400 MiB, the case of 20,000 types was still warming 90 s after each restart. And the import of 10 million conditional rows took 300 s, against 128 s for as many expiring ones, on cores that were shared in both cases.

## The hour of churn

This is one run of `scripts/measure/churn.sh -minutes 60 -seed 2` at 21ccd423, on one core of a crowded machine. Two one-node cells held 150,000 objects and 705,000 relationships, with `--memory 26MiB`, a cap of 341 MiB and a minute of history.
**1.5 million objects came and went beside 3.6 million verified checks, and none failed or was wrong.**

| | Minutes 11 to 20 | Minutes 51 to 60 |
|---|---|---|
| The two nodes' memory, MiB | 204, 202 | 206, 206 |
| Their skeletons, MiB | 3.5 | 3.5 |
| Their share of the core, % | 16.8, 16.3 | 17.4, 17.5 |
| The voter's memory, MiB, and share, % | 336, 4.4 | 348, 4.6 |
| The driver's share, whose work is constant | 16.1 | 16.6 |
