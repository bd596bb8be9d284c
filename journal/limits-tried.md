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

## What it does not show

A tree's depth was tried only well within its limit and well past it. Nothing went over gRPC. The run left out the limits on memory, connections, callers without a key, time, clusters, an import stream, one object's size, a check's visits, and a caveat's evaluation.
