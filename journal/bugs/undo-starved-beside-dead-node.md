# A large undo could not commit while its region lacked a node, and held up other writes

State: fixed. It came with two of the fourth version's fixes, and was never released.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** With one node of a region down, an undo of 90,000 rows beside 20 unrelated writes a second took 306 s. Meanwhile those writes stalled for 10 s at a time. 0d57b4c took 10 s.

**Cause.** Each attempt read all the rows again, 512 at a time, from another region. That outlasted the reservation which holds back rivals, so the writes that it then let go spoilt every attempt.

**Fix.** An undo reads the log up to each attempt anyway. It keeps each row's state, and reads again only those that a record has named since. The same undo takes 33 s, and the slowest write 1.5 s, in one run.

**Cost.** Each row holds 56 bytes more. The undo still reads its rows twice before it begins, in pages an eighth the size of 0d57b4c's, so from another region it is three times slower than that was.

**Tests.** `TestAnUndoWhoseRowsAreSlowToReadCommitsBesideSteadyWrites` fails without the fix. One race of `TestAnUndoThatCommitsAfterARivalHasSeenIt` fails if a row that was named is not read again. The script passes.
