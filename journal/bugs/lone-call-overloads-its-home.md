# One bulk check or lookup overloaded a home

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** On an idle cell, most of a bulk check of 100 and every lookup were `UNAVAILABLE`. Each document named 12 groups.

**Cause.** Each group of each check was a call to the home, and all began at once. The home refuses while 4 MiB wait, and the asker then failed the check.

**Fix.** A node's searches of one home take at most half of that room, and the rest wait at the asker, which charges for them. A home that is full is asked again until the 4 s are over. A check that runs out of time behind others, while the home is answering, is tried again alone if it is one of a call's many.

**Cost.** A home that really is overloaded now has checks refused after 4 s, where it was at once.

**Test.** `TestALoneCallDoesNotOverloadAHome` fails without the fix.
