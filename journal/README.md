# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. An entry's figures and names are those of the code at that time.
The [manual](../README.md#documentation) describes the product as it is now.

| Status | Meaning |
|---|---|
| Current | The product works in the way that the entry chose. The options that lost are in the same entry |
| Superseded | The product once worked in that way, and a later entry replaced it |
| Rejected | The idea was studied or built, and is not in the product |

[bugs/](bugs) has a file for each fault that was found. [unshipped/](unshipped/README.md) describes a line of work that was rejected as a whole, and says which parts were taken from it.
Programs that served one entry, such as `tools/blame`, `tools/hoard`, `tools/largewrites`, `tools/tally` and `scripts/measure/filters.py`, are in commit 179c1c54.

Most of version 7 is one commit, eabb0042, because the history of the several hundred that made it was lost. An entry may name such a commit by its hash or its subject, and Git will not find it.
The code of the designs that lost in those commits is gone too, and only the entries describe it.

## Twenty to read first

1. [Why a cluster](why-a-cluster.md). What the target needs, and why one machine is not enough.
2. [Why one log](why-one-log.md). Why a snapshot is a single number.
3. [How freshness is proved](freshness.md). How the 5 s bound holds without clocks that agree.
4. [A token newer than its region: the check waits, or the acknowledgement is held](held-acknowledgements.md). Why the write waits, so that the check need not.
5. [Conditional writes: what a write says that it read](conditional-writes.md). How voters that hold no graph judge a precondition.
6. [Idempotency keys: where the window lives](idempotency.md). Why a retry cannot undo a revocation.
7. [Restarting a voter](recovery.md). Why Raft alone loses writes when a disk is old.
8. [The voter's life as one state machine](voter-life.md). How the rules for voting became a machine that can be searched.
9. [Tokens that name their history](epochs.md). Why a revision alone cannot name a write.
10. [What a cycle means](cycles.md). What an answer means when the data has cycles.
11. [Checks read shared lists, not cached subproblems](shared-lists.md). Why Pemba left Zanzibar's cache of subproblems.
12. [The skeleton, and a search in place of closures](skeleton.md). Why every node keeps all groups and folders.
13. [Checks that advance together, and what went into the graph](batches.md). How checks overlap their waits for memory.
14. [Subproblems, where the skeleton does not fit](subproblems.md). What happens when the skeleton does not fit.
15. [Segments, the delta and the history](segments.md). How a node stores its relationships.
16. [Sorting a load's rows once](sort-once.md). How billions of rows are loaded in one commit.
17. [One governor](governor.md). How checks come before all other work.
18. [The proxy](proxy.md). Why the checks are gathered on the caller's machine.
19. [The simulation](simulation.md). How faults are tested and replayed.
20. [Where the time goes at the peak](where-the-time-goes.md). What the whole system did at its target load.

## The shape of the system

| Entry | Status |
|---|---|
| [Why a cluster](why-a-cluster.md) | Current |
| [Why one log](why-one-log.md) | Current |
| [Placement: which node holds which slot](placement.md) | Current |
| [Gating formats](formats.md) | Current |
| [Deleting what served only old programs](old-programs.md) | Current |
| [The baseline, measured](baseline.md) | Superseded by [shared-lists](shared-lists.md) |

## The log and its voters

| Entry | Status |
|---|---|
| [The voter's life as one state machine](voter-life.md) | Current |
| [Restarting a voter](recovery.md) | Current |
| [Restarting a voter while a region is down](demotion.md) | Current, but [watermark](watermark.md) covers most restarts sooner |
| [A voter that proves that it has lost nothing](watermark.md) | Current |
| [A running voter that may have been replaced or put back](lapses.md) | Current |
| [A voter's restart after an hour of the peak's keyed writes](aged-voter.md) | Current |
| [What the later fixes of version 8 cost](cost-of-later-fixes.md) | Current |
| [Rolling upgrades start from version 7](floor-of-version-7.md) | Current |
| [A start that does not grow with the voter's age](bounded-restart.md) | Current |
| [Replacing a voter while an even number vote](even-votes.md) | Current |
| [One rule for who counts](who-counts.md) | Current |
| [Telling a copy of the cluster from a move](binding.md) | Current |
| [Telling a voter's copied folder from its own](copied-folders.md) | Current |
| [When a voter dies](voter-failover.md) | Current |
| [A leader that is slow](slow-leader.md) | Current |
| [Slow is down: the nodes' half](slow-nodes.md) | Current |
| [One set of rules for slow peers](one-rule-for-peers.md) | Current |
| [One script for failures and routine changes](events.md) | Current |
| [Replicas that come and go, and the chart](replicas.md) | Current |
| [Safe rollbacks of the chart](rollbacks.md) | Current |
| [A warming node takes no check that it cannot finish](warming-nodes.md) | Current |
| [Trimming the log and old versions](trimming.md) | Current |
| [Hundreds of nodes that search for a voter](search-storms.md) | Current |

## Tokens, freshness and time

| Entry | Status |
|---|---|
| [How freshness is proved](freshness.md) | Current |
| [Tokens that name their history](epochs.md) | Current |
| [Tokens that name their leader](token-terms.md) | Current |
| [A token newer than its region: the check waits, or the acknowledgement is held](held-acknowledgements.md) | Current |
| [The log's time](log-time.md) | Current |
| [One way from a call to a snapshot](proved-snapshots.md) | Current |

## Writes

| Entry | Status |
|---|---|
| [Conditional writes: what a write says that it read](conditional-writes.md) | Current |
| [Idempotency keys: where the window lives](idempotency.md) | Current |
| [The index of idempotency keys: two page reads, however many keys](key-index.md) | Current |
| [A write travels in a batch](write-batches.md) | Current |
| [One door for writes](write-door.md) | Current |
| [Large writes, and a leader that changes with no fault](large-writes.md) | Current |
| [A lone write's latency](write-latency.md) | Current |
| [What a write costs five regions](write-cost.md) | Current |
| [What 20,000 writes a second cost the network](write-traffic.md) | Current |
| [The garbage of a write, and of a start](write-garbage.md) | Current |
| [A write's path through a node](write-path.md) | Current |
| [What writes truly cost, and fewer wake-ups](write-costs-again.md) | Current |
| [Debt slows writers](backpressure.md) | Superseded in its pacing by [governor](governor.md) |

## The skeleton

| Entry | Status |
|---|---|
| [The skeleton, and a search in place of closures](skeleton.md) | Current |
| [A skeleton that is extended while it serves](skeleton-tracks.md) | Current |
| [Filling the skeleton, and following imports](skeleton-transfer.md) | Current |
| [Edits of the skeleton that held up the log](skeleton-pages.md) | Current |
| [Saving the skeleton while it changes](saved-skeleton.md) | Current, as changed by [saving changes](saving-changes.md) |
| [The skeleton's upkeep: one ticket, and memory in pieces](skeleton-upkeep.md) | Current |
| [Numbers for 30 billion, and other fixed limits](wide-skeleton.md) | Current, as changed by [link widths](link-widths.md) |
| [Links of four to seven bytes](link-widths.md) | Current |
| [Reading the skeleton on all cores](first-reading.md) | Current, but [the large node](large-node.md) has done most of what it left, and [stripes](large-size.md) replaced its flushes |
| [A whole node of a billion tuples on 16 cores](large-node.md) | Current |
| [Twelve billion, refills, and two large nodes on real machines](large-size.md) | Current |
| [Copying a skeleton, and taking turns to read one](copied-skeleton.md) | Current |
| [Saving only what has changed](saving-changes.md) | Current |
| [Why a new arrow over every document failed checks](new-arrow.md) | Current |
| [A number means something only in its generation](generations.md) | Current |
| [200 million tuples under the cap](under-the-cap.md) | Current |
| [Closures that neither block checks nor collapse](closures.md) | Superseded by [skeleton](skeleton.md) |
| [Nesting is kept beside its descendants](nesting.md) | Superseded by [skeleton](skeleton.md) |
| [Reading the disk while the log is away](overlapped-start.md) | Current |

## Evaluating checks

| Entry | Status |
|---|---|
| [What a cycle means](cycles.md) | Current |
| [Checks that advance together, and what went into the graph](batches.md) | Current |
| [Reusing the skeleton's memory](reusing-memory.md) | Current |
| [Evaluation in thin batches, with cold caches](thin-batches.md) | Current |
| [Counting a check's instructions](instructions.md) | Current |
| [The shapes that left the batch](hard-shapes.md) | Current |
| [Where a search of a mesh spends its time](mesh-search.md) | Current |
| [Hubs, regions and long records](hubs.md) | Current, as changed by [many-centres](many-centres.md) |
| [A hub with 64 centres](many-centres.md) | Current |
| [Cheaper visits, gates and conditions](cheaper-visits.md) | Current |
| [Costly searches pay for new labels](sharpening.md) | Current |
| [Climbing from the subject, whichever way an arrow points](climbs.md) | Current |
| [Lists with the skeleton's numbers](numbered-lists.md) | Current |
| [Where a condition runs](costly-conditions.md) | Current |
| [Preparing a large schema](large-schemas.md) | Current |
| [Numbers for objects](numbering.md) | Rejected for now. [numbered-lists](numbered-lists.md) uses numbers that stay on one node |
| [A check is bound by cache misses](cache-misses.md) | Superseded by [batches](batches.md) |
| [The evaluator, for twice the peak](evaluator-at-twice-the-peak.md) | Current |
| [The processor drops prefetches](dropped-prefetches.md) | Current |

## Checks across nodes

| Entry | Status |
|---|---|
| [Checks read shared lists, not cached subproblems](shared-lists.md) | Current |
| [The round: one dispatcher, and what a packet costs](rounds.md) | Current |
| [An absent list is empty](absent-lists.md) | Current |
| [Subproblems, where the skeleton does not fit](subproblems.md) | Current, as changed by [halo](halo.md) |
| [A halo that a node of a 30-billion cell can hold](halo.md) | Current, as changed by [batches on the halo](halo-batches.md) |
| [Batches on the halo, and why it is not a partial skeleton](halo-batches.md) | Current |
| [Regions in the subgraph, one flattener, and what could not be deleted](regions.md) | Current |
| [Naps: what a check costs in a wide cell](naps.md) | Current |
| [Deep groups without a skeleton](deep-groups.md) | Current |
| [Homes' labels are made afresh, in generations](home-generations.md) | Current |
| [Letting a cold node take load](warm-starts.md) | Current |
| [Refusing at the asker what a starved owner cannot answer](refusing-at-the-asker.md) | Current |
| [Ask the folder's owner, instead of fetching its lists](questions.md) | Superseded by [subproblems](subproblems.md) |

## Lookups and the rest of the API

| Entry | Status |
|---|---|
| [Lookups](lookups.md) | Current, as changed by [hurried lookups](hurried-lookups.md) |
| [A lookup that hurries](hurried-lookups.md) | Current |
| [A census that pays for expired rows](census-and-expired-rows.md) | Current |
| [Covers: sorting and searching by permission](covers.md) | Current |
| [Filters that cost what they return](filters.md) | Current |
| [Relationships in a request](assumed.md) | Current |
| [The share dialog, and three writes](sharing.md) | Current |
| [Tracing only what decided](traces.md) | Current |
| [AuthZEN as a translation](authzen.md) | Current |
| [A preview of a change of schema](schema-plan.md) | Current |
| [Teams own their part of the schema](schema-parts.md) | Current |
| [The memory of schemas, on every node](memory-of-schemas.md) | Current |
| [A store for each test](serve-testing.md) | Current |
| [The decision log](decision-log.md) | Current |
| [Watched checks](watched-checks.md) | Current |
| [When a client may say that a write is not saved](write-outcomes.md) | Current |
| [Late writes, copies, and the leads that nobody had tried](late-writes-copies-and-leads.md) | Current |
| [A lease for a large write or an import](leases.md) | Current |
| [Erasing an object](erasure.md) | Current |
| [Backups in a bucket](buckets.md) | Current |
| [Callers with OIDC tokens](oidc.md) | Current |
| [The package for Node.js](node-package.md) | Current |
| [Real ids](real-ids.md) | Current |
| [A way in from OpenFGA](openfga.md) | Current |

## Storage

| Entry | Status |
|---|---|
| [Segments, the delta and the history](segments.md) | Current |
| [What a tuple takes on disk](segment-size.md) | Current |
| [Which file is this?](segment-identity.md) | Current |
| [The delta leaves Pebble](delta.md) | Current |
| [The history leaves Pebble](history-files.md) | Current |
| [What a write costs a store](merge-cost.md) | Current |
| [Merges beside checks, and lists from disk](merge-stalls.md) | Current, but its design for lists from disk is superseded by [cold batches](cold-batches.md) |
| [Reading a batch's cold lists together](cold-batches.md) | Current |
| [Scans of rows that are often rewritten](rewritten-rows.md) | Current |
| [How long records wait for the disk](disk-batches.md) | Current |
| [Refilling a slot while the log goes on](refill.md) | Current, but [import-rows](import-rows.md) changed what a missed import costs |
| [Telling a queue from jitter](refill-jitter.md) | Current |
| [The layout of the store, and the cost of a cold read](storage-layout.md) | Superseded by [segments](segments.md) |
| [Compaction under steady writes](compaction-under-writes.md) | Superseded by [delta](delta.md) |
| [Copying slots beside checks](gentle-copying.md) | Superseded in its pacing by [governor](governor.md) |
| [Refilling over a link that stalls](refill-stalls.md) | Current |
| [What writes cost a node, measured part by part](upkeep.md) | Current |

## Imports

| Entry | Status |
|---|---|
| [Sorting a load's rows once](sort-once.md) | Current |
| [One commit for an import of any size](import-commit.md) | Current |
| [Tables, JSON Lines, and input that was cut short](import-files.md) | Current |
| [Reading an import's links before its commit](import-ahead.md) | Current |
| [Finding an import's rows after its commit](import-rows.md) | Current |
| [Dealing an import to many cells](import-tree.md) | Current |
| [Which copies an import voids](import-voiding.md) | Current |
| [One rule for copies of what the log lacks](copies.md) | Current |
| [Large imports](import.md) | Current, but [sort-once](sort-once.md) moved the sort to the owners |
| [Committing an import in constant time](lazy-overlays.md) | Current |

## Backups, restores and the audit trail

| Entry | Status |
|---|---|
| [A restore that is one commit, and tokens that outlive it](restore.md) | Current |
| [A backup that follows the log](continuous-backup.md) | Current |
| [Every base and snapshot holds the idempotency keys](keys-in-backups.md) | Current |
| [The audit trail, and undo](audit.md) | Current |
| [Succession is declared](succession.md) | Current |

## Serving and overload

| Entry | Status |
|---|---|
| [Our own gRPC server](client-port.md) | Current |
| [A batch that spans connections](event-loop.md) | Current |
| [One tick for a process](one-tick.md) | Current |
| [What one tick costs, and longer ticks for a busy node](longer-ticks.md) | Current |
| [What a `new-enemy` check waits for](handed-over-checks.md) | Current |
| [What a node spends beside evaluation, and the peak's tail](peak-tail.md) | Current |
| [What stops a node's only thread](peak-stalls.md) | Current |
| [A check's way through a node: garbage, the tick and hand-overs](check-path.md) | Current |
| [Raw system calls between peers](raw-calls.md) | Current |
| [One governor](governor.md) | Current |
| [Tails and floods](overload.md) | Current |
| [Floods from grpc-go](grpc-go-floods.md) | Current |
| [Fitting a process to its container](memory-limits.md) | Current |
| [One budget of memory for requests](request-memory.md) | Current |
| [Clients that do nothing, or seem to](idle-clients.md) | Current |
| [What an idle node sends](resting-streams.md) | Current |
| [One way in](one-way-in.md) | Current |
| [One verdict on overload, and what a flood costs](one-verdict.md) | Current |
| [Why a new arrow, a rewritten group and exports slowed checks](slow-events.md) | Current |
| [Healing with the load still on](healing.md) | Current |

## Keys, input and status

| Entry | Status |
|---|---|
| [Limiting a key by call and type](key-scopes.md) | Current |
| [Quotas, and each key's use](quotas.md) | Current |
| [One table of methods, and one test of every way in](ways-in.md) | Current |
| [Input that was accepted and then ignored](ignored-input.md) | Current |
| [A status that does not flatter](status.md) | Current |

## Clients and the proxy

| Entry | Status |
|---|---|
| [The proxy](proxy.md) | Current |
| [Where the Go client sends a check](client-routing.md) | Current |
| [Stopping behind a balancer](balancers.md) | Current |
| [When the check stream sends its replies](stream-batches.md) | Superseded by [proxy](proxy.md) |
| [Fewer packets from a proxy, and one wait less](fewer-packets.md) | Current |

## Testing and documentation

| Entry | Status |
|---|---|
| [The simulation](simulation.md) | Current |
| [What `pemba chaos` may excuse](chaos-availability.md) | Current |
| [Finding cliffs by counting steps](finding-cliffs.md) | Current |
| [Testing the skeleton](skeleton-tests.md) | Current |
| [What the segment store's first model test missed](storage-tests.md) | Current |
| [Testing that calls are charged for what they hold](testing-the-memory-rule.md) | Current |
| [Putting distance into a local cluster](local-cluster.md) | Current |
| [One queue for the tests](ci.md) | Current |
| [A short run of the tests, and a full one](short-tests.md) | Current |
| [Tests that failed without a fault](flaky-tests.md) | Current |
| [A manual that a newcomer can read](manual.md) | Current |
| [Where the manual disagreed with itself](manual-disagreements.md) | Current |

## The load generator

| Entry | Status |
|---|---|
| [The benchmark tool](benchmark-tool.md) | Current |
| [What the generator and the Go client cost](generator.md) | Current |
| [Keeping the generator out of the tail](generator-tail.md) | Current |
| [How the generator moves its checks](generator-failover.md) | Current |
| [Workloads meant to hurt](hostile-workloads.md) | Current |
| [A benchmark that can last](sustained-benchmark.md) | Current |
| [Holding the peak](holding-the-peak.md) | Current |
| [Version 7's figures for the peak and the workloads](final-figures.md) | Current |
| [What the whole peak's slow checks waited for](peak-neighbours.md) | Current |

## Records

These entries decide nothing by themselves, so they have no status. [Performance](../docs/performance.md) has the current figures.

### Reviews and checks

- [Fault tests: an independent, model-made check](fault-tests.md)
- [An independent, model-made review](review.md)
- [A platform team's trial, repeated from the manual](users-trial.md)
- [A second reading of the manual](second-reading.md)
- [The manual's exceptions and contradictions](exceptions.md)
- [Faults that are argued to have no fix](faults-without-a-fix.md)
- [The limits, tried at their values and past them](limits-tried.md)
- [Leads on the log](leads-on-the-log.md)
- [Leads on the store and on loads](leads-on-storage.md)
- [Leads on checks, crashes and hangs](leads-on-checks.md)
- [The tests that were replaced](replaced-tests.md)
- [The tests that version 5 loosened](loosened-tests.md)
- [Verified runs while schemas change](verified-while-schemas-change.md)
- [An hour of keyed writes and checks](soak.md)
- [Trying to see reused memory](reused-memory-tested.md)
- [A check of the index of keys, the skeleton's changes, merges and teams](checking-keys-skeletons-and-merges.md)
- [A check of deadlines, watermarks, climbs and three new features](checking-deadlines-watermarks-and-climbs.md)
- [A check of buckets, OIDC tokens, the proxy's resends and the watermark's limits](checking-buckets-tokens-and-resends.md)
- [Checks of version 8 and of its later fixes](checking-the-later-fixes.md)
- [The last checks of version 8](checking-the-last-fixes.md)
- [The scripts of independent testers, run against version 7](bug-scripts.md)
- [The same, against version 8](scripts-at-version-8.md)
- [A check of evaluation, with random schemas over large graphs](checking-evaluation-with-random-schemas.md)
- [A check of erasure, the override's wait, rejoining and the Node package](checking-erasure-overrides-and-rejoins.md)
- [A check of hubs, regions, stripes and the batch's gates](checking-hubs-regions-and-stripes.md)
- [Judging version 7](judging-version-7.md)

### Measurements

- [Version 7's targets for size, failures and keys](targets-of-version-7.md)
- [The peak on one machine](peak-on-one-machine.md)
- [The whole peak on real machines](peak-on-real-machines.md)
- [Where the time goes at the peak](where-the-time-goes.md)
- [One cell of small machines, at the real share](thirty-billion.md)
- [Rehearsing the second run at 30 billion](quarter-rehearsal.md)
- [What grows with a node's data, and with the number of nodes](growth.md)
- [Against a tuned SpiceDB](spicedb.md)
- [Making every call faster than SpiceDB's](call-timings.md)
- [Porting the speed of 3be771b](port.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What version 6's fixes cost the main job](cost-of-the-sixth-versions-fixes.md)
- [What version 8's first fixes cost the main job](cost-of-the-eighth-versions-fixes.md)
- [Power cuts on real machines](runs-power-cuts.md)

### Measurements of designs that came before the skeleton

- [Runs on one machine](runs-one-machine.md)
- [What the changes for real machines did on one](one-machine.md)
- [What 200 million relationships on real machines taught us](real-machines.md)
- [One round on real machines](one-round.md)
- [Reaching 2 million checks/s on 200 cores](peak.md)
- [200 million relationships on real machines](runs-200-million.md)
- [1,000 nodes: hedging kept the cluster down](thousand-nodes.md)
- [1,000 nodes](runs-1000-nodes.md)
- [Growing one dimension at a time](tenfold-series.md)
- [The second run at 30 billion](thirty-billion-again.md)
- [Twice the peak on the same cores](twice-the-peak.md)
- [Where the time goes, after version 8's work on speed](where-the-time-goes-again.md)
- [Where the time goes, on version 8's last code](where-the-time-goes-last.md)
