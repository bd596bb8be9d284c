# An undo missed a deletion's first round, and put a grant back without its ban

State: fixed. It was a hole in [an earlier fix](undo-part-of-a-change-drops-ban.md).

**Found by** an independent tester (a model), checking a record of clients' requests against a model of the manual's rule.

**How it showed.** Round 1 of a partial deletion removed Ana's ban, round 2 only rows that had been written since, and round 3 her grant. The undo of rounds 2 and 3 was not refused, and she could then view.

**Cause.** A record counted as a next round only if it removed something that the last round had left. Round 2 did not, so it began a new deletion, and round 1 was forgotten.

**Fix.** In the search for the rest of a change, a record continues a deletion if the last round left any match at all.
The narrower test stays where it decides whether a round contests the rows of an earlier one, since there it is the cautious mistake to take one deletion for two.

**Cost.** A scan for one match, at each selected round that removes only newer rows. At first [every round made one](undo-of-many-rounds-squares.md).

**Test.** `TestARoundOfOnlyNewRowsDoesNotHideTheRoundsBeforeIt` fails without the fix. The tester's script passes.
