# A restore or a copy behind the original's balancer was taken for its successor

State: fixed by [declared succession](../succession.md), which replaced all that follows here. What is left is a copy that holds every token which the client has seen, and that entry says why. `TestACopyWithAllThatWasSeenIsNotFollowedInAnOutage` is expected to fail.

**Found by** the author of [another fix](proxy-moves-back-behind-balancer.md), as what that left. A second reader (a model) rejected the argument that it had no fix.

**How it showed.** A machine from a restore drill was behind the live cluster's balancer. One new connection reached it, the whole proxy moved there, and the drill acknowledged real revocations. From a restore it never came back.

**Cause.** One greeting was enough for a move. The client's live connections to the original did not count against it, if they went through the same endpoint or straight to nodes.

**Fix.** A stray and a successor send the same greeting, so the client now judges by what the original does. A move needs all of these:

- No connection to the original still answers. A standard call that strays no longer ends its link's stream, since that may be the last such connection.
- A *census* of 16 connections, with no key, finds only the other cluster at that endpoint. After what may be a cold start, nodes that are down or behind are ignored.
- The endpoint has never led to the original again after it led to the other. That takes a greeting that began later and caught up with the log, so a node that has yet to hear of a cold start cannot condemn its own cluster. A restore stays condemned through its own restarts, and [so does a copy](restarted-copy-is-followed.md).
- The other has not run beside the original, as the next section explains.

The shipped balancer now deals in turn. With `leastconn`, a machine that has just come in gets every new connection, and so a whole census.

These are real processes: two of `pemba serve`, HAProxy, and a proxy that was sent up to 50 writes a second. Each was run once.

| Case | Before | After |
|---|---|---|
| A restore beside the original, with connections cut, and then the original down for 8 s | 863 of 1,002 acknowledged writes went astray | 0 of 553 |
| The same with a copy | 865 of 1,005 | 0 of 596 |
| Every new connection goes to a restore | 129 of 256 | 0 of 509 |
| A real switch, with the original stopped or killed | Followed | Followed, with a pause of 0.1 s |
| A real switch, with the original frozen | Followed | Followed, with a pause of 2.5 s |

**Cost.** After a real switch, a client stays with the old cluster until that stops, where it used to move within five minutes. The manual has always said to stop it. If the client can reach only the balancer, its calls other than checks fail once its connection has aged, and say why.
A switch in which an endpoint leads to both running clusters for a while needs the clients that met both to be restarted. A restore is not followed through a balancer that still deals some connections to dead machines.
After a cold start, a node that is frozen or cut off delays a client's move by up to 5 s, and each client makes 16 more connections to an endpoint.

A tester then found three faults in this fix: [a stray that was forgotten](stray-met-over-http-forgotten.md), [a proxy's client that never moved](go-behind-proxy-misses-restore.md), and [censuses that jammed each other](census-storm.md). The table is from before those were mended.

## A stray that is first met in an outage

At first we argued that this had no fix. In one history a cluster is restored, the original is stopped, and the balancer is pointed at the restore. In the other a drill's restore strays behind the balancer, and the original goes down. The client sees the same in both.
A second reader (a model) called that a choice, since the operator could declare the successor.

A declaration for every restore and cold start would leave all clients failing after any power cut. But most successors need none: they begin after the original has ended, and a drill or a staging copy does not. So only a cluster that has *run beside* the original must be declared.

- Each node notes the log's time at which its process began to serve its history, and greets with that.
- A client keeps the latest log time of any greeting from its own cluster. It refuses a node that began over a minute before that.
- The note is not saved. So the declaration is to restart the successor's nodes after the original has stopped, which needs no command and no change of format.

Both times are the log's, and the node takes its own from a record of the new epoch. So no cold start can be refused, whatever the clocks do. A client's own clock would not do: one that had been suspended through a cold start would see an overlap. The minute is for two clusters whose clocks differ.

These are real processes behind HAProxy: a proxy, a Go client of that, and two processes of Go clients. The clusters ran for 320 s before the original was killed. Each case was run once, and "After" with TLS.

| Case | Before | After |
|---|---|---|
| The balancer has only a stray restore, and the original then returns beside it | All four moved, and stayed | None moved. All used the original within 3.1 s |
| The same with a copy | All four moved, and stayed | None moved. All failed until the copy was taken out |
| The successor is declared: a restore, a copy, or a restore of two nodes | Not run | All followed within 1.4 s |
| A cold start, or a restore that is made in the outage | Not run | All followed within 1 s |

**Cost.** A restore beside a running cluster has one more step. If that is forgotten, clients fail until it is taken, and their errors name it. A node asks the log for its head once more after each start.

## What cannot be told apart

A stray whose node begins to serve in the outage looks just like a restore after a disaster, or, if it is a copy, like disks that were put back. So may one that began up to six minutes earlier, since a client greets only every five.

| Option | Why not |
|---|---|
| Follow no restore until the client is restarted, or the restore is declared | The manual promises that a client follows a restore of a lost cluster. For a copy, every cold start would need it. And a client that is restarted in the outage takes the drill too |
| Save the time at which the history began | A stray that restarts in the outage would be known. But it takes a new format and a command to declare a successor, and a drill that is restored in the outage still passes |
| Wait before following | It lengthens every real outage, and an outage can outlast any wait |
| Go back, or stop, when the original returns | The writes are lost by then. And that is just how a machine of an abandoned cluster returns, which must harm nobody |

A client that has just started has no cluster of its own, and is as exposed as one in any other language. A proxy stops greeting once all its keys have been idle for an hour. A copy that runs an earlier version does not say when it began.

**Tests.** `TestAGroupDoesNotFollowAStrayRestoreOfItsOwnCluster`, `TestAGroupWithNoLinkFindsItsClusterBesideAStray`, `TestAStrayThatHasSharedAnEndpointIsNotFollowedInAnOutage`, `TestAStrayRestoreIsStillKnownAfterItHasRestarted`, `TestAColdStartBesideAStrayNeverLeadsToTheStray`, `TestAStrayThatHasRunBesideTheOriginalIsNotFollowedInAnOutage` and `TestHAProxyGoesOnDealingToTheNodeWithMostConnections` fail without their fixes.
`TestAStrayThatIsFirstMetInAnOutageIsNotFollowed` is expected to fail. Three tests required a move from a cluster that still ran, and [now stop it first](../replaced-tests.md).
