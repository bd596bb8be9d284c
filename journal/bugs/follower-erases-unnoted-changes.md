# A restarted backup erased changes that the cluster had lost

State: fixed, but for the case under "Not covered". It was never released.

Found by an independent tester (a model), working on the fix of [follower-trusts-failed-sync](follower-trusts-failed-sync.md).

**How it showed.** A follower was started on a copy whose changes went past its `continuous.json`, against a cluster that had been put back to a moment in between. It cut off the only copy of a revocation.

**Cause.** It went on from `continuous.json`, so the cluster never judged the file's last token.

**Fix.** The cluster judges that token before anything is cut.

**Not covered.** If the cluster has those writes but no longer their records, the frames are dropped before the new base. The gap then begins at `continuous.json`. The base has their rows and keys. This has no test.

**Test.** `TestFramesPastTheNoteAreKeptIfTheClusterHasLostThem`.
