# In an outage, status counted voters that had been removed

State: fixed.

**Found by** an independent tester (a model), checking a record of clients' requests.

**How it showed.** Five voters were reduced to three, and later two died. Status said "0 voters of 5 work", and told the operator to start the removed ones too.

**Cause.** A node learnt the members only from a voter that served under a leader, and only when it was asked for its status. Until then it went by its config file.

**Fix.** With no leader, it takes the members from the voter that is furthest on, unless it has seen a later revision before. A second tester found the same with no voter up, so it then leaves out those that the node no longer follows.

**Cost.** None.

**Test.** `TestRemovedVotersAreNotCountedInAnOutage` fails without the fix.
