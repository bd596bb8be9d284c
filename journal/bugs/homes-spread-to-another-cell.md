# A cell whose halos fitted took up another cell's homes

State: fixed.

**Found by** `TestSubproblemSeeds`, which failed in 3 of 8 runs while it waited for a restarted node to save its halo.

**Cause.** While an owner is down, a check asks the owner in another cell. If that cell has homes, it refers the check to one. The asker then sent the search to its own cell, where the receiver
supposed that it had just started and had missed the change to homes. So the whole cell gave up its halos for good, and saved none again. No answer was wrong.

**Fix.** A referral from another cell is followed only if the asker has homes for that type too. Otherwise the check goes on by lists.

**Test.** `TestACellWhoseHalosFitTakesNoHomesFromAnother` fails without the fix.
