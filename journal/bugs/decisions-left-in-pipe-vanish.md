# Decisions that were still in a pipe at a stop vanished

State: fixed.

Found by an independent tester (a model).

**How it showed.** The shipper was stopped before the node. All of 100 later decisions were lost, and the next start wrote no gap.

**Cause.** The log holds its pipe open for reading too, so that it outlasts a shipper's restart. Writes therefore succeed with no reader, and a stop took the pipe for durable.

**Fix.** A stop waits up to 2.5 s for the pipe to be emptied. If it is not, the node warns, and the next start writes a gap.

**Cost.** A reader that is only slower than that gets a gap though it lost nothing.

**Test.** `TestLinesThatStayInAPipeAreAGap`.
