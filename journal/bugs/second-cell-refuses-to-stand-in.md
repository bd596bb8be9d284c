# With one home dead, checks were refused although a second cell could answer

State: fixed. de224f49 has it.

**Found by** an independent tester (a model), working on checks.

**How it showed.** The first cell had homes, and the second needed none. While one node of the first was down, 60 to 85% of the checks through its hierarchies were refused.

**Cause.** The second cell's node said that it had no homes, and that counted as a failure.

**Fix.** If no home answers, none is full, and some holder says that, the check goes on by lists. A home that is silent is waited for 2 s.

**Cost.** Those checks read every group's list, which costs tens of times as much as a search.

**Test.** `TestACellWithoutHomesStandsInForAHomeThatIsLost` fails without the fix, with the home killed or cut off.
