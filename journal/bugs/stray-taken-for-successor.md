# A restore or a copy behind the original's balancer was taken for its successor

State: fixed while the original can be reached, and after both have been met at one endpoint. It is open if the stray is first met in an outage.

**Found by** the author of [another fix](proxy-moves-back-behind-balancer.md), as what that left. A second reader (a model) rejected the argument that it had no fix.

**How it showed.** A machine from a restore drill was behind the live cluster's balancer. One new connection reached it, the whole proxy moved there, and the drill acknowledged real revocations. From a restore it never came back.

**Cause.** One greeting was enough for a move. The client's live connections to the original did not count against it, if they went through the same endpoint or straight to nodes.

**Fix.** A stray and a successor send the same greeting, so the client now judges by what the original does. A move needs all of these:

- No connection to the original still answers. A standard call that strays no longer ends its link's stream, since that may be the last such connection.
- A *census* of 16 connections, with no key, finds only the other cluster at that endpoint. After what may be a cold start, nodes that are down or behind are ignored.
- The endpoint has never led to the original again after it led to the other. That takes a greeting that began later and caught up with the log, so a node that has yet to hear of a cold start cannot condemn its own cluster. A restore stays condemned through its own restarts. A copy does not, since only its epoch names it.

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

## What cannot be told apart

In one history a cluster is restored, the original is stopped, and the balancer is pointed at the restore, as the manual says. In the other a drill's restore strays behind the balancer, and the original goes down before the client has been dealt the drill.
In both, the client's connections end, and every new one reaches a restore of its cluster. The manual promises that it follows the first, so it follows the second. For a copy, the first history is any restart of `pemba serve`.

| Option | Why not |
|---|---|
| Follow no restore until the client is restarted | It breaks that promise, and is no safer: a client that is restarted in the outage takes the drill too. For a copy, every cold start would need every application restarted |
| Follow only a restore that was made after the original fell silent | The manual has operators restore beside a running cluster, to go back to before a mistake |
| Wait before following | It lengthens every real outage, and an outage can outlast any wait |
| Go back, or stop, when the original returns | The writes are lost by then. And that is just how a machine of an abandoned cluster returns, which must harm nobody |
| Have the operator declare a successor | That is a new step, without which no client would follow, so it too takes the promise back |

A client that has just started has no cluster of its own, and is as exposed as one in any other language.

**Tests.** `TestAGroupDoesNotFollowAStrayRestoreOfItsOwnCluster`, `TestAGroupWithNoLinkFindsItsClusterBesideAStray`, `TestAStrayThatHasSharedAnEndpointIsNotFollowedInAnOutage`, `TestAStrayRestoreIsStillKnownAfterItHasRestarted` and `TestAColdStartBesideAStrayNeverLeadsToTheStray` fail without the fix.
`TestAStrayThatIsFirstMetInAnOutageIsNotFollowed` is expected to fail. Three tests required a move from a cluster that still ran, and [now stop it first](../replaced-tests.md).
