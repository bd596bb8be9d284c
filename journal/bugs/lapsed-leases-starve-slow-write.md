# Leases that ran out failed other writes, and a full voter refused renewals

State: fixed. It was never released.

**Found by** an independent tester (a model), trying to break [leases](../leases.md).

**How it showed.**

- A deletion that needed 19 s on a slow link was never saved, while another client abandoned a large write every 8 s.
- After a cut of 7 s with an import under way, over half of the waiting small writes got "may or may not be saved" (`lapsed-lease-fails-other-writes`).
- Beside a voter that had room only for revocations, a large deletion on a slow link was sent three times and then refused (`full-voter-refuses-renewals`).

**Causes.** To keep a late renewal from reviving a rejected write, the leader moved the horizon past its snapshot. That made every proposal with as old a snapshot too old. And a renewal ranked as an ordinary proposal, which such a voter refuses.

**Fix.** The leader remembers the rejected id. A later leader rejects all leased proposals from before its term, as it does those with preconditions. A renewal ranks as a revocation.

**Cost.** A large write that is on its way as the leader changes is sent again.

**Tests.** `TestALeaseThatRunsOutRejectsNoOtherWrite` and `TestARenewalIsTakenWhereverItsRevocationIs` failed without the fix. `TestNoRenewalRevivesAWriteThatWasRejected` and `TestNoLeaderRevivesAWriteThatWasRejectedAtTheNewestRevision` hold what the horizon had ensured.
