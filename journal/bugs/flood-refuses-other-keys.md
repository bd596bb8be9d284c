# One key's flood had another key's checks refused

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on limits.

**How it showed.** One key in 64, drawn at each start, was refused for as long as the flood lasted.

**Cause.** Keys were hashed to 64 lanes.

**Fix.** Each key's name has a lane of its own.

**Test.** `TestOneKeysLongPassesHoldUpNoOthers` fails without the fix.
