# A full voter refused its nodes' writes, though a majority had room

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** One voter of five was full. `--can-stop` allowed the stop of another, whose node turned to the full one, and had every write refused. So had the full voter's own region, with no stop.

**Cause.** A voter judged each write that it passed on by its own disk too, and a node takes that refusal as final. Status judged only the majority.

**Fix.** The own disk is only an early sign of the others' state, since their reports are late. Once it has been short for 2 s while a majority says that it has room, the voter goes by the majority. That is what status had said.

**Cost.** Such a voter may now fill its disk and stop, as it already did under other regions' writes. Its nodes are still refused for those 2 s.

**Test.** `TestAFullVoterRefusesWritesOnlyWhileAMajorityNeedsIt` fails without the fix. No metric showed a voter's disk, so there is now one, with an alert.
