# A node sent its clients away whenever it tried its subjects again

State: fixed.

**Found by** an hour of `pemba chaos`, seed 107907. It was that run's only failure.

**How it showed.** "eu-north-3 stopped serving", in `large-writes`. The node had about 50 checks a second, and answered them as quickly as usual. The logs of that hour had 24 such turns, of which the other 23 fell into faults that do not judge health.

**Cause.** The run's imports had outgrown the room for subjects, so each node tried them again now and then, and shed them a second later. A try counted as an impairment, and had half of the node's cores.
On cores that were crowded already, that made the node count as overloaded too. It then failed its health checks and sent its clients to the other cell, which had no subjects either, but was not trying just then.

**Fix.** A try of subjects that have been shed, and have not been whole since, is no impairment. The rule already said that what has no room does not count.

**Cost.** If such a try does succeed, the node has kept its clients meanwhile, even under overload. It had them without subjects before the try too.

**Test.** `TestOnlyTheFirstTryOfSubjectsThatDoNotFitIsAwaited` failed without the fix.

The nodes that stopped serving in [earlier runs](../chaos-availability.md) had no such rule, so their cause was another. Their logs were not kept.
