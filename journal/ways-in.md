# One table of methods, and one test of every way in

**The problem.** Eleven lists in six packages said what each method needs, costs and may repeat, and they disagreed: the proxy repeated the deprecated reads on another node, and the Go client did not.
Most faults of the clients and connectors were a duty that one way in had dropped, and each had a test for that way alone.

**The table** is `internal/server/methods`. It sits below `auth`, which links the schema, because the Go client reads it too. So a row names its access as a key file does, and a test holds those names to the key file's.
A method with no row needs a read-write key and is never sent twice, which suits a newer node's method at an older proxy.

Not moved: what a limited key must name (`permit`) and what a call owes its quota, since both go by the fields of a request.

**The test** is `internal/lab/e2e/ways`. Each row, and each call of AuthZEN, has a sample request whose answer shows whether a revocation has been seen. Every sample goes at once through gRPC, HTTP/1.1, HTTP/2, the Go client's stubs, its own methods and a session, directly and through the proxy.
Each fault says which codes the manual allows, and unless the fault races with the calls, all the ways must agree.

| It found | Fix |
|---|---|
| A stream with no further message ended well after its key was removed | The guard looks at the key when any stream ends |
| With no node to answer, a Go check that assumes relationships got `DEADLINE_EXCEEDED` from a deadline that its caller had not set. Any other check gets `UNAVAILABLE` | It gets `UNAVAILABLE` |
| If a link ended just as a node began to answer over HTTP, the proxy passed on the status and then cut the body | It tries again |

A lead that streams with assumed relationships do not fail over was wrong: the port already withholds their header from a refusal.

**What went wrong in writing it.** A slow link that still holds a dead node's bytes makes gRPC spin, since the connection can be read but not written, and on a simulated clock that never ends. The test slows and resets the reader instead.

**What it leaves out.** The three steps of a restore are sent only as requests that are refused. A frozen node here is a silent one: a stopped clock has tests of its own in the router. No way uses TLS.
