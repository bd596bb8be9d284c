# One message of a load could take all the memory

State: fixed.

**Found by** an independent tester (a model), working on memory.

**How it showed.** A Join with 5.5 million empty offers, a Commit with 6.2 million empty relationships, or one that named a part 470,000 times, took a node with a limit of 450 MiB to between 528 and 2,086.

**Cause.** The port sees these messages only as bytes, so their values were decoded uncharged. And each mention of a part got a reader of its own.

**Fix.** Every JSON message of the import and audit services pays for its values first, and so do the relationships inside a Commit. Only the last two mentions of a part count. Refusing repeats would be simpler, but a file with two equal chunks may name one part twice.

**Tests.** `TestALoadsMessagePaysForItsValuesBeforeItIsDecoded` and `TestAPartThatIsNamedManyTimesCountsAsTwice` fail without the fix.
