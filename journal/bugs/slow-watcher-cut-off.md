# An HTTP watcher that read steadily was cut off inside a large commit

State: fixed. X123.

**Found by** an independent tester (a model), working on Watch.

**How it showed.** At 100 KB a second, a watcher lost its connection inside the first message of a deletion of 40,000 rows, at every resume.

**Cause.** The message was one write, and all of that write counted as silence.

**Fix.** The gateway writes 128 KiB at a time, and times each piece.

**Test.** `TestASteadyReaderOfALongMessageIsNotCutOff` fails without the fix. The script passes.
