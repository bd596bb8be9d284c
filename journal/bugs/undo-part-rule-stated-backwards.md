# The manual stated one of undo's rules backwards

State: fixed. The program was right.

**Found by** an independent tester (a model), who compared the manual with `pemba undo`.

**How it showed.** The manual said that an undo of a part is refused if an undo of the rest would give access too. It is refused if the rest itself gave access.

**Fix.** The manual now says so. `TestUndoFollowsItsRule` already held the program to that rule.
