# A restart of another node failed a long export

State: fixed.

**Found by** an independent tester (a model), working on storage.

**How it showed.** An export had outlasted the `history`. Another node was restarted, and the export ended with `OUT_OF_RANGE`.

**Cause.** That node swept before it had heard of the others' reads. A restarted *controller* was worse: its first advice told its whole region that there were none.

**Fix.** A node that is not alone sweeps nothing in its first minute. And a pin is believed for a minute after it was last heard, so one advice that lacks it changes nothing.

**Cost.** History is freed up to a minute later. A reader that is cut off for longer than that still loses its snapshot, with an error.

**Test.** `TestARestartOfAnyOtherNodeKeepsAReadsSnapshot` fails without either half.
