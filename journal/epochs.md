# Tokens that name their history

This entry describes the code in commit 3be771b, and its figures are of that code. [The bug's file](bugs/reused-revisions.md) says what the product took from it.

## The problem

Copy the directory of `pemba serve`, revoke (token T), put the copy back, and write a few times. A check with T allowed, because T was only a revision, and the revision had been given out again.
The same held when every voter's disk was put back. Recovery protects against a minority of old disks, but when all are old there is nobody to notice.

## Options

Only the last was built. The others fail on a case that needs no measuring.

| Option | Why not |
|---|---|
| Skip ahead at each start, by the clock | Revisions are dense in the log and the store, and no promise may rest on a clock. T would also be below the new revisions, and so be taken as held |
| Put the record's time in the token | Ten more characters, and checking it needs the time of every revision for ever, since tokens never expire |
| A new epoch at every election | Whatever was prepared before an epoch must conflict with it (see below), so every failover would send all writes in flight round again |
| Keep the epochs in the schema's text, as a restore's lineage is | Each restart of a single node would be a change of schema, in Watch, in the audit and for every cache |
| **An epoch at each cold start, kept in the placement** | Chosen. The placement is already in every checkpoint and on every disk, and nothing that users see follows it |

A leader begins an epoch unless it has applied a sitting leader's batch since any voter last started. A rolling restart therefore begins none (`TestOnlyAColdStartBeginsAnEpoch`).
The epoch's 32 random bits are XORed into the first half of the cluster's name in a token. So a token grows by nothing, old tokens are those of epoch zero, and old Go clients still compare them.
Checking one is a comparison with the last epoch, or a binary search for an older token: on a shared machine, `BenchmarkVerify` went from 77 to 101 ns, to 102 to 120 ns, or up to 133 ns with a search of 100 epochs. The list grows by 13 bytes a cold start, and is never cut, since a cut would have to either refuse good tokens or accept lost ones.

## What we did not foresee

- A node makes a write's token before it has applied the write, so it must know the epoch of a revision that it has not seen. Proposals that were prepared before an epoch therefore conflict, and so does a repeat whose receipt is from a later epoch than the node knows.
- A node that runs on while the voters are put back is ahead of the log. It never sees the record that begins the epoch, and a probe's lower revision made it *fresh*, so it missed every new revocation up to its own head. Probes now carry the epoch, and such a node stops.
- A backup must hold the epochs, or a restored cluster would take tokens of earlier ones for another cluster's. The end of an epoch has the same form as an ancestor in the lineage, so the format did not change.

A snapshot of a virtual machine that includes its memory is no start at all, and is not covered.
