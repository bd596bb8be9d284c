# A second reading of the manual

An independent reader (a model), who had seen none of the code, worked from the manual and the program's own messages. It ran real processes on loopback, with TLS and a config folder for each, and without systemd. Each task was done once.

## What worked

- **Deploying.** Three zones, with three voters and six nodes, started as [Deploying](../docs/deploying.md) says. A schema, an import and checks in each zone worked.
- **A lost voter.** The leader was killed, its folder deleted, and a new process started under its name at a new address. A second voter was replaced with `pemba voter add --replace`. One client wrote through a proxy meanwhile, a few times a second, and none of its 457 recorded writes failed.
- **A restore.** A continuous backup was restored into a new cluster, which had all 457 writes. The running proxy refused that cluster until it was promoted, and then moved to it.

## What stopped or misled the reader

These describe the manual as it was read, and were passed to its writer.

- **The steps of a restore lost a revocation.** No step stopped writes to the old cluster before step 6. A revocation that it acknowledged after step 4 was missing from the promoted cluster, which allowed the user again.
- The restore said to keep the keys' names, but not their secrets or the TLS certificate. With new ones, the proxy could not reach the new cluster, and then the application's key was refused.
- The reader had to guess how to move a proxy that lists bare addresses, and which machines need a lost voter's new address.
- On loopback the commands use no TLS unless they are told to, and one then failed with only "error reading server preface: EOF".
- The manual speaks of versions 6 and 7, while status shows `0.1.0-dev`.

## Twenty sentences

A seeded script drew 20 of 2,460 sentences from the README, the changelog and the pages outside `docs/internals`. The reader **restated 17**, two more only in part, and one not at all.
The two were about wildcards behind usersets, and about `float32` in a context. The one was a condition in the known issue about old snapshots of an earlier membership.

## Five minutes as a security reviewer

The README and [Known issues](../docs/known-issues.md) did tell the reader what can lose data or answer wrongly. The README left out that an override can lose writes, and the nested conditions of three issues could not be judged in that time.

## What changed

The steps of a restore now begin by stopping the old cluster's writes, and say which keys and certificate to reuse. Their writer ran the new steps 1, 2, 5 and 6 once between two `pemba serve`, and the last revocation survived. The new steps have had no independent trial.
The other gaps in the pages, and the three sentences, were reworded. The program is unchanged: its error on loopback still names no flag, and it still prints no version number of the changelog.

## A third reading

Another independent reader (a model), who had seen none of the code, tried the new steps of a restore once. It ran three zones with one node each, a proxy and a continuous backup, as real processes on loopback with TLS. One client wrote grants and revocations through the proxy throughout, four times a second.

**No acknowledged write was lost.** There were 76 before the restore and 38 after it, of which 37 in all were revocations. Each was checked through the proxy, fully consistent and with its own token. Step 6 listed no later writes, so step 7 was not tried.

The steps left these things unsaid:

- Writes fail from step 1 to step 10, which took 86 s. The proxy serves nothing, not even checks, from step 6 to step 10, which took 9 s.
- After step 1 a write gets `PERMISSION_DENIED`, which applications seldom retry. No step says to make the refused revocations again.
- Step 1 edits the key file that step 3 needs unedited, and does not name the command `pemba confirm-revoked`.
- Step 7 does not say to send its writes straight to a node.

A script with seed 2 drew 20 of 2,563 sentences. From the text around each, the reader **restated 17**, and three only in part. One was the known issue about a voter whose file lacks some members. Two rest on a link for their meaning: a call that "assumes relationships", and a proxy that "keeps to one cluster".

The steps now say all four things, and the last two sentences were reworded. The known issue was not.
