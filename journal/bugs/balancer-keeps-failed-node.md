# Behind the balancer, clients stayed on a frozen or cut-off node, and a quiet Watch was cut

State: fixed. X33.

Found by earlier tests and a reading of the journal and documents.

**How it showed.** All of such a client's checks failed for up to five minutes. A Watch with no events ended after an hour, when its cursor was too old to resume.

**Cause.** HAProxy left the connections of a node that it had marked down, and had idle timeouts of an hour.

**Fix.** A node that is cut off asks its clients to connect again, at most once a second each. HAProxy closes the connections of a node that does not answer at all, but only stops new ones to a node that answers 503. It waits for 12 failed checks, so that a stopping node has its 5 s to finish calls. Its timeouts are 24 days, about the most that it allows, and TCP's probes find dead clients.

**Cost.** A frozen node gets new connections for 12 to 18 s, where it was about 5. While no node is fresh, busy clients connect again every second.

**Test.** `TestACutOffNodeSendsItsClientsBackToTheirBalancer`, which fails without the fix, and `TestClientsLeaveAFrozenNodeBehindHAProxy`. There is no script. No test keeps a Watch quiet for an hour.
