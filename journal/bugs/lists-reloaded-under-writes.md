# Under writes, a node read some of its lists from the disk every few seconds

State: fixed. Version 7 has it.

**Found by** a profile of [what writes cost a node](../upkeep.md).

**How it showed.** Four nodes had 40 million tuples, `--memory 440MiB` and 20,000 writes a second. Each spent about 1.5% of its core on making lists from rows, for as long as the writes lasted. No answer was wrong.
It takes a node whose lists do not all fit, and whose skeleton's size lies near one of the steps below. With 24 million and 272 MiB it did not show.

**Cause.** The store sets room aside for the skeleton in steps of a 128th of its budget, and gives the rest to lists. A skeleton's edits pile up and are folded all the time, and their slabs are freed whole, so its size ripples.
Each trough made room for a few more tables, and the next crest threw them away.

**Fix.** The room rises at once. It falls at once by more than four steps, or to nothing. A smaller fall waits until the room has not been needed for a minute. So lists may lack 3% of their budget for that minute.

**Test.** `TestAReservationStaysAtTheCrestOfARippleAndOtherwiseFollowsAtOnce`. The journal has the figures of the real nodes, before and after.
