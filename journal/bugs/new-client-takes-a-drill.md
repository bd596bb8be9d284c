# A client that had just started took a drill's restore

State: fixed. It was a known issue.

**Found by** a review (by a model) of the known issues against the manual, which said that clients refuse any restore.

**How it showed.** A proxy that started while a drill's machine answered at its endpoint used that restore, and allowed everyone who had been revoked since the backup.

**Cause.** A client judged a cluster only against the one that it had used. With no pin and no history, it took the first.

**Fix.** A node's greeting says whether its cluster has been restored or has forked since its last promotion. A new client refuses such a cluster unless it is pinned to that very ID. So does a client that met the cluster empty, before the restore, from its next check or ping, which is within 10 s.
A client that began on the word of a node of version 7 goes on, so that an upgrade cuts off no running client.

**Cost.** A drill's or a staging copy's clients must be pinned. A cluster that was restored long ago, and never promoted, must be promoted before its clients next start. A new client still takes an unrelated cluster, or the original after another was promoted, unless it is pinned.

**Tests.** `TestANewGroupRefusesAClusterThatAwaitsPromotionUnlessPinnedToIt` and `TestAGroupThatMetAnEmptyClusterRefusesARestoreIntoIt` fail without the fix. `TestAnUpgradeDoesNotEndAGroupsUseOfAClusterThatWasNeverPromoted` covers the upgrade.
Some older tests started a client on a restore, and now promote that first. So do copies of the testers' scripts `client-after-restore`, `fully-consistent-drops-token` and `balancer-switch-splits-client`.
