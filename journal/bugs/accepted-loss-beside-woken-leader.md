# `--accept-loss` just after a frozen leader woke began no epoch

State: fixed.

**Found by** an independent tester (a model), working on the fixes of the accepted loss.

**How it showed.** The only voter with data had been frozen while it led. The command ran within about 2 s of its waking, and succeeded. The token of a lost revocation allowed, and nodes disagreed for good.

**Cause.** A voter that knew of a leader took the override as done. This one was its own leader, and went on in its term with the empty voters.

**Fix.** A sound voter that knows of a leader, but hears too few voters with their data, refuses the command and says to wait. The command reaches such voters first, so no empty one has been overridden.

**Considered.** Having the empty voters rejoin in a later term would unseat that leader, but it would be elected again without knowing of the loss.

**Cost.** The command is also refused while the first empty voter is refilled, when it is not needed.

**Test.** `TestALeaderThatHasYetToNoticeALossRefusesTheOverride` fails without the fix.
