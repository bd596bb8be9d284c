# The copy of the audit trail stopped at an election

State: fixed.

**Found by** an independent tester (a model), working on the log.

**How it showed.** After a power cut, the log was trimmed to the new leader's first batch. Each voter was then replaced, with a clean status each time. None copied the earlier trail, and `pemba audit` had 1 change of 21.

**Cause.** A page was gathered by walking back from a search's index. If Raft's empty entry or a change of members came just before the wanted batch, the search ended there, and the walk never met the batch. The empty page meant "I have no more".

**Fix.** The walk begins at the batch. A voter says that it has no more only if the reader that serves the trail finds no earlier record either.

**Cost.** None. A trail that was lost in this way is not recovered.

**Tests.** `TestEveryRecordHasAPageBeforeItWhateverEntriesLieBetween` asks for the page before every record of a log with an election and a removal. It failed before the fix.
