# The alert for a lost majority fired while a dead voter was being replaced

State: fixed.

**Found by** an independent tester (a model), working on the operator's tools.

**How it showed.** One voter of three was dead, and its replacement took over 30 s to catch up. A real Prometheus fired `PembaLogLacksMajority`, while every write and check succeeded.

**Cause.** The rule counted every member, with a vote or not. The metric also left out a region's second voter, and called one down that was only copying.

**Fix.** The metrics use status's own tests for who has a vote and who works, and the rule leaves out those without one.

**Cost.** Operators must load the new rules. `PembaVoterDown` no longer fires for a voter that votes while it copies.

**Test.** `TestMetricsSayWhichVotersCountAsStatusDoes` fails without the fix. The rule itself was run only by the tester's script, on Prometheus.

**A second part.** Another independent tester (a model) had the alert fire in the same state, once one node was cut off from the voters but not from Prometheus. That node heard no voter, and reported a vote for every member, which brought the learner back into the count.
Such a node now leaves `voter_has_vote` out, and the rule takes the votes from the nodes that report them. `TestANodeThatHearsNoVoterGivesNoneAVote` fails without that, and that tester's script passes on Prometheus.
