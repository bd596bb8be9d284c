# A voter that was waiting for others vouched for one that did not know of them

State: fixed. A case of X49, found in the work on the fourth version.

**Found by** an independent tester (a model), working on the fixes of voters' recovery.

**How it showed.** A log grew from three to five while one voter was cut off. After a loss of power, a second came back from an old image with its old config, and the third with an empty disk and the present one. The first two elected a leader, and a revoked user was allowed.

**Cause.** The empty voter waited for the two new ones, but counted as present for the others, who had never heard of them.

**Fix.** A voter's report names those that it waits for, and the others wait for them too.
The tester then lost the write again by starting the empty voter last, since its first report knew only its config's roster, and so waited for nobody. A voter that has not followed a leader now counts only once it knows the asker's roster.

**Cost.** One config that lists a removed voter holds up everyone's cold start.

**Tests.** `TestAVoterThatWaitsForOthersHoldsBackThoseThatItWouldVouchFor` and `TestAVoterThatKnowsOnlyALongerListIsNoWitness` each fail without their part.
