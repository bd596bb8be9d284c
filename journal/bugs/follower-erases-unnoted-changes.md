# A restarted backup erased changes that the cluster had lost

State: fixed. Its script is `follower-drops-unnoted-frames`.

Found by an independent tester (a model), working on the fix of [follower-trusts-failed-sync](follower-trusts-failed-sync.md).

**How it showed.** A follower was started on a copy whose changes went past its `continuous.json`, against a cluster that had been put back to a moment in between. It cut off the only copy of a revocation.

**Cause.** It went on from `continuous.json`, so the cluster never judged the file's last token.

**First fix.** The cluster judges that token before anything is cut.

**What that missed.** If the cluster had those writes but no longer their records, the frames were dropped before the new base, so moments that the copy could restore were lost. A tester showed that on real processes. Writing its test showed a second case: all the frames were dropped when the first chunk arrived, so a cluster that was lost just then took the rest with it.

**Fix.** No whole change is ever dropped. A run that finds any past `continuous.json` copies the file, syncs the copy, renames it, reads it again and goes on from its end. That also serves for [a failed sync](follower-trusts-failed-sync.md), since the copy is written afresh. The cluster judges the last token in the first ordinary poll. The state `unsure`, the extra call and the refetch are gone.

**Rejected.** To copy only before a new base, which leaves the second case. To move the frames into a file of their own, since a crash between that and the cut would leave two files that overlap.

**Cost.** After a kill between a write and its note, the last file is copied once. That is at most 16 MiB and the changes of one poll, which may hold a large import.

**Tests.** `TestFramesPastTheNoteAreKeptIfTheClusterHasLostThem`, and `TestFramesPastTheNoteAreKeptIfTheClusterCannotSendThemAgain`, both of whose cases fail without the fix.
