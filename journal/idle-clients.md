# Clients that do nothing, or seem to

## Descriptors

Only connections without a key were counted. Under a limit of 1,024 files, 983 idle clients with keys left the store none, and the node stopped, blaming its disk.
There were two more ways to the same end: each key had two pipes for each processor, and the peers' port let 1,024 strangers wait.

Clients now get half of the limit, enforced before `accept`. Refusing the newcomer at that point would let one leaking application lock out all others and the health
checks, so the oldest idle connection goes instead. Our first version refused the calls that were on their way before it sent GOAWAY. grpc-go spent its one
transparent retry on the same connection, and the call failed. That showed only in a later run of the test: GOAWAY must come first.

## A reader that looks idle

Python's grpcio takes in megabytes, and sends no window update until the application has read a large part of them. The outside test saw DEADLINE_EXCEEDED at a row
every 2 ms. With our rows that pace passed, and a row every 5 ms failed after 22,863 of 200,000. The server cannot tell such a reader from one that has stopped.

| Option | Verdict |
|---|---|
| A longer timeout | Moves the fault to a slower reader, and lets leaked streams hold a key's memory for longer |
| Send less than the window | The client says nothing until it has had enough, so both would wait |
| No timeout unless memory is short | A leaked read would pin history for good, and SpiceDB's 30 s would never apply |
| **Time to read what was sent, at 256 B/s, unless the key's memory is short** | A client with a small window still ends at 30 s. Both paces now pass |

HTTP/1.1 had the same fault, through the kernel's buffers, and uses the same rule.
