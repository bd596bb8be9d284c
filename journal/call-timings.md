# Making every call faster than SpiceDB's

The aim was twice SpiceDB's speed for each call, small and large, over gRPC and HTTP, fixing the worst gap first.
`tools/calltime` measures it, and docs/call-timings.md has the current table. Every run shared its machine with other
work, so only ratios within one run mean much, and those only to about a quarter.

## Where the gaps were

Checks, writes and schema calls were ahead from the first run. The gaps were all in calls that return many rows, where
the cost is per row and SpiceDB's is already low. Each cell is SpiceDB's time over Pemba's.

| Call | First: gRPC | First: HTTP | Last: gRPC | Last: HTTP |
|---|--:|--:|--:|--:|
| Export, 60,000 rows | 0.7 | 1.7 | 1.6 | 10.9 |
| LookupSubjects, 10,000 | 0.9 | 1.4 | 1.7 | 4.2 |
| Expand, 10,000 | 1.1 | 1.7 | 1.9 | 4.6 |
| ReadRelationships, 10,000 | 1.5 | 1.6 | 3.3 | 7.0 |

The first gRPC run was on grpc-go's server, and it timed the client's decoding, which is the same for both servers and
pulls every ratio towards 1. So part of that column's gain is our own gRPC server and a better measurement. The first
HTTP run came after both.

## HTTP: no second hop, and no reflection

SpiceDB's gateway dials its own gRPC port. Ours hands grpc-gateway an in-process connection, which was expected to be the
main gain. For long replies it gave only 1.4 to 1.7: the time was in the JSON. For each streamed row, grpc-gateway has
protojson reflect over the message, and then has encoding/json wrap and re-scan the text.

Hand-written encoders for the hot messages would be fastest, but would silently miss a field that the API gains later.
Instead the gateway takes the message's generated wire form and rewrites it by a table built from the descriptors
(49534a2). A row takes 2.6 µs, against 23.8 µs (`go test ./internal/gateway -bench Streamed`, which still runs both). It is
200 lines in place of a library call, so a property test holds it to the library's output on random replies of every
call. Fields that are unset now come last in an object. Requests still go through the library.

grpc-gateway also flushes after every row. The gateway holds that back until the next row is not ready, so a Watch event
still leaves at once.

## gRPC: the cost of a row

- **Overlap (f9cde2c).** A read fetches its next page while it sends the last. With buffers sized once, an export went
  from 540,000 to 680,000 rows/s, the client's decoding included.
- **A wrong guess.** Pages of 1,000 rows seemed enough for that. But an export sends 10,000 rows at a time, so the fetching
  stopped for most of each send. The clue was an export that was faster as JSON (82 ms) than as protobuf (90 ms).
  Pages now grow to a whole message (6ed5c9d), which took it from 82 to 48 ms in consecutive runs.
- **Allocations (6ed5c9d).** A scan of the node's own disk encoded its rows for the network and decoded them again, and
  allocated every name of every row. Without that, Expand went from 1.4 to 2.0.
- **The idle timeout (719b62d).** Resetting a timer around each send was two fifths of the cost of sending. Streams now
  count their sends, and look at the count once a second.

## What is left

Three cases stay at 1.6 to 1.9. An export spends about 0.5 µs a row in Pebble and as much again building and encoding
messages. Encoding rows straight from the store's bytes would halve the second part, at the price of a second encoder for
relationships; it was not built. LookupSubjects reads and sends in turn, without the overlap, and signs a cursor for
each result, which SpiceDB does not offer.

## Long reads and checks

Long reads take turns, a page at a time, on a quarter of the cores. The first version held a turn for as long as a page
took. On a small machine that is a single turn, so one sparse scan or one dead peer would have stalled every other read.
A turn now lapses after 20 ms.
