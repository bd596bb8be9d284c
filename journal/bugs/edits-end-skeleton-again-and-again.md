# Heavy writes make a small node read its skeleton again and again

State: fixed, where there is room for the writes that come during one read.

Found by an independent tester (a model), working on the skeleton.

**How it showed.** At 20,000 updates a second, nodes of 24 MiB threw away a skeleton of 13 MiB every 2 or 3 s, in both cells at once. Version 7 has it too, and no answer is wrong.

**Cause.** Edits wait 4 s for a fold, whatever room is left. When they fill the room, the next read begins at once, with no pause and no turn.

**Fix.** Once the edits that could be folded take more room than is left, the graph folds all of them, an eighth of a second later, as it does after a large import. That fold heals. The room is that of the subjects if the graph has them, and two graphs share it.

At 25,000 updates a second, a node of 24 MiB shed its subjects four times in a minute before, and never after. A model checker found no wrong answer in either run. The first tester's own script was not run again.

**What is left.** No edit is folded while its part is being read. So a node that has no room for the writes of one read still gives that read up, and begins the next at once.

**Cost.** While room is that short, the skeleton serves only the snapshots of the last moment. A check that is still running at an older one goes on from the lists.

**Test.** `TestEditsAreFoldedEarlyRatherThanEndTheSkeleton` fails without the fix.
