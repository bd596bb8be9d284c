# A check of buckets, OIDC tokens, the proxy's resends and the watermark's limits

An independent tester (a model), who wrote none of these changes, read them and then tried to break them. All runs used real processes on four shared cores, a real SeaweedFS, and an issuer of the tester's own.

## What it found

Each find was repeated, and passed with its trigger left out. All came from reading. Random faults found none of them, though one run delivered 43 writes late to a bucket.

| Find | Shown by | State |
|---|---|---|
| [A late write began a file of changes inside the last](bugs/late-requests-ruin-bucket-backups.md) | Status was clean, and the restore failed | Fixed |
| A late removal took a file from a finished backup | The backup exited with 0, and the restore failed | Fixed |
| [Any 404 made a node delete its decision log](bugs/decisions-deleted-on-404.md) | 50 of 50 decisions were gone, with no message | Fixed |
| [A misspelt OIDC line gave its caller a broader line's access](bugs/mistake-widens-token.md) | A read-only caller wrote | Fixed. That fix was only read, since it refuses the script's first step |
| [A run as root, or of version 6, left a watermark valid](bugs/watermark-outlives-override.md), and no command stated the rule of two minutes | After an override on one machine, a revoked user was allowed | Fixed |
| [A paused proxy sent a write again after its caller had cancelled](proxy.md) | 68 revocations undone in 25 rounds | A first fix left 8 in 22 rounds. A write with no time limit is now never sent again |
| The proxy often took a broken connection for a refusal, and did not try again | 93 writes failed in four kills | Fixed |
| [A node whose disk is as old as a voter's snapshot](bugs/empty-node-follows-old-lone-voter.md) can sometimes be helped | See below | A known issue |

The argument for that known issue is that the bytes are those of a power cut. That holds only if the node's config file has listed the removed voters all along.
A node that had run with the shorter file before the snapshot, and was then given the longer one, also allowed a revoked user. It could keep its last list on its disk, and excuse only the former voters in that list.

The tester agrees that no rule can end the rest of the watermark's fault after an override: the old process and its witness see just what they would after a crash.

## The independent judge

| Program | Run | Result |
|---|---|---|
| 966ea09c | A rolling upgrade from version 6, seed 77010 | **Failed**, with no wrong answer or loss. A node that had joined was still copying its slots 90 s after the repair, and finished 7 s later |
| af4fdeb8 | The same seed, which gave other faults | Passed |
| af4fdeb8 | Five regions of one cell, seed 77012 | Passed |
| ed6cfb51 | Five regions of two cells, seed 77008 | Passed |

The failure's cause is not established. The machine's load was about 100, and the tester ran its tests of a bucket on the same four cores. Copies give way to checks, so starvation would explain it. The program from before these changes was not run under that load.

## What held

| Part | Tried |
|---|---|
| Watermarks during changes of members | Additions, swaps, removals and demotion, amid kills and pauses, with old or empty disks for one voter and restarts of those that had left. Two runs had 122 resumptions, and lost none of 17,353 writes |
| Continuous backups in a bucket | Followers were killed, stopped, paused and doubled, while the bucket failed and lost replies. In three runs, 16 restores equalled a model, and one was refused as earlier than the first base. A late removal of the lock ended one follower, with nothing lost |
| OIDC | 24 kinds of bad token, also through the proxy. Expiry ended Watch within 0.6 s, and watched checks and kept connections at once. Six kinds of failing issuer, each with a restart, refused no valid token |
| A watched check that was opened before a restore | It ends with `UNAVAILABLE`, so the earlier tester's lead was wrong |
| The ten scripts of version 6's losses and wrong answers | All pass on af4fdeb8, in 13 forms. Two ran as their adapted copies: one sends the new header of assumed relationships, and one adds steps after `--accept-loss` |

## Not tried

- Watermarks with `--accept-loss` or a rollback, the table of peers, paced compactions and warming nodes were only read, apart from what the judge reaches.
- Encrypted backups under faults, objects of several parts, divided backups in a bucket, and the Go client's `KeyFile`. A token's expiry on the stream of checks or during an import.
- The earlier tester's leads on selections by time, and on dating a request of HTTP/1 by its last byte.
