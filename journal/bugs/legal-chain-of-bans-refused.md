# A legal chain was refused if each level had a ban inside a ban

State: fixed.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** With `view = viewer - (banned - parent->view)`, 4,500 folders passed the limit of 4,000,000 steps.

**Cause.** A long chain becomes gates. The solver went over all of them for each pair of negations that it settled.

**Fix.** It now carries each decided gate on to its readers, and goes over all gates only to deny those that a cycle alone holds up.

**Cost.** None.

**Test.** `TestAChainOfBansInsideBansIsSolvedInProportionToItsLength` fails without the fix. The script passes, in 0.02 s for the check.

**A second fix.** A chain that also had a cycle of its own at every level, each fed through a negation, still took a turn over all gates for each level, and was refused at a few thousand. The solver now takes one strongly connected component at a time, inputs first, and divides what is left of one after each denial. `TestAChainOfBansInsideBansWithACycleAtEachLevelIsAnswered` fails without that, and `TestRandomCircuitsAreSolvedAsByTheAlternatingFixedPoint` holds it to the definition.

One component that stays whole through thousands of denials still takes the square, and meets the stated limit on work. No algorithm for well-founded models is known to avoid that in general.
