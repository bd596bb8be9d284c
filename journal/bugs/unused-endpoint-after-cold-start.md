# After a cold start, the Go client refuses an endpoint that it had never reached

State: fixed by [declared succession](../succession.md). The argument below overlooked the client's newest token, which an older copy lacks. Both of the tests that it sets against each other now pass.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** One of two endpoints was down when the application began. All voters and nodes restarted, and only that endpoint came back. Every call failed until the other returned. No answer was wrong.

**Cause.** A cold start begins an epoch, and the client follows only an address that it has used into another history.

**Fix.** The client now also follows to an endpoint that its cluster had named as the address of a node. Both the caller and the cluster have then vouched for the address, which is as much as an earlier answer from it shows.

## Why no fix is possible

This is about any other endpoint, such as a second balancer. In one history the cluster has restarted, and that endpoint leads to it. In the other the cluster is down, and the endpoint leads to a copy of its disks, which would allow users who have been revoked since.
Both have the cluster's name and secrets, and a new epoch after the one that the client knows, and the client has never had an answer from the address. `TestAnEndpointThatWasNeverOfTheClusterIsNotAFallback` holds the client to refusing the second.

**Considered.** A copy at new addresses is now [declared](../binding.md), so its epoch could be marked, and the client could follow any that is not. But a copy of `pemba serve` needs no declaration.
Nor does one in another network whose voters have the same names there. The client would follow those, and allow revoked users, so the refusal stays.

**Cost.** With other endpoints, the application must be restarted, unless an endpoint that it has used returns.

**Tests.** `TestAnEndpointThatTheClusterHasNamedIsUsedAfterAColdStart` fails without the fix. `TestAnEndpointThatIsFirstReachedAfterAColdStartIsUsed` was expected to fail.
