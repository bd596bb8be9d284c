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

## Against a tuned SpiceDB, at 8b76a63

SpiceDB had prepared statements and `GOGC=1600`. Each cell is the median of three runs, in ms, on 16 cores of a machine that was busy with other work.
The smallest reflection calls, which are fully consistent, took twice as long over gRPC as over HTTP in some rows. We did not find out why.

| Call | Input | gRPC: Pemba | SpiceDB | Ratio | HTTP: Pemba | SpiceDB | Ratio |
|---|---|--:|--:|--:|--:|--:|--:|
| CheckPermission | direct | 0.40 | 8.62 | 21.5 | 0.69 | 9.56 | 13.4 |
| CheckPermission | 12 folders up | 0.37 | 7.89 | 18.9 | 0.67 | 7.94 | 11.8 |
| CheckPermission | fully consistent | 0.76 | 8.03 | 10.6 | 0.84 | 8.64 | 9.7 |
| CheckPermission | with a condition | 0.32 | 2.08 | 5.6 | 0.64 | 2.67 | 4.2 |
| CheckPermission | the same again | 0.28 | 0.62 | 2.2 | 0.52 | 1.15 | 2.1 |
| CheckBulkPermissions | 10 documents | 0.45 | 9.15 | 20.1 | 0.85 | 11 | 12.2 |
| CheckBulkPermissions | 1000 documents | 4.53 | 41 | 9.6 | 12 | 63 | 5.0 |
| LookupResources | 10 results | 0.74 | 10 | 12.5 | 1.04 | 12 | 11.1 |
| LookupResources | 100, 12 folders down | 1.46 | 17 | 11.7 | 2.07 | 20 | 10.4 |
| LookupResources | 10,000 results | 35 | 441 | 12.6 | 41 | 478 | 11.4 |
| LookupSubjects | 10 results | 0.61 | 2.02 | 3.4 | 0.90 | 3.12 | 3.5 |
| LookupSubjects | 10,000 results | 17 | 26 | 1.5 | 32 | 179 | 5.0 |
| ExpandPermissionTree | 10 subjects | 0.49 | 1.17 | 2.4 | 0.60 | 1.73 | 2.9 |
| ExpandPermissionTree | 10,000 subjects | 5.52 | 11 | 1.7 | 12 | 37 | 2.5 |
| ReadRelationships | 10 rows | 0.54 | 1.18 | 2.4 | 0.77 | 2.07 | 2.7 |
| ReadRelationships | 10 rows, by subject | 0.48 | 1.18 | 2.5 | 0.76 | 2.19 | 2.8 |
| ReadRelationships | first 100 of a type | 0.88 | 1.84 | 2.1 | 1.63 | 5.01 | 2.9 |
| ReadRelationships | 10,000 rows | 23 | 52 | 2.3 | 36 | 210 | 5.7 |
| ExportBulkRelationships | 10 rows | 0.54 | 2.58 | 4.3 | 0.76 | 3.27 | 4.3 |
| ExportBulkRelationships | 60,000 rows | 34 | 60 | 1.8 | 56 | 336 | 6.6 |
| WriteRelationships | touch 1 | 1.09 | 2.98 | 2.9 | 1.38 | 3.64 | 2.8 |
| WriteRelationships | create 1, a precondition | 1.43 | 3.20 | 2.5 | 1.54 | 3.88 | 2.4 |
| DeleteRelationships | 1 matching | 1.14 | 2.40 | 2.1 | 1.36 | 3.16 | 2.2 |
| Watch | catch up on 1 | 0.41 | 32 | 79.8 | 1.05 | 34 | 27.7 |
| WriteRelationships | touch 1000 | 3.37 | 32 | 9.3 | 11 | 47 | 3.9 |
| WriteRelationships | create 1000, a precondition | 6.25 | 32 | 4.6 | 15 | 37 | 2.5 |
| DeleteRelationships | 1000 matching | 4.03 | 21 | 5.2 | 5.32 | 25 | 4.2 |
| Watch | catch up on 1000 | 0.79 | 38 | 48.8 | 2.38 | 46 | 19.5 |
| ImportBulkRelationships | 10 rows | 1.37 | 3.44 | 2.5 | 1.66 | 3.90 | 2.3 |
| ImportBulkRelationships | 25000 rows | 90 | 411 | 4.8 | 203 | 530 | 2.6 |
| WriteSchema | 6 types | 2.22 | 6.85 | 3.0 | 2.43 | 7.27 | 3.0 |
| ReadSchema | 6 types | 0.68 | 1.74 | 2.6 | 0.73 | 2.25 | 3.1 |
| ReflectSchema | 6 types | 0.67 | 1.69 | 2.7 | 0.78 | 2.41 | 3.0 |
| DiffSchema | 6 types | 1.24 | 3.76 | 3.0 | 1.24 | 4.08 | 3.4 |
| ComputablePermissions | 6 types | 0.93 | 1.39 | 1.5 | 0.72 | 1.93 | 2.6 |
| DependentRelations | 6 types | 1.67 | 1.02 | 0.6 | 0.79 | 1.50 | 1.9 |
| WriteSchema | 506 types | 11 | 177 | 15.9 | 11 | 215 | 18.0 |
| ReadSchema | 506 types | 0.77 | 8.47 | 10.4 | 1.25 | 9.56 | 7.7 |
| ReflectSchema | 506 types | 1.31 | 7.86 | 6.1 | 3.17 | 16 | 5.4 |
| DiffSchema | 506 types | 6.35 | 196 | 30.9 | 6.34 | 192 | 30.3 |
| ComputablePermissions | 506 types | 1.80 | 565 | 312.5 | 2.38 | 633 | 244.7 |
| DependentRelations | 506 types | 1.65 | 1.09 | 0.7 | 0.79 | 1.63 | 2.1 |

## Two million documents

`tools/calltime/run.sh -office` repeats one request of each kind, which favours SpiceDB's cache, on 4.3 million relationships. Both servers, PostgreSQL 15 and the client shared three cores of a saturated machine.

The script forces generic plans, which suits SpiceDB's checks and ruins its filters with no id. So the second run took that setting and the statement cache out of the connection string. Times are medians in ms.

| Call | First run, gRPC: Pemba | SpiceDB 1.56.2 | Second, gRPC: Pemba | SpiceDB | Second, HTTP: Pemba | SpiceDB |
|---|--:|--:|--:|--:|--:|--:|
| CheckPermission | 0.40 | 0.89 | 0.36 | 0.67 | 0.94 | 1.89 |
| CheckPermission, fully consistent | 1.16 | 1.79 | 1.07 | 1.96 | 1.59 | 3.63 |
| CheckBulkPermissions, 50 | 0.61 | 1.89 | 0.71 | 2.01 | 2.22 | 5.59 |
| CheckBulkPermissions, 10000 | 43 | 137 | 37 | 150 | 124 | 262 |
| LookupResources, 50 | 1.65 | 1.80 | 1.97 | 2.13 | 2.33 | 4.54 |
| LookupSubjects, 2 | 0.66 | 0.66 | 1.15 | 1.31 | 1.37 | 2.09 |
| LookupSubjects, 2,001 | 7.13 | 10 | 6.02 | 8.71 | 12 | 62 |
| ExpandPermissionTree | 1.06 | 4.92 | 1.07 | 7.07 | 1.23 | 7.49 |
| ReadRelationships, an object | 0.36 | 0.73 | 0.68 | 1.87 | 1.01 | 2.85 |
| ReadRelationships, a subject | 0.87 | 1.84 | 1.04 | 2.79 | 1.70 | 5.80 |
| ReadRelationships, all bans | 1.10 | 469 | 1.03 | 18 | 1.36 | 19 |
| ReadRelationships, shared with groups | 1.26 | 436 | 0.95 | 2.42 | 1.01 | 2.53 |
| ReadRelationships, by prefix | 2.47 | 1417 | 44 | 350 | 2.47 | 281 |
| ExportBulkRelationships, 100,000 | 94 | 139 | 79 | 137 | 114 | 800 |
| WriteRelationships, touch 1 | 2.08 | 6.90 | 1.65 | 5.41 | 2.54 | 6.47 |
| WriteRelationships, touch 1000 | 6.86 | 73 | 5.58 | 73 | 16 | 92 |
| LookupResources, 200,000 | 1838 | 12795 | 1622 | 14627 | 1213 | 18482 |

No call was slower than on SpiceDB, but the two small lookups over gRPC are ties. The 44 ms by prefix is probably from before the node had [indexed the ids](filters.md), since the same read over HTTP then took 2.5.
Both runs came before lookups' checks of plain bans were batched.

### Three runs, and one call that was slower

`run.sh -office -runs 3 -time 1s` now keeps prepared statements, and lets PostgreSQL choose the plans. All shared four cores of a busy machine.

In the first three runs, a fully consistent check over gRPC took 1.57, 1.62 and 0.99 ms, against SpiceDB's 1.07, 1.05 and 1.32. Probes of the log were at least 2 ms apart, so a caller
that came back sooner waited. That is probably also why the smallest reflection calls were slower over gRPC than over HTTP. The gap is now 0.5 ms when no probe is in flight. A node beside its log
may therefore send four times as many probes under a flood of such checks, which we did not time. These are the medians of three runs after that, and the last column is the least ratio of all six pairs.

| Call | gRPC: Pemba | SpiceDB | HTTP: Pemba | SpiceDB | Least ratio |
|---|--:|--:|--:|--:|--:|
| CheckPermission | 0.23 | 0.45 | 0.48 | 1.08 | 2.0 |
| CheckPermission, fully consistent | 0.49 | 1.00 | 1.08 | 2.04 | 1.7 |
| CheckBulkPermissions, 50 | 0.35 | 1.32 | 1.43 | 3.33 | 2.3 |
| CheckBulkPermissions, 10000 | 31 | 129 | 110 | 294 | 2.3 |
| LookupResources, 50 | 1.33 | 1.51 | 1.62 | 3.21 | 1.1 |
| LookupSubjects, 2 | 0.81 | 0.96 | 1.20 | 1.86 | 1.1 |
| LookupSubjects, 2,001 | 6.32 | 8.19 | 12 | 58 | 1.3 |
| ExpandPermissionTree | 0.96 | 4.23 | 1.20 | 6.26 | 4.3 |
| ReadRelationships, an object | 0.75 | 1.71 | 1.13 | 2.85 | 2.3 |
| ReadRelationships, a subject | 1.22 | 2.51 | 1.54 | 4.90 | 2.0 |
| ReadRelationships, all bans | 0.95 | 383 | 1.32 | 376 | 18.7 |
| ReadRelationships, shared with groups | 0.77 | 1.86 | 1.06 | 2.50 | 2.4 |
| ReadRelationships, by prefix | 1.85 | 317 | 2.06 | 1,220 | 171.2 |
| ExportBulkRelationships, 100,000 | 83 | 124 | 126 | 961 | 1.2 |
| WriteRelationships, touch 1 | 2.97 | 8.37 | 4.53 | 13 | 2.4 |
| WriteRelationships, touch 1000 | 9.94 | 86 | 18 | 108 | 5.9 |
| LookupResources, 200,000 | 2,139 | 16,591 | 1,785 | 16,945 | 7.0 |

PostgreSQL still settled on a bad plan for two of SpiceDB's reads. With its best plans, all bans took 16 ms, and the prefix 219. Other work shared the cores during part of the first run, where SpiceDB's 10,000 checks took 9 s.

### Again, at a tenth of the size

These are three runs of `run.sh -office -runs 3 -time 1s` at `1d03d1be`, with 200,000 documents in place of 2 million for want of disk. SpiceDB 1.56.2 had 4 GiB, and PostgreSQL 1 GB of buffers.
All shared four cores of a machine whose load was about 100. Each entry is the range of SpiceDB's time over Pemba's. The proxy and the Go client were not timed.

| Call | gRPC | HTTP |
|---|--:|--:|
| CheckPermission | 2.2 to 2.3 | 2.1 |
| CheckPermission, fully consistent | 1.7 to 1.9 | 1.9 to 2.1 |
| CheckBulkPermissions, 50 and 10,000 | 3.4 to 5.0 | 2.3 to 3.1 |
| LookupResources, 50 | 1.1 | 1.9 to 2.0 |
| LookupResources, 20,000 | 7.9 to 9.3 | 4.7 to 10 |
| LookupSubjects, 2 | 1.0 to 1.1 | 1.4 to 1.5 |
| LookupSubjects, 2,001 | 1.2 to 1.5 | 4.3 to 4.7 |
| ExpandPermissionTree | 4.3 to 5.0 | 4.8 to 5.5 |
| ReadRelationships, five filters | 2.0 to 104 | 2.4 to 93 |
| ExportBulkRelationships, 100,000 | 1.6 to 2.3 | 5.3 to 8.8 |
| WriteRelationships, 1 and 1,000 | 1.8 to 12 | 2.5 to 5.5 |

**The aim of twice SpiceDB's speed is missed by the small lookups**, and narrowly by three other calls. One request is repeated, which favours SpiceDB's cache, while Pemba reads its rows each time.
A profile of the smallest lookup has no large part to remove. Reading rows is 21% of the node's time, growing the handler's stack 8%, and most of the rest is waking and parking threads. Nothing was changed for it.

### Beside a bare server

The aim allows a call to be within twice a bare round trip instead, which we had never measured. `calltime` now starts a third process, on grpc-go and net/http. It reads Pemba's request, and sends as many messages and bytes as Pemba did.
That floor is higher than an empty echo's for long replies, and a check over gRPC beats it, since Pemba has [its own server](client-port.md). These are medians of three runs of `run.sh -office -runs 3 -time 1s` at `1c9230a6`, in ms, on four cores of a machine whose load was about 30.

| Call | gRPC: Pemba | SpiceDB | Bare | HTTP: Pemba | SpiceDB | Bare |
|---|--:|--:|--:|--:|--:|--:|
| CheckPermission | 0.13 | 0.37 | 0.17 | 0.34 | 0.80 | 0.18 |
| CheckPermission, fully consistent | 0.46 | 0.75 | 0.24 | 0.56 | 1.12 | 0.21 |
| CheckBulkPermissions, 50 | 0.26 | 1.24 | 0.24 | 1.12 | 2.8 | 0.34 |
| CheckBulkPermissions, 10000 | 31 | 112 | 2.5 | 97 | 320 | 11 |
| LookupResources, 50 | 0.74 | 0.82 | 0.33 | 1.00 | 1.91 | 0.27 |
| LookupSubjects, 2 | 0.46 | 0.44 | 0.21 | 0.59 | 0.84 | 0.19 |
| LookupSubjects, 2,001 | 4.8 | 7.1 | 3.1 | 11 | 40 | 1.83 |
| ExpandPermissionTree | 0.46 | 2.3 | 0.24 | 0.59 | 3.0 | 0.25 |
| ReadRelationships, an object | 0.37 | 0.85 | 0.24 | 0.55 | 1.36 | 0.22 |
| ReadRelationships, a subject | 0.66 | 1.34 | 0.38 | 0.92 | 3.1 | 0.30 |
| ReadRelationships, all bans | 0.62 | 361 | 0.36 | 0.86 | 408 | 0.31 |
| ReadRelationships, shared with groups | 0.41 | 1.04 | 0.25 | 0.52 | 1.32 | 0.20 |
| ReadRelationships, by prefix | 1.51 | 283 | 0.44 | 1.72 | 725 | 0.36 |
| ExportBulkRelationships, 100,000 | 82 | 130 | 6.8 | 109 | 1,020 | 24 |
| WriteRelationships, touch 1 | 0.63 | 1.74 | 0.27 | 0.89 | 2.3 | 0.23 |
| WriteRelationships, touch 1000 | 4.4 | 75 | 0.57 | 14 | 79 | 0.48 |
| LookupResources, 200,000 | 1,138 | 10,739 | 286 | 1,185 | 11,681 | 82 |

**Five of the 34 cases miss both aims.** Over gRPC the two smallest lookups take 2.2 times the bare time, and SpiceDB answers the smaller from its cache as fast as Pemba does. Over HTTP they are 1.9 and 1.4 times as fast as SpiceDB, and the export over gRPC is 1.6 times.
In the first run, the read by prefix took Pemba 33 ms over gRPC, and 10,000 checks took SpiceDB 12 s. PostgreSQL had bad plans for all bans, as before.

The smallest lookup takes the node about 150 µs. Reading seven objects is 38% of that, which includes 12% for growing the stack to 32 KiB. Growing it at once and hashing each name only once might save 5% of the call's time, which would not meet the aim, so nothing was changed.
The proxy and the Go client were not timed.
