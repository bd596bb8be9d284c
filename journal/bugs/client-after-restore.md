# After a restore, a Session dropped the token of a lost write, and an old client never worked again

State: fixed. X77.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A session with a newer token allowed a user whose revocation the restore had lost. A client from before the restore refused the new cluster for ever.

**Cause.** `Newer` and the manual's recipe compared revisions alone, and no node saw the loser. The client kept the first cluster's name for life.

**Fix.** Tokens may be joined with a dot, and the node judges each. A session sends its own and the check's. `Newer` compares only within one history, and otherwise joins. It keeps 24 histories, so that its result fits in 1,024 characters. The client follows an endpoint to a new cluster, as `balancer-switch-splits-client.md` says.

**Cost.** Nodes must be upgraded before applications, since older ones refuse a joined token. What `Newer` returns across a restore or a cold start names no exact snapshot.

**Test.** `TestTheTokenOfALostWriteIsRefusedHoweverItIsCombined` and `TestAClientWorksAgainOnceItsClusterIsReplaced`. Both fail without the fix, and the script now passes, with `RECONNECT=1` too. `TestTokensOutliveRestoresUnlessTheirWritesWereLost` required `Newer` to pick one token across a restore. It now requires that the result is accepted for a saved token and refused for a lost one.
