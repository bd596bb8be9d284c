# A machine of a shared load said "Nothing was imported" of rows that were committed

State: fixed before any release had it.

**Found by** a reviewer (a model), reading the loads that are sorted once.

**How it showed.** In two ways. A waiting machine was refused, as after its secret was revoked, and its earlier offer was then committed.
Or the first machine lost the reply to its commit, and its second try was refused. It was in doubt, but gave the others only the refusal.

**Cause.** A refusal shows that one call had no effect. It was taken to show that of the whole load.

**Fix.** A machine that stops waiting without a verdict is in doubt, and a verdict carries the first machine's doubt.

**Cost.** A machine whose very first post is refused is in doubt too.

**Test.** `TestAMachineThatIsRefusedAfterItsOfferIsInDoubt` and `TestEveryMachineSharesTheFirstOnesDoubt` fail without the fix.
