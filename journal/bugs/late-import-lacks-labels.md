# A check could miss nesting that one import had added, while the next import was applied

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), reading the code, and confirmed by the test below.

**How it showed.** It was a lead from reading the code, and about 120 tries on real processes had not hit it. With the interleaving forced, a user who was in a group through an imported link was denied, so a ban would have been missed.

**Cause.** While an import is made as edits, its nesting edges are set aside and labelled together at the end. A read of an earlier import that ended in that time had its edges set aside too, although readers could see them at once. The old labels then ruled out the way.

**Fix.** Only the edges of edits are set aside. A read's are always flooded before it ends.

**Test.** `TestAnImportThatIsReadLateIsLabelledWhileTheNextWaits` fails without the fix.
