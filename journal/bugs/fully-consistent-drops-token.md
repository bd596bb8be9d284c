# A fully consistent check of the Go client ignored its token

State: fixed.

Found by an independent tester (a model), working on the clients.

**How it showed.** After a restore, the token of a lost revocation allowed its user if `FullyConsistent` was set too.

**Cause.** The check stream took one or the other.

**Fix.** The node judges the token first.

**Cost.** A token from SpiceDB costs such a check a second trip between regions.

**Test.** `TestTheTokenOfALostWriteIsRefusedHoweverItIsCombined` has the case. It fails without the fix, and the script now passes.

## It came back in four more calls

An independent tester (a model), working on the clients, found the same in `Filter`, `Cover`, `Count` and checks under `Assume`. A session then also forgot the token, as if it had been judged.

**Cause.** Those are standard calls, whose request holds a token or `fully_consistent` but not both. Their encoder kept the second.

**Fix.** One function, `consistently`, gives every standard call its consistency. With both, it asks at the newest snapshot, and then again with that snapshot's token joined to the caller's.

**Rejected.** Having the token judged first, by a call of its own: the client may move to another cluster between the two. A header for the token: nodes of the fifth version would ignore it.

**Cost.** Such a call takes [a small one](consistent-filter-never-fits-rate.md) first. Calls with only one of the two, and plain checks, are unchanged.

**Test.** `TestEveryCallThatIsFullyConsistentHasItsTokenJudged` fails without the fix.
