# A caveat that looped over a map answered at random

State: fixed. X65.

**Found by.** An independent tester (a model), working on the answers of checks.

**How it showed.** `votes.filter(k, votes[k]) == ["legal", "security"]` allowed and denied on one snapshot.

**Cause.** CEL visits a Go map's keys in Go's random order.

**Fix.** Every loop's range passes through a function that sorts a map's keys, so that covers parameters, nested maps and literals alike. A loop over
a map whose keys are lists or times is an error.

**Cost.** A sort for each loop over a map.

**Test.** `TestLoopsVisitAMapsKeysInOrder` failed without the fix. The script passes.
