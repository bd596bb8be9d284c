# A run of the unshipped work reported 55 wrong answers

State: explained, but not proved for that run. X3.

**Found by** a five-minute run of `pemba bench` on 40 nodes, of the code in 3be771b.

**How it showed.** 55 of 112,787 answers were called wrong, in both directions, from the first second. The run's records and its log are gone.

**Cause.** The verifier could do exactly that to right answers: see [bench-false-wrong-answers](bench-false-wrong-answers.md). About 14,400 held-up writes had committed between that run and the one before, and it never read them.

**The repeat.** A build of 3be771b ran as five regions of one node, on three cores, with 100,000 relationships, 1,500 checks and 300 writes a second. A run was interrupted while a region was cut off, and the links healed as the next began.

| Run | Verifier | Wrong |
|---|---|---|
| Two minutes with `onboarding`: 26 imports of 50,000 rows and two of 5 million | Mended | 0 of 119,963 |
| 30 s more | Mended, reading the log | 0 of 39,686 |
| The same record | Merged with no endpoint, as the original was, from a state that lacked the earlier runs | 836 of 39,686 |

**Fix.** The verifier is mended. The product was not changed.

**What is proved:** a verifier that lacks commits calls right answers wrong in that way, and the same answers verify once it has them. **What is not:** that all 55 were of that kind. The repeat was far smaller, with cells one node wide, so it did not use that work's proxy or its subproblems.

**Could subproblems have given them?** They were within reach: that run's cells were four nodes wide, and a node used subproblems whenever its skeleton waited for an import. But nothing points to them.
Reading that code for its port found no way to a wrong answer. A build of 3be771b then ran as one cell of four with no room for the skeleton, under `deep`, `new-enemy` and `onboarding`, with 300 writes a second.
It asked 316,082 subproblems, of whose results 5,941 were stale, across 15 imports. None of 98,185 answers was wrong, where the original rate would have given 48.

**Cost.** None.

**Test.** Those of the verifier.
