# A revocation was confirmed while a node accepted the key again

State: fixed.

**Found by** an independent tester (a model).

**How it showed.** The old key file was put back, as a configuration manager might do, during the minute for which `pemba confirm-revoked` waits for the log. The command said that no node accepts the key. The node did, and had saved 54 of its writes meanwhile.

**Cause.** The nodes were asked only before that minute.

**Fix.** They are asked again at its end. Each must also say that its key file and its files of signing keys have not changed since the first time, since a key that came and went may have left a write on its way. Otherwise the confirmation begins again.

To track each name's changes would spare an unrelated edit the second minute. We did not, since every setting that bears on a name would have to be tracked, and a missed one would confirm wrongly.

**Cost.** Any edit of a key file or start of a node during the wait, or a node that is silent at its end, adds a minute. A node of version 7 says only whether it accepts the key now.

At first a start did not count as an edit. A second tester restarted a node with the key and again without it, and the command succeeded (`confirm-revoked-misses-restart`). `TestAKeyringVouchesForNoTimeBeforeItsStart` failed for that. It also put a `jwks` file back after the node's last read of it (`confirm-revoked-misses-restored-jwks`). A node now reads that file as it answers, which `TestTheTermsInForceHaveTheKeysThatAFileWillGiveAtItsNextRead` showed to be lacking.

**Test.** Both cases of `TestAKeyThatComesBackDuringAConfirmationHoldsItBack` failed without their parts of the fix.
