# Grants that keep expiring starve a change that does not need them

State: open.

**Found by** an independent tester (a model), working on changes.

**How it shows.** A folder's permanent owner also holds grants on it, of which one expires every 25 ms. A change that requires the owner's permission is tried for two minutes, and then gets `ABORTED`. No answer is wrong.

**Cause.** The grounds of a permission are all the grants that hold, needed or not. The earliest of their expiries has passed before each proposal reaches the leader.

**Considered.** Proving the permission at a later time would leave out the short grants, but also the short bans, so a write that added the subject to one of those would go unnoticed. A sound fix needs a check that leaves out only the rows that help. Nobody has built that yet.

**Test.** `TestALastingPermissionIsEnoughForAChangeBesideGrantsThatKeepExpiring` is expected to fail.
