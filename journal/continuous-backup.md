# A backup that follows the log

## The problem

A restore lost every write since its backup, so a revoked user was allowed again, and status said that nothing was wrong. A retry from before the disaster was made a second time, and the audit trail was gone.

## Where the changes come from

Only the last row of each table was built. The others' costs are reasoning.

| Option | |
|---|---|
| Watch | It has no author, filter, time, idempotency key or schema text, and reaches back only through the log's tail, an hour |
| Copy a voter's files | They hold the cluster's secrets and no import's rows, and the copier would need the cluster's credentials |
| **Poll a node, which reads the voters' archive** | Chosen. It reaches back a day, and needs only a read-only key. Each request says how far the backup has got, so the node can export the age, and the follower needs no port. A resume is just the next request |

The keys are not in the records but beside them in the voters' batches, so they take a second call.

## Telling damage from a crash

The first version synced every frame, took a bad last frame for torn, and sealed each finished file. It had turned down a file that states how far the backup has got, since that would call a copy of a live directory damaged.
But a last file that was cut anywhere then passed as torn, and the restore went back by up to six hours with only a note. Its own test required that.

`continuous.json` now names the last change that is durable, and is replaced after each poll. Files that end sooner are damaged, and any flaw after that change is a crash's.
The seals and the guesses about torn frames are gone, and a poll syncs its changes once. It costs two small syncs more for each poll. A live copy works if that file is copied first, and otherwise its refusal gives the `--until` that restores it.

## Tokens

The first version knew only epochs, and worked out the lineage from the names in consecutive tokens. That is wrong for merged terms, whose one name stands for many, and it took doubted records for the old epoch's.
Now a node stamps a whole call from one list of terms. Where the name changes, it sends the lineage that a snapshot of that revision would have, from the same function. A restore only moves the end of that lineage.
`TestALineageMovedToARevisionIsThatOfABackupThere` compares the two at every revision of logs that are often put back. `TestBackupsKeepTheHistoriesOfAnAcceptedLossApart` follows both sides of an accepted loss.

## How a restore applies them

| Option | |
|---|---|
| Replay each record into the new log | Undo and exact snapshots would survive. But it runs at the log's rate, so a day at 20,000 writes a second would take most of a day, and each large import would be a commit of its own |
| Fold the changes into a map of the last update | Holds every changed row, and an import may have a billion |
| **Send the base without what was deleted, and then the changes, as one overwriting import** | Chosen. The last part's row already counts, so only deletions are remembered. It stays one commit, with the same resuming |

We had missed at first that some rows do not fit the final schema: it may drop a relation whose rows have all expired, or a form that has been replaced.
The first version dropped every row that did not fit. Now only expired and replaced ones are dropped, and any other is an error, since a ban that went missing would allow.

The trail and the keys go into the new log as writes with no updates, before the rows are sent. That needed no new kind of record and no change to the voters, and they age like everything else.
The cost is a record for each key. A restore that has sent them cannot be replaced by another, since the log would then answer a retry as saved when the other backup may lack it.

A base that is taken while following is of the moment that the changes have reached, and not of the newest snapshot. Otherwise the cluster could be put back to between the two, and the base would be of a history that the later changes do not continue.

## Measurements of the first version

`scripts/measure/backup.sh "--rate 20000 --write-rate 20000 --duration 25s --warmup 3s"` with `TUPLES=1000000`, three regions of one node, on a quiet machine of 32 cores, built without a profile. Three runs each, in turn, in the work that 3be771b records.

| | Without a backup | With one |
|---|---|---|
| The backup's age: median; worst of each run | | 0.75 s; 1.39, 1.00 and 1.34 s |
| Checks' p99 | 3.52, 2.81 and 2.81 ms | 2.73, 2.97 and 2.89 ms |
| The servers' cores | 3.84, 3.20 and 3.12 | 3.07, 3.43 and 3.37 |
| The follower | | About 0.15 cores, and 60 bytes a write |
| The restore, which gave the same rows each time | | 11.0, 13.2 and 12.2 s |

That load has no idempotency keys. On two shared cores, `pemba serve` took 300,000 keyed writes while it and the follower were each killed once, then an import of 2 million rows, during whose copy the age reached 2.4 s, and a deletion of 30,000.
The restore took 22.6 s and gave the same rows. All 300,000 writes were then sent again under their keys, and none of the deleted rows came back.

Not measured: a backup of more than a few million rows, and a restore with the full eight million inherited changes.

## Measurements of the port

The same script with `--rate 1000 --write-rate 20000`, on a busy machine. The six servers, the generator and the follower shared four cores, and the follower was killed between runs.

| | Three runs |
|---|---|
| Writes saved a second | 19,984, 19,991 and 20,027 |
| The backup's age by its metric: median | 0.79, 0.76 and 0.77 s |
| The worst | 1.04, 1.16 and 0.99 s |
| The follower's CPU time, for 28 s of load | 4, 4 and 7 s. The last includes a new base |

The restore took 26 s, and gave the same rows. The metric counts from the node's newest record, so it leaves out the node's own lag.

So one more run compared `continuous.json` with the wall clock, under 600,000 keyed writes that were offered at 20,000 a second. The worst age was 0.83 s in the 8 s before any fault.
The follower was then killed 14 times, and five of the six servers once each. The median over the whole run was 0.52 s, and the worst 3.3 s. That includes any time in which the log committed nothing.
An import of a million rows and a deletion of 6,000 followed. The restore was killed after 8 s, and took 19 s when it was resumed. All 600,000 writes were then sent again under their keys, and the rows were still the old cluster's.

On a quiet machine, `scripts/measure/backup.sh` later made three runs of 12 s at 20,000 writes a second on three regions, with no fault. The median age was 0.75 s, and the worst 1.11, 1.04 and 1.07. Each restore gave the cluster's own rows.

## What is left

- The trail is sent before the rows, so that the code which sends rows need know nothing of it. So a continuous restore can hardly ever be replaced by another, and a resumed one sends the trail again.
- The part of the trail that a refilled voter copies has no keys. If every voter is refilled while the follower is away, it takes a new base although the records exist.
- The keys of writes from before the first base are not saved.
- A gap's earlier side is left out of the restored trail.
