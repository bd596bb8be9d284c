# An invalid item of an AuthZEN batch had no line in the decision log

State: fixed.

Found by an independent tester (a model).

**How it showed.** An item with the id `../salaries` was answered `false`, and only the other item was logged.

**Cause.** AuthZEN's translation answers such items itself, and only the bulk check logs.

**Fix.** Those items travel in the bulk check's context, and its `release` logs them. A batch that fails before that call, and a search for actions that cannot read the type, make an empty bulk check for the purpose.

**Cost.** That empty call counts as one request of the key.

**Test.** `TestQuestionsThatFailBesideOthersAreLogged`.
