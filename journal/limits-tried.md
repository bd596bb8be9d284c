# The limits, tried at their values and past them

## The problem

[The manual](../docs/limits.md) says that a request within a limit is served, and that one past it is refused by name. Few had been tried at their edges.

## The run

One real node with `--memory 128MiB` got each of these over HTTP, at its value, one past it, and at ten times it. Schemas went to DiffSchema.

| Part | Limits |
|---|---|
| Names | An id, a relation, a type and a caveat |
| Requests | A message, a check's context, the four limits on pages, and the filters of Watch and ReflectSchema |
| Writes | Updates, preconditions, a stored context, metadata, the nesting of both, an idempotency key, a deletion's rows, and the five limits of a change |
| Schemas | Size, the nesting of an expression and of a type, and caveats. Parts went up to a million, and complexity was tried at 1,000, 1,200 and 10,000 comparisons |
| Checks and lookups | A bulk check, a filter, assumed relationships, `through`, grants, a count, exceptions to a wildcard, and a tree's subjects |

Each was served at its value and refused past it. The node peaked at 454 MiB, met no panic, and answered afterwards.

## What differed from the manual

- HTTP/1.1 took headers of just over 64 KiB.
- A client that was still sending 640 KiB of headers, or a body of 40 MiB, got a reset. One that read on after sending 160 MiB found the 400.
- A cursor past its limit is called garbled, and JSON that is nested 300 deep gets the decoder's own message. Neither names the limit.

## A second run

A real node with `GOMEMLIMIT` at 460 MiB got most of the rest. It met no panic.

| Limit | What happened |
|---|---|
| A gRPC message, and a request without a key | Served at 16 MiB and 1 KiB, and refused one byte past and at ten times |
| gRPC headers | Served at 65,000 bytes. Past 64 KiB, grpc-go refuses them itself, with `INTERNAL` |
| A caveat's cost, a value that it builds, and a pattern's size and letters | Served within each, and refused just past it and far past it, within 0.8 s |
| A pattern's steps, and all the strings of an evaluation | `a{1000}` was refused from 98 repeats, the fewest tried. Joining strings met the limit on cost first |
| A tree's depth | A chain of 2,249 arrows, at two levels each, was served, and one of 2,250 refused |
| An import stream | 4,000,000 rows were saved. One more, or ten times as many, were refused |
| One object's size | Writes were refused at 254 MiB. Its checks failed, and [the node passed its memory](bugs/large-object-takes-all-memory.md) |
| A check's time | With no room for the skeleton, a chain of 400,000 took 13 s, and those of one to four million were refused after 30 s |
| Connections without a key | Of 1,024, 1,025 and 10,240, always 1,024 stayed open, and a caller with a key was answered |
| Connections with a key | All of 10,000 over gRPC and 15,000 over HTTP/1.1 were answered, and 1,024 and 5,034 stayed open |
| Health watches on a connection | 8 were taken, where the manual said 7 |
| Memory for watches | 1,700 began. Of 17,000, all but 1,784 were refused |
| Calls on a connection | 4,096, 4,097 and 40,960 writes at once were all saved |
| A silent connection, an idle one without a key, and a silent stream | Ended after 10, 30 and 31 s |
| An HTTP body that stalls | Refused [after 60 s, and not 30](bugs/stalled-body-waits-twice.md) |
| The age of an answer | The last came 4.1 s after the only voter was paused |
| Machines that share an import or a backup | Part 4,096 of an import was staged, and 4,097 and 40,960 parts were refused |

## A third run

These were each tried once, on real processes and shared cores.

| Limit | What happened |
|---|---|
| The memory of one lookup, and of one cover | Served through one and two million folders, and refused by name at five million |
| A DiffSchema's 64 MiB | 1,500 new subjects of one relation were served, and 3,000 and 20,000 refused by name. 2,000 were refused for one call's memory first |
| The wait for a snapshot | Refused after 5.0 s at a node that was cut off |
| Bytes without a key | Four connections got 250 KiB/s between them |
| TLS handshakes | 180 a second on one thread that shared its core. That is under the limit, so it does not show it |
| The age of a connection | Five were asked to connect again after 159 to 261 s |
| A socket that is not read | Closed after 121 s |
| An exact snapshot, with `history: 2m` | Refused after 120 s |
| A Watch's cursor, with `log_tail: 1m` | Still served after 330 s, on a nearly idle log |
| The file of keys | Taken at 1 MiB, and refused one byte past it and at ten times |
| Voters in a region | A config file with two was refused |

## What they do not show

The limit on a check's visits was not reached, since its time ran out first. These were not tried on real processes: the queues of writes and bulk checks, the count of idempotency keys and their 24 hours, and a cell's 4,096 nodes.
