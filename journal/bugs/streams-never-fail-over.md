# The Go client never moved lookups, reads or watches off a paused node

State: fixed. X109.

Found by an independent tester (a model), working on the Go client.

**How it showed.** Over half of a program's lookups hung until their deadline, for as long as the pause lasted.

**Cause.** Streams did not count as calls that a link must be watched for, and nothing ended them.

**Fix.** A stream is watched, and tried elsewhere, until its response begins. After that gRPC's keepalive ends it with `UNAVAILABLE` when its connection is dead, so a short stall does not cost an export.

**Cost.** The stub of a streaming read returns only once the response has begun.

**Test.** `TestStreamsLeaveAPausedNode` and `TestAWatchOutlastsAStallButNotAFreeze`. Both fail without the fix, and the script now passes.
