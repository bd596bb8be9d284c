# One write with deep metadata stopped every Watch, and the audit

State: fixed. X89.

**Found by** an independent tester (a model), working on Watch and the gateway.

**How it showed.** A write whose metadata was 3,400 objects deep was saved. Every Watch and `pemba audit` that reached it failed there, at each try.

**Cause.** JSON's decoder counts two levels for an object and the binary one three, against the same limit. Nothing else bounded nesting, and the libraries of Python, Java and C++ stop at 100 levels.

**Fix.** Metadata and contexts may nest 30 deep, which is within those 100 levels. What is stored decodes at any depth, and Watch puts null in place of metadata past the limit. A restore takes deeper contexts.

**Cost.** A new limit. A stored context is never altered, so one that is deeper still stops those libraries, and `pemba import` refuses it.

**Test.** `TestOnlyNestingThatEveryReaderDecodesIsStored` and `TestReadersPassDeepMetadataThatIsStored` fail without the fix. They use Go's decoder with a limit of 100, not the other libraries. No test restores a deep context. The script passes.
