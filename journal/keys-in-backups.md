# Every base and snapshot holds the idempotency keys

**The problem.** After a restore, the retry of a keyed grant undid its revocation on five roads: [keys-forgotten-early](bugs/keys-forgotten-early.md) and [pruning-forgets-keys](bugs/pruning-forgets-keys.md).
Keys were only in the files of changes. So a backup lacked those from before it began, those of a gap, those that were pruned, and those that its cluster had itself inherited.

## Where the keys are kept

| Option | Result |
|---|---|
| Keep the files of changes for a day | Mends pruning alone. It is kept for bases that have no keys, as before the upgrade |
| Read the last day's keys from the voters' archives | The archive may be shorter than a day, and a copied one has no keys |
| Page through a voter's index with each base | Chosen. The index is what answers retries, so the backup knows what the cluster knew |

The keys go in a file of their own, whose checksum is one more entry of the manifest's map. At first the backup's format number stayed, and the release before read it, without the keys. That [let a retry apply again](bugs/restore-drops-names-silently.md), so such a backup now has format 3. The file also holds [the names of imports](bugs/restore-forgets-names.md).
A position in the index means nothing to another voter, or after a restart that may have refilled it, so a failure begins the pages again. A backup fails if no voter has every key.
All the keys are saved, since the index is not in order of time. The restore counts them by the second, inherits the newest eight million, and names the time before which it lacks any.

## A client's key with another name

The log knows a key only by a hash of it with the client's name, so keys cannot be moved to a new name.

| Option | Result |
|---|---|
| Warn of missing names | The retry is still applied |
| Refuse the restore until the names match | It blocks a recovery for a client that has been retired, and a line with the old name passes it while the client uses another |
| Match clients by their secrets | A backup may hold nothing from which a secret could be guessed |
| Ask the log under the former names too | Chosen. The names are in the cluster's origin, so every node has them |

Two clients may send the same request with the same key, and the second must then be applied. So the request is refused if the old name is gone or the caller's is new. At first it counted as a retry if both held, which [lost a revocation](bugs/old-backup-takes-quiet-client-for-new.md).

## Costs

- Each base and snapshot reads one voter's whole index, and stores about 30 bytes a key. This was not measured at the peak, where a day has 1.7 billion keys.
- For two days after a restore with changed names, a keyed write first asks the log once for each name that it may have had. With the same names it asks nothing.
- An unfinished restore of a snapshot that has keys can no longer be replaced by another backup's.
