# An election waited for a connection that earlier losses had stalled

State: fixed, as far as the cause is known. It was seen once, and that run was not repeated.

**Found by** `pemba chaos --seed 90117`, [on b9d9a23](../fault-tests.md#chaos-on-the-ported-code).

**How it showed.** Two regions of five were cut off just after a third had been losing packets. The other three took 3.9 s to elect, and refused 9 checks.

**Cause.** After a few losses in a row, TCP waits seconds before it sends again. The election needed that voter, and its connections were given up only after 5 s of silence.
That was a guess. A test that stalls just those connections gives the same symptom, with a write of 6 s.

**Fix.** A voter that has no leader tries one new connection to any peer that has been silent for a second and two round trips. If that opens within a second, it replaces its links.

**Tried.** Replacing them at once cut off a voter behind 3 s of delay, where no new link opens in time. `TestARegionBehindSlowLinksIsNeitherUpToDateNorDown` showed that.

**Cost.** One more handshake with each silent voter in an election, and three if that succeeds. Whatever was on its way there is sent again.

**Test.** `TestAnElectionDoesNotWaitForAConnectionThatEarlierLossesStalled` fails without the fix.
