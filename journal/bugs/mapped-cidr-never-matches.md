# A ban on an IPv4 network in IPv6 form banned nobody

State: fixed.

**Found by** an independent tester (a model), working on the connectors.

**How it showed.** No address was in `::ffff:10.0.0.0/104`, in either spelling.

**Cause.** Addresses were unmapped and networks were not. `netip.Prefix.Contains` is false across families.

**Fix.** The network is unmapped too. A mapped network that is shorter than 96 bits, such as `::ffff:10.0.0.0/8`, could mean two things, and is an error.

**Cost.** A check that meets such a short network now fails, where it used to match no IPv4 address.

**Test.** `TestEval` has the cases, and fails without the fix.
