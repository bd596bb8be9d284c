# A continuous backup took fifteen minutes to give up on its bucket

State: fixed.

**Found by** an independent tester (a model), with a mock bucket that answered 503 or nothing.

**How it showed.** The command ended after 906 s, where the manual says five minutes. Status did say that the backup was behind, and nothing was lost.

**Cause.** The write gave up after five minutes. The command then waited for the renewal of its lock, and renewed it once more to remove it. Each had five minutes of its own.

**Fix.** Once a request has failed for all five minutes, and none has succeeded since, the holder of a lock tries each request only once.

**Cost.** None. The lock lapses by itself.

**Test.** `TestALeaseAddsNoWaitToAnOutageThatHasOutlastedARequest` failed without the fix.
