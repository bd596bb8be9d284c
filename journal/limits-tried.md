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

## What they do not show

The limit on a check's visits was not reached, since its time ran out first. These were not tried on real processes: the memory of one lookup or cover, the rates of handshakes and bytes without a key, the queues of writes and bulk checks, the count of idempotency keys,
a DiffSchema's 64 MiB, the wait for a snapshot, every time of over 30 s, and the limits on a cell's nodes, a region's voters and the file of keys.
