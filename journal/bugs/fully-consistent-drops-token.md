# A fully consistent check of the Go client ignored its token

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** After a restore, the token of a lost revocation allowed its user if `FullyConsistent` was set too.

**Cause.** The check stream took one or the other.

**Fix.** The node judges the token first.

**Cost.** A token from SpiceDB costs such a check a second trip between regions.

**Test.** `TestTheTokenOfALostWriteIsRefusedHoweverItIsCombined` has the case. It fails without the fix, and the script now passes.
