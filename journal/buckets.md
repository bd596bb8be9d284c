# Backups in a bucket

## The problem

A backup had to be on a local or mounted disk, in plain text. Its code appends to a file, renames directories and takes a lock, and a bucket can do none of these.

## How a backup gets there

| Option | Verdict |
|---|---|
| Write a local backup, and mirror it | Rejected. It needs a disk as large as the backup, and status would call a change saved before the bucket had it |
| A new object for each commit, joined later | Rejected. It is a second format, with 170,000 objects a day until they are joined |
| The same files, of which the current one is written whole at each commit | Chosen. One small type, `Storage`, stands between the backup and its files, and encryption uses the same path |

A file of changes is ended once it has 32 KiB and 16 commits. So a commit sends about 16 KiB on an idle cluster, a busy cluster sends each change about eight times, and there are at most about 11,000 files a day.

A base in a bucket has its final name from the start, and counts once its manifest is there. The price is that a lost manifest looks like an unfinished base, and not like damage. That has [since been fixed](bugs/bucket-mistakes-loss-and-outage.md).

## Late requests and second writers

A write that has timed out may still arrive after the next one, and would shorten a file of changes. So every write is conditional on the version that it replaces.
The retry of a write whose reply was lost then fails its own condition. Each write stores a random id with its object, and after such a failure the writer looks whether the id is its own.

Conditions alone do not stop two followers: one can begin a new file while the other goes on in the old one. So there is a lease too. A newcomer takes it only after watching it stand still for 10 s, so no clocks need agree.

## The client

The plan was minio-go. Linking it adds about 2,400 allocations and 2 ms to the start of every process, of 100,000 and 40 ms, mostly for regular expressions that then stay in the heap. Its retries would also have had to be replaced, for the conditions above.
We link only AWS's own signer, which allocates nothing at the start, and make eight kinds of request ourselves, in about 650 lines with the lease. age and XML add 40 allocations.

The costs are that credentials come only from variables, and that nothing but SeaweedFS 4.18 has ever answered this client. In particular it has never been run against Amazon.

## Figures

These are single runs on four cores of a busy machine, with SeaweedFS on loopback, TLS on every link, and a proxy before two nodes.

| | To a local disk | To the bucket, encrypted |
|---|---|---|
| Back up 112,000 relationships | | 0.7 s |
| Back up 3.1 million, which take 66 MB | 10.6 s and 79 MB of memory | 11.5 s and 204 MB |
| Restore those from a continuous backup | | 14.7 s |

That continuous backup was killed in the middle of a multipart upload, and again 1.2 s after a ban was written. The second run freed the first one's parts, and the restore had the ban.

## What failed

- Conditions were not enough. A tester showed that [a late removal, and a late write of a new name](bugs/late-requests-ruin-bucket-backups.md), each ruined a backup.
- SeaweedFS lists a prefix for some time after its last object has gone. A test that expected the prefix to vanish was wrong, and now looks for objects.
- A new SeaweedFS takes one write, and keeps the second waiting for 15 s. We first blamed its growth of volumes, and then our own client, but curl waits as long. The tests now wait that out before they begin.
