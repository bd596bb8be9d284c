# A watched check that waited for a peer was failed as too costly

State: fixed.

Found by an independent tester (a model), working on the skeleton.

**How it showed.** A run of the judge with little memory, under faults and on crowded cores, twice saw an error in place of a watched answer. Its record was lost, so we read the code and made a test with a slow link. That this was the judge's cause is likely, but not proved. No release has the fault.

**Cause.** A check kept the label "costly" from its last round until it ended. When it then waited 4 s for a peer, or its node had been paused, it got `RESOURCE_EXHAUSTED`. The stream went on, so its client did not try another node.

**Fix.** The stream meters the long passes of its slow checks. They get the error only if they have worked for a second since the last checkpoint.

**Cost.** A long pass looks up one value in its context.

**Test.** `TestACostlyCheckThatWaitsForAPeerIsNotBlamed` and `TestTheWorkOfACostlyCheckIsMetered`.
