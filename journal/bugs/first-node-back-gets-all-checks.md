# When a lost region came back, its clients' checks failed for a second

State: fixed.

Found by `scripts/measure/faults.sh` at 500,000 checks a second.

**How it showed.** 24,306 checks failed in the third second after a paused region went on. That run did not keep their errors.

**Cause.** The router went home as soon as one node there had greeted it. That node got the whole region's checks, and the router refused those that it could not take. We found this by reading, and reproduced it in simulation.

**Fix.** For 10 s after a region was last lost, a check stays in another region if its owner is not back, or is overloaded.

**Cost.** Those checks take the longer trip meanwhile.

**Test.** `TestNoCheckFailsWhenTheFirstOfALostRegionsNodesComesBack` fails without the fix.
