# Nodes that were out counted against their cell

State: fixed. X115.

**Found by** an independent tester (a model), working on membership.

**How it showed.** In a cell of two, one node died and was replaced. When its replacement died too, its slots never moved.

**Cause.** The rule that half of a cell must be left counted members that own nothing.

**Fix.** Members that are `out` are not counted. It cost nothing.

**Test.** `TestNodesThatAreOutDoNotCountAgainstTheirCell` fails without the fix.

The script passes.
