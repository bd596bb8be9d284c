# On a link that had become slow, the Go client answered no check

State: fixed. X107.

Found by an independent tester (a model), working on the Go client.

**How it showed.** At a round trip of 400 ms, or beside its own export, every check failed.

**Cause.** A link was ended after 250 ms plus the shortest round trip ever seen, even if it was the only one.

**Fix.** Each link allows for its own round trip, and other data on the connection counts as life. A silent link asks for a new one, and is ended only once another is up.

**Cost.** Leaving a paused node that is far away takes its round trip longer, as before.

**Test.** `TestChecksAreAnsweredWhenTheWayGrowsLong`. It fails without the fix, and the script now passes. Only the script has the export.

**It came back with the router's refusal of overload.** That took any wait that kept growing for an overloaded node, so beside an export the script lost 209 of 500 checks at 50 a second, and 19 at a round trip of 400 ms.
A link now refuses only while it holds 256 checks or more. `TestChecksAreAnsweredWhileTheWayKeepsGrowing` fails without that. A client that has more than that in flight on a congested link is still refused the excess, since it cannot tell the link from the node.
