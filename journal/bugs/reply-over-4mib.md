# The Go client refused legal replies of over 4 MiB

State: fixed. X126.

Found by an independent tester (a model), working on the Go client.

**How it showed.** Bulk checks, Expand and ReadSchema near their limits got `RESOURCE_EXHAUSTED`.

**Cause.** gRPC's default limit on received messages.

**Fix.** The client sets no limit of its own.

**Cost.** None.

**Test.** `TestAReplyMayBeAsLargeAsARequest`. It fails without the fix, and the script now passes.
