# A node that restarts beside steady imports never gets its skeleton back

State: fixed, and never released. No answer was wrong.

**Found by** `onboarding` on `mesh` at 20 million tuples, on a node whose saved skeleton lacked the first load.

**How it showed.** The node logged "imports come faster than they can be read", gave up its skeleton twice, and was not warm after nearly four minutes.

**Cause.** While one read of inner links waits, each later import is left to a read too. Since [the fix for blurred labels](read-import-blurs-labels.md), each of those relabelled the whole graph if it had over 2,048 nesting edges. Imports came every 2 s. We inferred this from the code, and took no profile.

**Fix.** Such a read labels only the hierarchies that it touches, unless those are far larger than the import. In the same run the node then became warm, and no check failed.

**Test.** `TestAnImportThatIsLeftToAReadLabelsOnlyWhatItTouches`.
