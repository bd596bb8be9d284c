# A lowered rate charged a key again for all that it had watched

State: fixed.

Found by an independent tester (a model), working on quotas.

**How it showed.** A key with `rate=20000` watched 5,000 checks for 30 s. Its rate was then lowered to 500, and one check was told to wait over 4 minutes.

**Cause.** A watch added to the key's debt without paying off the time that had passed. The next call did that, at the rate that it then found. A burst just before the change was charged at the new rate too.

**Fix.** Every charge first pays off the time that has passed, at the higher of the old and the new rate. When the rate falls, the debt shrinks with it, so that the wait stays what it was.

**Cost.** Each charge of a watch reads the clock.

**Test.** `TestAChangeOfRateDoesNotChargeThePastAgain` fails without it. The script passes.
