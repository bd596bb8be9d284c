# An override founded an empty cluster beside the voter with the data

State: fixed.

**Found by** an independent tester (a model), working on the fixes of the accepted loss.

**How it showed.** Two of three voters started empty, and had not heard from the third, though the command reached all three. They founded a new cluster, and every node stopped. No disk was changed, but the messages advised emptying them.

**Cause.** Each voter judged the override by those that it heard, and two empty ones took it for a first start.

**Fix.** The command changes nothing if one voter has data and another has heard of none.

**What is left.** If neither the command nor the empty voters reach the one with data, nothing can tell that from a first start.

**Cost.** None.

**Test.** `TestAnOverrideFoundsNoClusterBesideAVoterWithData` fails without the fix.
