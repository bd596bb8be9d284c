# After a cold start, the Go client refuses an endpoint that it had never reached

State: no safe fix. It is a cost of the fix of X80.

**Found by** an independent tester (a model), working on the clients.

**How it showed.** One of two endpoints was down when the application began. All voters and nodes restarted, and only that endpoint came back. Every call failed until the other returned. No answer was wrong.

**Cause.** A cold start begins an epoch, and the client follows only an address that it has used into another history.

**Fix.** None. A cluster that was started on a copy of the disks has the same name, and also a new epoch after the one that the client knows. Nothing in either tells them apart, and a copy would allow users who have been revoked since. `TestAnEndpointThatWasNeverOfTheClusterIsNotAFallback` holds the client to refusing it.

**Considered.** A copy at new addresses is now [declared](../binding.md), so its epoch could be marked, and the client could follow any that is not. But a copy of `pemba serve` needs no declaration.
Nor does one in another network whose voters have the same names there. The client would follow those, and allow revoked users, so the refusal stays.

**Cost.** The application must be restarted, unless an endpoint that it has used returns.

**Test.** `TestAnEndpointThatIsFirstReachedAfterAColdStartIsUsed` is expected to fail.
