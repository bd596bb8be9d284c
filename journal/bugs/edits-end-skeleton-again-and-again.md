# Heavy writes make a small node read its skeleton again and again

State: open.

Found by an independent tester (a model), working on the skeleton.

**How it showed.** At 20,000 updates a second, nodes of 24 MiB threw away a skeleton of 13 MiB every 2 or 3 s, in both cells at once. Version 7 has it too, and no answer is wrong.

**Cause.** Edits wait 4 s for a fold, whatever room is left. When they fill the room, the next read begins at once, with no pause and no turn.

**What is left to try.** Fold early when room is short, and have such a read wait for its turn. No fix has been tried, for want of time.

**Test.** None yet. Only the tester's script shows it.
