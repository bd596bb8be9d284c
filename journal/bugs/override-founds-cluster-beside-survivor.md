# An override founded an empty cluster beside the voter with the data

State: fixed.

**Found by** an independent tester (a model), working on the fixes of the accepted loss.

**How it showed.** Two of three voters started empty, and had not heard from the third, though the command reached all three. They founded a new cluster, and every node stopped. No disk was changed, but the messages advised emptying them.

**Cause.** Each voter judged the override by those that it heard, and two empty ones took it for a first start.

**Fix.** The command changes nothing if one voter has data and another has heard of none.

**Again.** A second tester (a model), working on the log, showed the same with the third voter down. The voters cannot tell that from a first start, but the operator can. So both the command and each voter now refuse to found a cluster without `--new-cluster`, and that is refused if any voter has data.
`--accept-loss` does not stand in for it, since the manual has one run that while the disk with the data may be down.

**Cost.** A first start without all the voters needs the new flag.

**Tests.** `TestAnOverrideFoundsNoClusterBesideAVoterWithData` and `TestAnOverrideFoundsNoClusterUnasked` fail without their fixes.
