# A divided backup took a plain part beside encrypted ones

State: fixed.

Found by an independent tester (a model), working on the operator's tools and connectors.

**How it showed.** Every command succeeded, half of the rows lay in the clear, and the directory could be restored neither with the key nor without it.

**Cause.** A part passed over any other whose manifest it could not read.

**Fix.** It passes over only those that are unfinished, and compares before it writes a row.

**Cost.** A damaged manifest of another part now fails the command.

**Test.** `TestAPartThatCouldNotBeRestoredWithTheOthersIsRefusedBeforeItsRowsAreWritten` fails without it. The script passes.
