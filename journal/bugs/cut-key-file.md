# A key file that was cut short gave a key that could be guessed

State: fixed.

**Found by** an independent tester (a model), working on the keys. Earlier tests had found a shorter cut.

**How it showed.** A file that was cut six characters into its last secret started a node that took those six as the key. After a first fix, a file that ended after `quillhouse-production-deploy-` still made that a read-write key, under a clean status.

**Cause.** A secret with nothing after it was believed from six characters on, and after the first fix from 24. No length is safe, since a secret may begin with any number of plain words.

**Fix.** A secret counts only if something follows it. Otherwise the line is an error that says to end it, which shows in status and prevents a start. A running node keeps such a secret if it is in force already, so an editor that drops the newline fails no call.

**Rejected.** The bound of 24 characters was chosen over a final newline, to spare those files. It left the leak.

**Cost.** A file with no final newline, which some editors and stores of secrets write, now keeps a node from starting. The changelog has the step.

**Test.** `TestNoCutOfTheFileMakesANewKey` cuts a file at every byte, and fails without the fix.
