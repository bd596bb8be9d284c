# Machines that shared a load could import an unnamed run's rows again

State: fixed.

**Found by** an independent tester (a model), reading the import command. A test then showed it.

**How it showed.** Rows were imported with no name, and one was revoked. The same rows, with `--overwrite --resume --id NAME --part N/3`, were committed again. One machine alone would have refused.

**Cause.** The check needs the sum of all the rows, which no machine has when it names its load, so it was left out.

**Fix.** The first machine makes it, once it has all the offers. It goes by that machine's `--resume` and note.

**Test.** `TestMachinesCannotGiveANameToARunThatHadNone` fails without the fix.
