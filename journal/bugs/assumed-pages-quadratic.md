# With an assumed membership, a paged lookup took the square of its length

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** 200,000 results took 36 s, against 1.5 s with the row stored.

**Cause.** No walk was kept between such pages, so each repeated the reads of all before it.

**Fix.** The walk is kept under the text of the assumed relationships, and only a call that assumes exactly those resumes it.

**Test.** `TestAWalkIsKeptOnlyForPagesThatAssumeTheSame` fails without the fix.
