# An IPv6 address with a zone passed every ban

State: fixed.

**Found by** an independent tester (a model), working on conditions.

**How it showed.** `fe80::1%eth0` was in no network and no list of addresses.

**Cause.** `netip.ParseAddr` keeps the zone. `Prefix.Contains` is false for any address that has one, and equality compares it.

**Fix.** The zone is dropped as the address is read.

**Cost.** None.

**Test.** `TestEval` has both cases, and fails without the fix.
