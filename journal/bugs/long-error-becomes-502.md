# Behind nginx, an error with two long ids became a 502

State: fixed. Nothing was answered wrongly.

**Cause.** A gRPC error travels in headers, with its message twice and its ids again as metadata. Those were cut at 7 KiB, for clients that allow 8. nginx's default buffer takes 4 KiB.

**Fix.** They are cut at 3 KiB, on nodes and proxies alike. The code and the reason are always kept.

**Cost.** A message or an id of over about 400 bytes may lose its end in such an error.

**Test.** `TestALongStatusKeepsItsReason` now allows 3,500 bytes, and fails without the fix.
