# Grants that kept expiring starved a change that did not need them

State: fixed.

**Found by** an independent tester (a model), working on changes.

**How it showed.** A folder's permanent owner also held grants on it, of which one expired every 25 ms. A change that required the owner's permission was tried for two minutes, and then got `ABORTED`. No answer was wrong.

**Cause.** The grounds of a permission are all the grants that hold, needed or not. The earliest of their expiries had passed before each proposal reached the leader.

**Fix.** The grounds stay as they are, but their end is worked out from the proof (`grants/lasting.go`). Every claim holds until the first expiry. One then holds for as long as all that it rests on does, or as one grant or operand that is enough for it. Each step uses only what earlier ones have shown, so a cycle cannot hold itself up.

**Considered.** Proving the permission at a later time would leave out the short grants, but also the short bans. It would also have checks cache results under a time that no snapshot has.

**A first fix** knew which named relations and permissions hold, but not which conditions or nested expressions do. So `(owner - banned) + job`, or a lasting grant with a condition, was still starved. The proof now keeps every check's answer, and works out those from them and from the conditions themselves.

**Cost.** A proof keeps about 100 bytes more for each relationship and claim. If any of its relationships expires, it evaluates the conditions of those that it has read once more.

**Tests.** `TestALastingPermissionIsEnoughForAChangeBesideGrantsThatKeepExpiring`, `TestGroundsEndOnlyWithWhatThePermissionNeeds` and `TestGroundsOutlastAShortGrantBesideALastingOneOfAnyShape` fail without the fix. `TestAPermissionHoldsAtEveryMomentBeforeItsGroundsEnd` holds it to the reference on random graphs, and passed 4,000 of them.
