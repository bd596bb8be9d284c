# A lone bulk check had items refused as overload

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** On an idle cell with halos, 10 to 235 of 1,000 items were `UNAVAILABLE`.

**Cause.** Checks that their own call crowds out are tried again alone. One that was refused at its very start was not marked as such.

**Fix.** It is marked too.

**Test.** `TestABulkCheckIsNotRefusedForTheRoomThatItsOwnChecksTake` fails without the fix.
