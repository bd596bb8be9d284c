# An idle proxy whose keys had expired followed a copy of any age

State: fixed.

**Found by** an independent tester (a model), working on OIDC and the proxy.

**How it showed.** A job called with a token of 10 s, and then rested. Five minutes after a revocation, a copy from before it was started at the node's address. The proxy followed that copy, and allowed the revoked user.

**Cause.** A proxy learns tokens only from its links, and a link needs a key that the nodes accept. A Go client with an expired key file had the same fault.

**Fix.** A group with no accepted key asks for a greeting every 10 s, on a health check. It shows that it knows the secret from an earlier greeting, so strangers learn nothing. It judges that greeting as it does a link's, since the cluster may have restarted meanwhile, and a token alone would then be of another history.

**Rejected.** Refusing every new history once the token is old would need a promotion after each power cut.

**Cost.** Whoever once had a key can go on learning the cluster's ID and its newest token, which gives no access. Nodes of version 7 do not greet in this way, so the fix needs them upgraded.

**Tests.** `TestAClientWhoseKeyHasLapsedStillTellsAnOldCopyFromItsCluster` fails without the fix, for the proxy and the Go client. `TestAStrangerIsNotGreeted` covers the guard.
