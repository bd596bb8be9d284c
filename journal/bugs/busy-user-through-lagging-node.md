# A busy user could not be deleted through a node that was a second behind

State: fixed. X106.

**Found by** an independent tester (a model), working on writes.

**How it showed.** The deletion was ABORTED after 61 s, and its rivals were held up for nothing.

**Cause.** A reservation lasted 2 s, and the node needed its lag twice before it could propose again. So the held writes were always released just in time to spoil it.

**Fix.** The leader remembers a reservation that has lapsed. The ticket's next one keeps its place in the order, and lasts twice as long, up to 10 s.

**Cost.** Rivals of such a request may be held for 10 s, where it was 2.

**Test.** `TestABusyUserIsDeletedThroughANodeThatLags` fails without the fix. The script passes.
