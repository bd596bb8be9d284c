# A change of leader during an upgrade lost the epoch, and lost writes' tokens allowed

State: fixed. A case of X2, found in the work on the fourth version.

**Found by** an independent tester (a model), working on the fix of X2.

**How it showed.** A cluster was put back to a copy from before its upgrade. The leader changed before the format was raised, and no epoch ever began. The token of a lost revocation then allowed.

**Cause.** Below format 3 an epoch cannot be recorded, so the first leader only remembered that it owed one.

**Fix.** Any leader that is elected below format 3 owes an epoch, which begins with the raise.

**Cost.** Every upgrade begins one epoch, which closes the streams between nodes once.

**Test.** `TestALeaderThatRaisesTheFormatBeginsTheEpochThatAnotherOwed` fails without the fix.
