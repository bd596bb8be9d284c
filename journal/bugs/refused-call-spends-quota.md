# A call that was refused for its size spent its key's quota

State: fixed.

**Found by** an independent tester (a model), working on quotas.

**How it showed.** A key with `rate=1000` sent a filter of 200,000 ids. That was refused, and so was every call of the key for 199 s.

**Cause.** A call's items were charged before their number and their types were judged.

**Fix.** A call that has too many items, or that its key does not permit, costs one request.

**Cost.** None.

**Test.** `TestACallThatIsRefusedForItsSizeSpendsOneRequest` failed before the fix.
