# A check of erasure, the override's wait, rejoining and the Node package

An independent tester (a model), who wrote none of these changes, tried them on real processes that shared four cores. It found no loss or wrong answer in the servers that version 6 does not have too.

## What it found

| Find | Outcome |
|---|---|
| An erasure was confirmed while the id was in the staged parts of an import that had failed earlier | Fixed. The same run now waits, and one without the import is still confirmed |
| The Node package took `UNKNOWN`, which a balancer's HTTP 500 gives, for "not saved" | Fixed |
| That package dropped fields that it did not know, and saved the write. So `write` ignored `requiredPermissions`, and a stored context that was a plain object was lost, which allowed a check | Fixed |
| A replaced voter that is paused throughout an override, and then wakes beside a voter that was cut off, loses a revocation. It did so in two runs of two, both now and at 179c1c54, and in none when it was killed instead | Open, and outside the promises. The manual now says that a paused process has not ended |

## What held

| Change | Runs |
|---|---|
| [Erasure](erasure.md) | Every file was searched at the confirmation: in an idle cluster, with version 6's data, after a restore, beside joins, and after ten minutes of kills and emptied disks. 38 kills that were aimed at purges lost none of 275,000 writes. No ban was lifted in 420 random schemas |
| [The override's wait](watermark.md) | The old process was killed, stopped, restarted twice, or woken and then killed. The command was interrupted, or had `--accept-loss`, or followed a move. Seven clusters were mixed with 179c1c54. The same script loses a write at 85e59e22 |
| `--rejoin` | 20 leaves of live, dead and paused nodes and of whole regions, with 51,000 checks and every export held against a model. In 16 rounds in which all nodes left at once, one was always refused |
| `pemba token --at` | Of 300 random times under faults, 287 gave a right snapshot, and 13 were refused as times at which the cluster was down |
| The Node package under faults | 2,044 writes, 2,030 checks in sessions and 672 watched revocations |

The first script for the override passed even at 85e59e22. Healing every link had delivered what a dead voter sent during the cut, and that told the witness of the replacement. So run a script on a program that is known to fail, before you trust its pass.

## The independent judge

Its first runs failed on two changes that the changelog or the manual describes. It now sends `Pemba-Assume-Base64` beside the old header, and requires every change of schema in a filtered audit, except during an upgrade. The records of two runs were judged again after the second change. Nobody else has checked either change.

| Program | Run | Result |
|---|---|---|
| Erasure, before it was merged | A short history, seeds 11 and 12 | Passed |
| ab8b4be9 | A rolling upgrade from version 6, seed 21, and outages in five regions, seed 22 | Passed |
| a45f2619 | Too little memory for the skeleton, seed 24 | Passed |
| a45f2619 | 400 more writers, seed 23 | **Failed**, with no loss or wrong answer. A node that had joined finished its copy about 9 s after the limit of 90 s |
| 85e59e22 | The same seed, once | Passed |

The cores were overloaded in the run that failed, and another test shared them. Its cause is not established. In a direct comparison, a region copied 200,000 relationships while each program's own benchmark offered 20,000 checks and 15,000 writes a second.
That took 10.1, 12.6 and 10.5 s at 6ea182a9, and 8.1, 7.9 and 7.8 s at 85e59e22, in alternate runs. The newer program may have served more of the load meanwhile, which was not measured.

## Not tried

- The loss of unsynced writes during a purge, and erasure in `pemba serve` or on a large node.
- The override's wait with five voters and a replaced process, or after a rollback.
- `pemba leave --if-scaled-in`, which was only read.
