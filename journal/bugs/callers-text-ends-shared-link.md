# A caller's own text could end the Go client's shared link

State: fixed.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** One user's context made a caveat fail with a text that ended in "the client must connect again". Another user's checks fell from 1,020 to 83 in 5 s.

**Cause.** `checkstream.Outdated` looked only at the end of a message.

**Fix.** It needs `UNAVAILABLE`, and the whole message.

**Cost.** None.

**Test.** `TestNoTextOfACallersPassesForAnOutdatedGreeting` fails without the fix.
