# A legal chain was refused if each level had a ban inside a ban

State: partly fixed.

Found by an independent tester (a model), working on checks and lookups.

**How it showed.** With `view = viewer - (banned - parent->view)`, 4,500 folders passed the limit of 4,000,000 steps.

**Cause.** A long chain becomes gates. The solver went over all of them for each pair of negations that it settled.

**Fix.** It now carries each decided gate on to its readers, and goes over all gates only to deny those that a cycle alone holds up.

**Cost.** None.

**Test.** `TestAChainOfBansInsideBansIsSolvedInProportionToItsLength` fails without the fix. The script passes, in 0.02 s for the check.

**Still open.** A chain that also has a cycle of its own at every level, each fed through a negation, takes a turn for each level, and is refused at a few thousand. Solving one strongly connected component at a time would mend that, unless the levels are in one component; it was not built. `TestAChainOfBansInsideBansWithACycleAtEachLevelIsAnswered` is expected to fail.
