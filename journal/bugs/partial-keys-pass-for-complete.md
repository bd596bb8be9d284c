# A partial index of idempotency keys passed for a complete one

State: fixed.

**Found by** an independent tester (a model).

**How it showed.** One voter of three was still copying the keys when the other two lost their disks. After `pemba voter override --accept-loss`, status was clean, and 20 retries gave 20 revoked users access again.

**Cause.** If every voter answered and none had all the keys, each merged what the others had, wrote a warning in its own log, and called its index complete. A lone voter whose folder `keys` had gone did the same at once.

**Fix.** An index records on disk the range of revisions whose keys it may lack (`keyindex.Gap`), and that range closes in only three ways:

- The voters that it copies from have the whole range between them.
- The missing keys would be a day old.
- The operator gives them up, by `pemba accept-repeats`, or by `pemba voter skip-copy` if a voter that may have them is down.

Until then a write with a key is refused at once, and both the refusal and status name the command. The command goes to the clients' port, since `pemba serve` has no other.

| Considered | Why not |
|---|---|
| Keep only the end of the gap, as before | A voter that was short of space lacks the newest keys, and a refilled one the oldest. Together they have all, and would have been taken to have lost some |
| Let `--accept-loss` give the keys up too | The operator has accepted the loss of the newest writes, and not the undoing of revocations that survived. It is also not known yet whether any key is lost |
| Refuse only requests that may be retries | A key carries no time, so any request may be one |
| Refuse with `FAILED_PRECONDITION` | Applications take that for a verdict on the write, and drop it |

**Wrong guess.** The refusal was first an error with a reason, which the frames between a voter and a node do not carry. On real processes the node tried again until the write timed out. It is now a `change.Refusal`.

**Cost.** The Go client gives every write a key, so after such a loss it cannot write until the operator acts. Two gaps of one voter are recorded as one range that spans both, which can only make it ask when it need not.
A voter of version 6 does not say which range it lacks, so it counts as lacking all. During an upgrade such a voter could still settle for a part by itself, until [version 6 was refused](../floor-of-version-7.md).

**Tests.** `TestKeysThatNoVoterHasAreGivenUpOnlyByTheOperator` commits a retry twice without the fix. `TestVotersWithDifferentGapsCompleteEachOthersKeys` and `TestAGapLastsUntilItsKeysWouldNoLongerCount` cover the other two ends of a gap.
