# A node that was away during a lone voter's swap never found the new voter

State: fixed while the old voter has run since it left, and otherwise once the node's config file lists the new one. A node from `pemba join` asks its seed, and needs a restart only if the log has begun an epoch meanwhile, or the seed is gone.

**Found by** an independent tester (a model), working on the log. A second showed the restarts.

**How it showed.** A node was paused for the 4 s of `pemba voter add --replace`. It refused every check from then on, although the old voter still ran. So would any node that is away while all the voters that it knows are replaced.

**Cause.** A node learned the voters only from the answers to its probes, and a voter that has left answers none.

**What failed.** The first fix had such a voter name the members when it was pinged. After a restart it refused the ping, as from another epoch or because it had not recovered, and once it had stopped nobody was left to ask.
The second also asked the other nodes. That [could lose writes](peer-leads-node-to-staging-copy.md), and was taken out. So was its answer from a voter that has yet to recover, which [could too](staging-copy-reaches-real-voters.md).

**Fix.** A node with no healthy voter asks those that it knows who the voters are now. Those that have recovered answer, whatever their epoch. The answer is only a lead:

- It is given only within one cluster, and only if its change of members is later than the last that the asker has heard of. So an ordinary outage gives no leads, and a stranded node cannot send another back to a voter that has left, whose disk might be an old copy.
- The node probes the new addresses, and takes the members only from a voter that confirms its history. One that confirms another history neither moves the node nor stops it.
- A node that has not yet reached the log has no cluster's name to give, so it is told only by a voter that has recovered and left, as before.

**A second fix.** If the old voters have stopped, or restarted after they left, no process that the node can trust has the new address. Only the operator can declare it, so a node with no healthy voter reads its config file each second.
It probes only addresses that it has never known, so an outdated file cannot send it back to a voter that has left. Having voters call nodes was ruled out, since a copy of the cluster would call the real nodes.

**A third fix.** A node that joined by a seed has no such file. It now asks the seed each second while it has no healthy voter, as its restart would.
The seed may be a node that follows a copy, so an address from it is probed only if the voter there has the node's own epoch. A copy always begins another.
If the real log has begun one too, the two cannot be told apart, and the operator's restart decides: `TestANodeWithNoConfigFileFindsANewVoterThatHasRestarted` is expected to fail.
`TestAHintLeadsANodeToANewVoterOfItsOwnEpochAlone` and, with real processes, `TestAJoinedNodeThatMissedASwapFindsTheVoterThroughItsSeed` show the fix.

**Cost.** The answer to a standing probe has one more number, which earlier releases skip. While a node has no healthy voter, it makes one more small call to each voter four times a second. Earlier releases refuse those calls.

**Tests.** One case of `TestANodeThatMissesTheSwapOfItsOnlyVoterFindsTheNewOne` fails with only the first fix. `TestOnlyALaterChangeOfTheAskersOwnVotersIsTold` and `TestALeadToAnotherClusterNeitherMovesNorStopsANode` fail without their guards. `TestANodeFindsTheNewVoterAfterTheOldHasStopped` and `TestANodeFindsTheNewVoterAfterTheOldHasLeftAndRestarted` failed before the second fix, and now list the new voter while the node runs.
`TestAnOutdatedListSendsNoNodeBackToAVoterThatHasLeft` fails if old addresses are probed, and `TestANodeThatMissedASwapFindsTheVoterInItsConfigFile` uses real processes and a real file.
