# A refused request to watch checks had no line in the decision log

State: fixed.

Found by an independent tester (a model).

**How it showed.** A key for `doc` asked to watch a check on `payroll`, and nothing was logged. The same bulk check had a line.

**Cause.** Watched checks logged only their answers, and their row lacked `Decides`.

**Fix.** The wrapper that every stream passes through notes each check until its first answer is sent, and `release` logs the rest with the stream's error. So no way of refusing can be missed. Any other call of a known key that `admit` refuses unread now has one line too. An unknown key still has none, since anybody could then crowd decisions out of the log.

**Cost.** With a decision log, a watched check's request is held until its first answer. A key that keeps calling past its quota writes a line for each call.

**Tests.** `TestEveryMethodThatAsksAboutAPermissionLogsItsAnswerOrItsRefusal` and `TestQuestionsThatFailBesideOthersAreLogged`.
