# After a balancer was switched, the Go client's writes moved and its checks did not

State: fixed. X80.

Found by an independent tester (a model), working on the Go client.

**How it showed.** The client revoked a user in the new cluster, and went on allowing him from the old.

**Cause.** Only the check stream compared the cluster's name, and it outlived the connection that other calls used.

**Fix.** A greeting names the cluster and its latest epoch, which tells a copy of the disks from the original. Every standard call names that, and any other node refuses it. A link is renewed when its connection ages.
The client moves, whole, when an address that it has used answers for another history, and nothing with as good a claim answers for the old. Only an endpoint can lead it to another cluster. A write in doubt is not retried there.

**Cost.** A header on each standard call. A cold start ends the client's open streams with `UNAVAILABLE`.

**Test.** `TestAClientFollowsItsEndpointWhole`, `TestAStandardCallIsRefusedByAnotherCluster` and `TestAnEndpointThatWasNeverOfTheClusterIsNotAFallback`, each with a new cluster and with a copy. They fail without the fix, and the script now passes.
