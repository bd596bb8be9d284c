# A voter that was replaced while it was frozen never stopped

State: fixed. A gap in the fix of X48, and never released.

**Found by** an independent tester (a model), working on the check of clients' records.

**How it showed.** A frozen voter was replaced at another address. When it woke, the others refused it, but it ran on for as long as its replacement was healthy. Nothing was lost.

**Cause.** The refusal said only that another was running, which a voter that has been vouched for ignores. It left out the later claim.

**Fix.** That refusal carries the later claim too, if there is one.

**Cost.** None.

**Test.** `TestAVoterThatWasReplacedWhileItWasCutOffStops` fails without the fix. The tester's script passes.
