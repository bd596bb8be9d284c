# A lost write's token from before format 4 can pass

State: open. No fix is possible that lets old tokens stay valid.

**Found by** a reading of [the fix for reused revisions](reused-revisions.md).

**How it shows.** Every disk is copied during an election at format 3, and later put back. The copy commits a record that the next leader had replaced, and the replacement's token passes.

**Test.** `TestALostWritesTokenFromBeforeTermsIsRefused` is expected to fail.

## Why no fix is possible

Such a token is the cluster's name, an epoch and a revision, signed with the cluster's key. It says nothing else of its record, and earlier releases have already given it out.

1. Record A is committed at revision 100 and acknowledged with token T. The power fails before any disk notes that it was committed.
2. The same disks are copied at that moment, but A is never committed. The next leader gives revision 100 to a revocation, whose token is T, byte for byte. The copy is put back.

In both, the voters start from the same bytes, commit A, and are shown T. It must pass in the first, since no token expires, and be refused in the second.

| Design | How it fails |
|---|---|
| Refuse every token from before format 4 | Applications store tokens beside their rows, and every such check would fail for good |
| Refuse only those of the records that were not known to be committed at a cold start, as `--accept-loss` does | That refuses T in the first history too, after any power cut. And an earlier release, which is where the copy is put back, keeps no note of which those were |
| Treat such a token as `fully_consistent` | The newest snapshot lacks the revocation too, so the check still allows |
| Name terms as soon as this version runs, before the format rises | It would cover only the tokens from between an upgrade's start and the raise, and none that an earlier release gave |
