# In a busy cell of 127 nodes, checks through deep groups timed out

State: fixed.

Found by [the run at 30 billion](../thirty-billion.md#why-a-failed).

**How it showed.** 1% of 400,000 checks a second passed their deadline, and some waited for 30 s.

**Cause.** A node's halo lacked a hierarchy's upper levels. Its search went through their results, outran a quick pass, and queued for time that the node did not have.

**Fix.** The halo takes in what a long search lacks, while it has room to spare.

**Test.** `TestAHaloTakesInTheUpperLevelsThatLongSearchesLack` compares such checks with the reference, and wants the halo extended. The rate then held with 1 billion rows. It was not repeated on a whole cell of 30 billion.

**Why no test is expected to fail.** The cause that was found is fixed, and no failure is left that a small cell shows. What is open is whether that was the only cause at 30 billion. Only that run can tell, and it takes over a hundred machines, so the README goes on stating its result.
