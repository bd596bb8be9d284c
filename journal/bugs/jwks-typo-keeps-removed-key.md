# A mistake in a `jwks` file kept a removed signing key alive

State: fixed.

**Found by** an independent tester (a model), following the manual's steps for a leaked signing key.

**How it showed.** The operator cut a key out of the file and left its comma, or deleted the file. The node went on accepting that key's tokens, also after a restart, and status said that nothing was wrong.

**Cause.** The node treated a fault in its own file as an outage of the issuer, in which it rightly keeps the keys that it knows. It even recalled them from its data folder.

**Fix.** A `jwks`, `ca` or `token` file that cannot be used is a mistake, since the node would never hear of a withdrawal. Two reads in a row that find one end all of that issuer's keys, and status then names the cause. One read is not enough, as it may have met the file's writer. Keys from a file are no longer recalled at a start.

A second tester found two faults in that. A shortage of descriptors passed for a mistake, and ended sound keys (`no-descriptors-drop-sound-jwks`). And an empty token, or the wrong authority, still passed for an outage (`empty-token-file-keeps-removed-key`). A token that is not one word is now a mistake, and so is a file of zero bytes, which a third tester tried (`zeroed-token-file-keeps-removed-key`). A refused token or an untrusted certificate may be the issuer's fault, so the keys stay, and status names it. `TestAShortageOfDescriptorsIsNoMistakeInAFile` and `TestAnIssuerThatTheNodesFilesCannotReachIsAnErrorOfTheKeyFile` failed for those.

**Cost.** Such a mistake now refuses the issuer's sound tokens too, until it is mended. The key file has the same rule.

**Tests.** `TestNoMistakeInAFileOfKeysKeepsOneAlive` and `TestOnlyTheIssuersOwnFailureLeavesItsKeysInForce` failed without the fix. `TestAnIssuersKeysRotateAndOutlastItsOutageAndARestart` had used a spoilt file as its outage. It now has an HTTP server that serves the same contents, with the same assertions.
