# The scripts of independent testers, run against version 7

Independent testers (models) left a script for each bug that they found in earlier versions. Each script starts real processes, and exits with 0 if its bug is gone, 1 if it is there, and 2 if it could not tell. The scripts stay outside the repository.
An independent tester (a model), who wrote none of version 7, ran them. **It found no regression.**

## Counts

| Scripts | Result |
|---|---|
| The ten of version 6's losses and wrong answers, in 13 forms | All pass. One is an adapted copy |
| The ten of version 6's other open bugs, and the guard against an old disk | All pass but `demoted-voter-cannot-stand-in`, which is [still open](bugs/demoted-voter-cannot-stand-in.md) |
| The 244 of bugs that version 6 had fixed | 236 pass unchanged, and eight as adapted copies |
| 20 further forms of those | 19 pass unchanged, and one as an adapted copy |
| SpiceDB's 49 conformance cases | All pass in the project's tests, in `pemba validate`, and on a real cell of three nodes. There, each of 283 assertions was asked at each node as a check, a bulk check and a lookup |
| The AuthZEN working group's search cases | All pass in the project's test |

The scripts ran on fc1d5a7b, and again on 317c75fa, apart from `quiet-voter-memory`. Up to 14 ran at once, on six cores that other work shared.
The pace of links and the client port changed after that. So 22 runs were repeated on b7f40055, and all passed: the ten scripts without `partial-keys-pass-for-complete`, the cases on a real cell, and nine runs about slow links, late writes and tokens.

Five scripts that were already out of date were not run. Nor were the forms that only change a size or a wait, or that put the five cliffs on a cell of three nodes. Seven of the scripts are races, for which two passes prove little.

## Scripts that were adapted

Each original exits with 2, and each copy passes. Another independent tester (a model) read each copy, and found it [as strict](replaced-tests.md).

| Script | Why it could not tell | What was altered |
|---|---|---|
| `assume-header-injection` | A call with only `Pemba-Assume` is now refused | The first, honest checks send both headers. The original requests are still sent, and each in four more forms, with encoded and unencoded ids. The copy fails on 179c1c54, and passes there without its trigger |
| `assume-trims-ids` | The same | The same change |
| `plan-misses-group-ban`, `plan-misses-removed-type`, `assumed-check-waits-on-lag`, `assumed-pages-quadratic` | The same | They send the same relationships in both headers |
| `proxy-keys-split-clusters` | A proxy no longer follows a restore by itself | It runs `pemba promote` after the restore |
| `damaged-key-index-forgets-keys` | The index of keys no longer has Pebble's manifest | It flips the bit in the new manifest. A second form flips one in a file of keys |
| `swapped-table` | It makes tables, whose sizes vary at random, until two are equal. It ran out of its 60 tries in 2 of 16 runs, and passed in the others. On 179c1c54 it needed up to 44 tries in 14 runs | It has 600 tries |
| `short-voter-strands-swap`, with `ALONE=1` | It first makes a grant, which is refused while one of two voters is short of space. 179c1c54 gives the same result | That write is a deletion. The copy fails on 0388a78, which had the bug |

## Scripts that failed because of how they were run

No script was changed for these. Each that met crowded cores was then run once with no other script beside it, unless the table says otherwise.

| Script | What happened | Cause, and the evidence |
|---|---|---|
| `crash-beside-dead-voter` | Exit 1: the restarted voter waited | The tester's mistake, described below. With its own `/dev/shm`, service resumed in 2.6 s, for a follower and for the leader |
| `node-cancel-commits-import` | Exit 2 | It could not reach npm from its private network. It passed in both runs with the package installed beforehand |
| `slow-voter-uplink-starves-its-region` | Exit 1 in the second run | Crowded cores. Before any fault it made 59 checks in place of 113, and a region with no fault refused checks too. It passed in the first run, and alone, with no check refused |
| `short-lookup-walks-everything` | Exit 1 in the second run: 184 ms, against a limit of 130 | Crowded cores, by its other times: 47 ms in the first run, and 44 alone |
| `bulk-check-crowds-itself-out` | Exit 2: a call passed 60 s | Crowded cores. Alone its two calls took 39 and 43 s, and on 179c1c54 they took 42 and 49 s |
| `change-of-many-never-ends`, `hung-voter-throttles-writes`, `client-spins-in-outage` | Exit 2 | Each said itself that the machine could not make its load, and passed alone. The form `SYNC=3s` of the second passed in the first run, said the same in the second, and was not run alone |

## A mistake in the first run

To run many at once, each script had its own network namespace, and all used the same ports. But they shared `/dev/shm`, and a voter names its [watermark](watermark.md) by its own name and address. So voters of different scripts wrote over each other's watermarks, and a restarted voter waited to be vouched for, which is the safe outcome.
One script failed for that reason. Worse, others may have passed without ever resuming from a watermark. That is why all were run again, each with its own `/dev/shm`.
