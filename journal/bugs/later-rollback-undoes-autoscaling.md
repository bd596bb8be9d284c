# A rollback between later revisions still undoes autoscaling

State: open.

**Found by** an independent tester (a model), against a real API server, as another trigger of [rollback-undoes-autoscaling](rollback-undoes-autoscaling.md).

**How it showed.** An upgrade turned autoscaling on, and two more changed the image, with the zones growing to six pods between those two. Helm 4 refused to roll back the last, for a conflict. With a client-side apply the rollback succeeded, and set each zone to two pods.

**Cause.** A manifest goes on stating the zone's size until Helm applies on the server and the autoscaler has written that field. The manual excepted only the first such revision.

**Why it is not fixed.** To leave the field out any sooner resets every zone to one pod, which is worse, and a template cannot give a field to another manager. A hook could, with a job that may patch the StatefulSets, but that would not help Helm 3, whose patch clears the field whoever owns it. We did not build that. The manual now says which revisions are affected, and to upgrade to the earlier values.

**Test.** `TestRollbacksKeepEveryZoneReady/between_later_revisions` is an expected failure. It needs `-kubernetes`, so CI does not run it.
