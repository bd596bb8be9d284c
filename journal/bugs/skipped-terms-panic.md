# A reader that skipped two elections would have stopped its node

State: fixed. It was never released, and no call is known that reached it.

**Found by** a developer (a model), reading the code.

**How it showed.** Only in a test. A node's end of the log missed two elections, and was then asked for the record that began the second term. It panicked, in a build without self-checks too.

**Cause.** At format 5 a record lists only the end of the terms, so a reader that begins beyond what the node knows leaves a gap. The assertion against that lacked its guard.
Every present reader begins at or below the node's head or a receipt, which have their terms, but nothing required that.

**Fix.** A reader that meets a gap asks a voter for the whole list. A guard alone would have stored the gap, and the node would have called the skipped terms' tokens lost.
Two more assertions lacked the guard, in `boundsOf` and the sequencer, and now have it.

**Cost.** None.

**Test.** `TestANodeThatReadsPastTermsThatItMissedLearnsThemAll` panicked before the fix.
