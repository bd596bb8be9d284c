# The scripts of independent testers, run against version 8

An independent tester (a model), who wrote none of version 8, ran every bug's script on 213abcee, [as was done for version 7](bug-scripts.md). Changes after that commit were not tried.
**It found no loss, no wrong answer and no regression.** One script still shows its bug, as is known, and one passes only on quiet cores.

## Counts

A script exits with 0 if its bug is gone, 1 if it is there, and 2 if it could not tell.

| Scripts | First run: 0, 1, 2 | In the end |
|---|---|---|
| The 71 of bugs that were open in version 7 | 67, 2, 2 | 70 pass unchanged. `demoted-voter-cannot-stand-in` fails |
| The 263 of bugs that version 7 had fixed | 258, 0, 5 | 260 pass unchanged, and three as adapted copies |
| The five that were already out of date | 0, 0, 5 | All pass as adapted copies |
| 14 further forms of the 71, and the 23 controls of those about wrong answers and the log | 36, 0, 1 | All pass |
| 30 further forms of the 263 | 29, 1, 0 | All pass. One more, `ALONE=1`, passes as a copy |
| Nine new forms, listed below | 8, 0, 1 | All pass. The 2 was a wrong type name in the tester's copy |
| SpiceDB's 49 conformance cases, and AuthZEN's 198 searches | All pass | Each was asked at every node of a real cell of three. Each of the 283 assertions was a check, a bulk check and both lookups. `pemba validate` passes the 49 too |

Up to about 30 scripts ran at once on seven cores, each with its own network and `/dev/shm`. The heavy ones kept their data on disk, and about 300 light ones on a tmpfs, where a sync takes no time.
The ten races passed at least twice each. `fold-revives-shed-memberships` left no membership behind in 265 sheddings, where the bug had taken 6 of 103.

## Scripts that did not simply pass

| Script | What happened | Why |
|---|---|---|
| `demoted-voter-cannot-stand-in` | Exit 1 | It is [still open](bugs/demoted-voter-cannot-stand-in.md) |
| `hot-list-copied-for-each-check` | Exit 1 twice on shared cores, with 9.4% and 5.0% of checks refused. On quiet cores it passed three times, with 0.7%, 1.6% and 0.5%. The limit is 2% | [The fix](bugs/hot-list-copied-for-each-check.md) leaves little room. The node's one thread is 60% busy, and a third of that is the two copies of the list for each change. Unrelated checks are refused at the same rate, and none is without the trigger |
| `slow-read-omits-type-for-good` | Exit 2 twice, and then a pass | It could not carry its first load, on crowded cores and then with 2.5% failed. It passed with `RATE=30000` too, at which b3cafb46 shows the bug |
| `slow-leader-link-stops-every-region`, `MODE=uplink` | Exit 1 once, beside other scripts on three cores, and then three passes without them | Probably crowding: before any fault it made 150 checks in place of 228. The slow leader was replaced only after 40 s or more. The cause was not proved |
| `deleted-objects-fill-skeleton`, `change-of-many-never-ends`, `hung-voter-throttles-writes`, and `busy-watcher-takes-one-add-a-round` with `WAIT=600` | Exit 2, and then a pass on cores of their own | Each could not make its load on crowded cores |

## Adapted copies

Each original exits with 2. Another tester wrote the first row's copies, and this one read them and found them as strict. A further reader [judged the other rows' copies](#a-second-reading-of-the-copies).

| Script | What was altered, and why |
|---|---|
| `balancer-switch-splits-client`, `client-after-restore`, `fully-consistent-drops-token` | One `pemba promote` after the restore, since a new client refuses an unpromoted one. No verdict changed, and each copy still reaches its revocation. A second copy of the first pins the new clients instead, and the old client never moves |
| `short-voter-strands-swap`, `ALONE=1` | Its first write is a deletion, as for version 7. The original form was not run |
| `can-stop-miscounts-in-swap` | Each region has a node, or else the log is never cut and there is no trail to copy. It goes on after 20 s without four votes. Its trigger no longer arises, as both new voters stay learners, so it shows only that the stop is refused |
| `restart-hides-unfinished-trail` | Each region has a node, for the same reason |
| `voter-swaps-drop-audit-trail` | A status whose one problem is regions without nodes counts as clean. The undo must now succeed |
| `outbox-stalled-server` | It stops the first server while that has a claim, since the example no longer holds a lock |
| `stray-and-old-disk` | Disks are written back in place, since voters notice copied files. It checks only that the revoked user is never allowed |

The nine new forms are triggers that the scripts' texts name, or other deployments:

- `brief-run-loses-keys` on three voters, and `replay-outlasts-watermark` on `pemba serve`. With 1.6 million keyed writes, that resumed in 1.0 s, and the original's three voters in 2.3 s.
- `FLOW_CONTROL_ERROR` in each client, and `http_proxy` and `grpc_proxy` in Node.js.
- A token that expires between the tries of a schema write, and an idle proxy whose secret was replaced.
- The manual's example of `pemba token --at`, in place of the command's own.

### A second reading of the copies

A reader (a model) that wrote none of these six copies compared each with its original, and ran five of them once on de224f49, which had their bugs.

| Copy | Verdict | On de224f49 |
|---|---|---|
| `restart-hides-unfinished-trail` | As strict. It still requires that there is a trail | Shows the bug |
| `stray-and-old-disk` | As strict. The original, too, checks only that the revoked user is never allowed | Shows the bug |
| `voter-swaps-drop-audit-trail` | Stricter, since the undo must succeed. Any second problem still keeps the status from counting as clean | Shows the bug |
| `can-stop-miscounts-in-swap` | Its verdict is the same, but it no longer insists on four votes. **So its pass does not show that a second vote in a region is counted.** `TestARegionsSecondVoteCounts` holds that | Shows the bug |
| `outbox-stalled-server` | As strict, by reading. The faults, the control and the limit of 100 s are the same | Exits with 2, since that example has no claims to wait for |
| `short-voter-strands-swap`, `ALONE=1` | As strict, by reading. The changed write only shows that writes work before the cut, and the revocation that is judged is of another user | Not run |

## Not run

Bugs that have no script were not tried: those found by reading, a disk that is 100% full, a voter's pause of 15 s, and the status page.
Nor were the other scripts' controls, or forms that only change a size or a wait, such as `WAIT=660` of `refused-part-keeps-its-space`.
