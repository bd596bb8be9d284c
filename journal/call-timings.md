# Making every call faster than SpiceDB's

The aim was twice SpiceDB's speed for each call, small and large, over gRPC and HTTP, fixing the worst gap first.
`tools/calltime` measures it, and [Performance](../docs/performance.md) has the current figures. Every run shared its machine with other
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

## The table at 58dac75

SpiceDB 1.56.2 ran here without prepared statements and with the default collector, which flatters Pemba.

Times are medians of 5 to 300 calls, in milliseconds. They were taken on 16 of the 32 cores of an AMD EPYC machine that
was busy with other work (load average 25 to 53). That inflates both servers' times, and the ratios move by a quarter
or more from run to run.

| Call | Input | gRPC: Pemba | SpiceDB | Ratio | HTTP: Pemba | SpiceDB | Ratio |
|---|---|--:|--:|--:|--:|--:|--:|
| CheckPermission | direct | 0.54 | 15 | 28.8 | 1.05 | 18 | 17.4 |
| CheckPermission | 12 folders up | 0.65 | 15 | 23.4 | 1.07 | 19 | 17.5 |
| CheckPermission | fully consistent | 1.18 | 18 | 14.8 | 1.31 | 18 | 13.7 |
| CheckPermission | with a condition | 0.62 | 4.11 | 6.6 | 1.05 | 5.17 | 4.9 |
| CheckPermission | the same again | 0.24 | 0.53 | 2.2 | 0.89 | 2.08 | 2.3 |
| CheckBulkPermissions | 10 documents | 0.74 | 16 | 21.3 | 1.36 | 18 | 13.5 |
| CheckBulkPermissions | 1000 documents | 11 | 87 | 8.2 | 20 | 106 | 5.4 |
| LookupResources | 10 results | 1.38 | 18 | 12.8 | 1.56 | 19 | 12.0 |
| LookupResources | 100, 12 folders down | 2.39 | 28 | 11.6 | 2.88 | 30 | 10.4 |
| LookupResources | 10,000 results | 47 | 969 | 20.8 | 77 | 1778 | 23.1 |
| LookupSubjects | 10 results | 1.46 | 5.95 | 4.1 | 1.83 | 7.41 | 4.0 |
| LookupSubjects | 10,000 results | 41 | 71 | 1.7 | 76 | 324 | 4.2 |
| ExpandPermissionTree | 10 subjects | 1.06 | 3.12 | 3.0 | 1.26 | 4.69 | 3.7 |
| ExpandPermissionTree | 10,000 subjects | 9.53 | 18 | 1.9 | 13 | 58 | 4.6 |
| ReadRelationships | 10 rows | 1.05 | 3.12 | 3.0 | 1.49 | 4.84 | 3.3 |
| ReadRelationships | 10 rows, by subject | 1.13 | 3.01 | 2.7 | 1.57 | 5.20 | 3.3 |
| ReadRelationships | first 100 of a type | 1.82 | 4.54 | 2.5 | 2.48 | 8.85 | 3.6 |
| ReadRelationships | 10,000 rows | 28 | 91 | 3.3 | 54 | 374 | 7.0 |
| ExportBulkRelationships | 10 rows | 1.12 | 5.17 | 4.6 | 1.32 | 6.30 | 4.8 |
| ExportBulkRelationships | 60,000 rows | 61 | 97 | 1.6 | 72 | 786 | 10.9 |
| WriteRelationships | touch 1 | 2.24 | 6.90 | 3.1 | 2.37 | 8.13 | 3.4 |
| WriteRelationships | create 1, a precondition | 2.58 | 7.82 | 3.0 | 2.91 | 9.58 | 3.3 |
| DeleteRelationships | 1 matching | 2.41 | 6.50 | 2.7 | 2.48 | 7.47 | 3.0 |
| Watch | catch up on 1 | 0.68 | 6.66 | 9.8 | 1.58 | 7.02 | 4.4 |
| WriteRelationships | touch 1000 | 6.94 | 75 | 10.8 | 16 | 99 | 6.2 |
| WriteRelationships | create 1000, a precondition | 14 | 58 | 4.1 | 23 | 72 | 3.2 |
| DeleteRelationships | 1000 matching | 9.09 | 35 | 3.8 | 10 | 46 | 4.5 |
| Watch | catch up on 1000 | 1.52 | 9.74 | 6.4 | 4.43 | 26 | 6.0 |
| ImportBulkRelationships | 10 rows | 3.28 | 8.46 | 2.6 | 3.14 | 9.81 | 3.1 |
| ImportBulkRelationships | 25000 rows | 140 | 743 | 5.3 | 281 | 880 | 3.1 |
| WriteSchema | 6 types | 3.38 | 17 | 4.9 | 3.44 | 17 | 5.1 |
| ReadSchema | 6 types | 1.06 | 4.81 | 4.5 | 1.24 | 5.87 | 4.7 |
| ReflectSchema | 6 types | 1.18 | 5.03 | 4.3 | 1.36 | 6.46 | 4.7 |
| DiffSchema | 6 types | 2.07 | 8.60 | 4.2 | 2.29 | 9.71 | 4.3 |
| ComputablePermissions | 6 types | 1.22 | 4.28 | 3.5 | 1.39 | 5.47 | 3.9 |
| DependentRelations | 6 types | 1.18 | 2.93 | 2.5 | 1.55 | 4.28 | 2.8 |
| WriteSchema | 506 types | 13 | 343 | 26.5 | 11 | 359 | 31.8 |
| ReadSchema | 506 types | 1.24 | 16 | 12.5 | 1.92 | 18 | 9.6 |
| ReflectSchema | 506 types | 2.43 | 15 | 6.1 | 4.54 | 31 | 6.8 |
| DiffSchema | 506 types | 13 | 302 | 23.1 | 13 | 334 | 25.8 |
| ComputablePermissions | 506 types | 3.76 | 1137 | 302.9 | 4.16 | 1002 | 241.0 |
| DependentRelations | 506 types | 1.09 | 2.60 | 2.4 | 1.28 | 3.98 | 3.1 |

Pemba is at least twice as fast in 81 of the 84 cases. The other three, at 1.6 to 1.9 times, return 10,000 rows or more
over gRPC.
