# An erasure of 100 teams was refused for too many preconditions

State: fixed.

Found by an independent tester (a model).

**How it showed.** With 12 types that can ban a team, `pemba erase` of 100 teams was refused, though the manual allows 100 objects.

**Cause.** The command sends a precondition for each object and each relation that could ban through it, and a change took 1,000.

**Fix.** The limit is there because each precondition is a read, and a filter in the proposal. These need neither, since the change already finds every relationship of a deleted subject and rests on them all. So the node judges them against what it has found, and each deleted object makes room for 1,000 of them. Past that, the error says to name fewer objects.

Reading the bans in the command would miss one that is written before the commit. A new field that asks the node to look for bans would be ignored by an older node, which would then lift them.

**Cost.** None. The proposal of an erasure is smaller.

**Test.** `TestAHundredTeamsAreErasedHoweverManyTypesCanBanThem`, with 4,000 preconditions, of which the last finds a ban.
