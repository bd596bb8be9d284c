# A revocation was confirmed while a node accepted the key again

State: fixed.

**Found by** an independent tester (a model).

**How it showed.** The old key file was put back, as a configuration manager might do, during the minute for which `pemba confirm-revoked` waits for the log. The command said that no node accepts the key. The node did, and had saved 54 of its writes meanwhile.

**Cause.** The nodes were asked only before that minute.

**Fix.** They are asked again at its end. Each must also say that its key file and its files of signing keys have not changed since the first time, since a key that came and went may have left a write on its way. Otherwise the confirmation begins again.

To track each name's changes would spare an unrelated edit the second minute. We did not, since every setting that bears on a name would have to be tracked, and a missed one would confirm wrongly.

**Cost.** Any edit of a key file during the wait, or a node that is silent at its end, adds a minute. A node of version 7 says only whether it accepts the key now. A node that starts with the old file and then restarts with the new one, all within the minute, goes unnoticed. The manual has always excepted nodes that start later.

**Test.** Both cases of `TestAKeyThatComesBackDuringAConfirmationHoldsItBack` failed without their parts of the fix.
