# A change's required permissions had no line in the decision log

State: fixed.

Found by an independent tester (a model).

**How it showed.** Ana's change was allowed and Eve's refused, and the log had neither answer.

**Cause.** The change's row in the table of methods lacked `Decides`, and `release` had no case for it.

**Fix.** The call keeps the outcomes of its last attempt, and `release` logs each with that snapshot. A retry that is answered from an earlier try decides nothing, and has no line. But if its node has yet to apply that try, it cannot tell, and logs its own true answers at the earlier snapshot.

**Cost.** None without a decision log.

**Tests.** `TestQuestionsThatFailBesideOthersAreLogged`. `TestEveryMethodThatAsksAboutAPermissionLogsItsAnswerOrItsRefusal` goes through the table of methods. It fails for any whose request has a `permission` at any depth and whose row lacks `Decides`, and calls each with four kinds of key.
