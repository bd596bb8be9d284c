# Hierarchies that were joined keep one home after they are parted

State: open.

Found by an independent tester (a model), working on homes.

**How it showed.** One group took in 50 hierarchies for 75 s, and was deleted. Checks fell from about 400 a second to between 10 and 60, and stayed there. Moving teams does the same. Version 7 has it too, and no answer is wrong.

**Cause.** [A new generation](../home-generations.md) begins only once a label has changed. A deleted link changes none, and nor does a move among equal labels.

**What is left to try.** Count every change of a link between groups as a reason to renew. No fix has been tried, for want of time.

**Test.** None yet. Only the tester's script shows it. A simulation that joined the lattices of `home_test.go` for two minutes, and looked for a cut halo two minutes after parting them, found none.
