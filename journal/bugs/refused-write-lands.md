# A write that the Go client reported as refused was saved later

State: fixed. X73.

Found by an independent tester (a model), working on the Go client.

**How it showed.** A CREATE's first try was held by a partition, and its second got `ALREADY_EXISTS`. The row was revoked, the partition healed, and the first try put it back.

**Cause.** The client took a refusal as the verdict on all tries. The node had only asked the log whether one had committed yet.

**Fix.** Once a try is in doubt, only a token settles the write. Any other end says that it may be saved. The manual gives other clients the same rule. A fence in the log was not tried.

**Cost.** A write that meets a fault and is then rightly refused gets `UNAVAILABLE`, with the refusal in its message.

**Test.** `TestARefusalDoesNotSpeakForAnEarlierTry`. It fails without the fix, and the script now passes.
