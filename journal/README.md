# Journal

Each entry records one design decision or measurement: the problem, the options with their numbers, and what failed. An entry's figures are of the code at that time.
The [manual](../README.md#documentation) describes the product as it is now.

[bugs/](bugs) has a file for each fault that was found, and [unshipped/](unshipped/README.md) describes work that is not in the product.

## The shape of the system

- [Why a cluster](why-a-cluster.md)
- [Why one log](why-one-log.md)
- [Placement: which node holds which slot](placement.md)
- [Telling a copy of the cluster from a move](binding.md)
- [Gating formats](formats.md)
- [Ask the folder's owner, instead of fetching its lists](questions.md)

## The log and its voters

- [The voter's life as one state machine](voter-life.md)
- [Restarting a voter](recovery.md)
- [Restarting a voter while a region is down](demotion.md)
- [Tokens that name their history](epochs.md)
- [Tokens that name their leader](token-terms.md)
- [When a voter dies](voter-failover.md)
- [A leader that is slow](slow-leader.md)
- [Slow is down: the nodes' half](slow-nodes.md)
- [How freshness is proved](freshness.md)
- [Trimming the log and old versions](trimming.md)
- [Replacing a voter while an even number vote](even-votes.md)
- [Telling a voter's copied folder from its own](copied-folders.md)
- [One rule for who counts](who-counts.md)
- [The log's time](log-time.md)

## Writes

- [A lone write's latency](write-latency.md)
- [A token newer than its region: the check waits, or the acknowledgement is held](held-acknowledgements.md)
- [A write travels in a batch](write-batches.md)
- [One door for writes](write-door.md)
- [The garbage of a write, and of a start](write-garbage.md)
- [What a write costs five regions](write-cost.md)
- [What 20,000 writes a second cost the network](write-traffic.md)
- [Large writes, and a leader that changes with no fault](large-writes.md)
- [Conditional writes: what a write says that it read](conditional-writes.md)
- [Idempotency keys: where the window lives](idempotency.md)
- [Debt slows writers](backpressure.md)

## Checks

- [The skeleton, and a search in place of closures](skeleton.md)
- [A skeleton that is extended while it serves](skeleton-tracks.md)
- [Why a new arrow over every document failed checks](new-arrow.md)
- [Edits of the skeleton that held up the log](skeleton-pages.md)
- [Filling the skeleton, and following imports](skeleton-transfer.md)
- [Saving the skeleton while it changes](saved-skeleton.md)
- [Numbers for 30 billion, and other fixed limits](wide-skeleton.md)
- [Numbers for objects](numbering.md)
- [Closures that neither block checks nor collapse](closures.md)
- [Nesting is kept beside its descendants](nesting.md)
- [What a cycle means](cycles.md)
- [Where a search of a mesh spends its time](mesh-search.md)
- [Where a condition runs](costly-conditions.md)
- [Checks that advance together, and what went into the graph](batches.md)
- [Evaluation in thin batches, with cold caches](thin-batches.md)
- [Lists with the skeleton's numbers](numbered-lists.md)
- [200 million tuples under the cap](under-the-cap.md)
- [Hubs, regions and long records](hubs.md)
- [Costly searches pay for new labels](sharpening.md)
- [The shapes that left the batch](hard-shapes.md)
- [A check is bound by cache misses](cache-misses.md)
- [The round: one dispatcher, and what a packet costs](rounds.md)
- [One round on real machines](one-round.md)
- [Checks read shared lists, not cached subproblems](shared-lists.md)
- [An absent list is empty](absent-lists.md)
- [How long records wait for the disk](disk-batches.md)
- [Subproblems, where the skeleton does not fit](subproblems.md)
- [A halo that a node of a 30-billion cell can hold](halo.md)
- [Deep groups without a skeleton](deep-groups.md)
- [Preparing a large schema](large-schemas.md)
- [A number means something only in its generation](generations.md)
- [One way from a call to a snapshot](proved-snapshots.md)

## Lookups and explanations

- [Lookups](lookups.md)
- [Covers: sorting and searching by permission](covers.md)
- [Filters that cost what they return](filters.md)
- [Relationships in a request](assumed.md)
- [The share dialog, and three writes](sharing.md)
- [AuthZEN as a translation](authzen.md)
- [A preview of a change of schema](schema-plan.md)
- [Real ids](real-ids.md)
- [Quotas, and each key's use](quotas.md)
- [A way in from OpenFGA](openfga.md)
- [Tracing only what decided](traces.md)

## Storage

- [Leads on the log](leads-on-the-log.md)
- [Leads on the store and on loads](leads-on-storage.md)
- [Leads on checks, crashes and hangs](leads-on-checks.md)
- [The limits, tried at their values and past them](limits-tried.md)
- [The layout of the store, and the cost of a cold read](storage-layout.md)
- [Segments, the delta and the history](segments.md)
- [What a tuple takes on disk](segment-size.md)
- [Which file is this?](segment-identity.md)
- [The delta leaves Pebble](delta.md)
- [The history leaves Pebble](history-files.md)
- [What a write costs a store](merge-cost.md)
- [Compaction under steady writes](compaction-under-writes.md)
- [Refilling a slot while the log goes on](refill.md)
- [Copying slots beside checks](gentle-copying.md)
- [Letting a cold node take load](warm-starts.md)

## Imports, backups and the audit trail

- [Large imports](import.md)
- [One commit for an import of any size](import-commit.md)
- [Tables, JSON Lines, and input that was cut short](import-files.md)
- [Reading an import's links before its commit](import-ahead.md)
- [Finding an import's rows after its commit](import-rows.md)
- [Dealing an import to many cells](import-tree.md)
- [Which copies an import voids](import-voiding.md)
- [Sorting a load's rows once](sort-once.md)
- [A restore that is one commit, and tokens that outlive it](restore.md)
- [A backup that follows the log](continuous-backup.md)
- [The audit trail, and undo](audit.md)
- [One rule for copies of what the log lacks](copies.md)
- [Every base and snapshot holds the idempotency keys](keys-in-backups.md)

## Serving and overload

- [A batch that spans connections](event-loop.md)
- [One tick for a process](one-tick.md)
- [What a node spends beside evaluation, and the peak's tail](peak-tail.md)
- [What stops a node's only thread](peak-stalls.md)
- [Raw system calls between peers](raw-calls.md)
- [One governor](governor.md)
- [Tails and floods](overload.md)
- [Floods from grpc-go](grpc-go-floods.md)
- [Fitting a process to its container](memory-limits.md)
- [One budget of memory for requests](request-memory.md)
- [Testing that calls are charged for what they hold](testing-the-memory-rule.md)
- [Clients that do nothing, or seem to](idle-clients.md)
- [What an idle node sends](resting-streams.md)
- [Limiting a key by call and type](key-scopes.md)
- [Input that was accepted and then ignored](ignored-input.md)
- [A status that does not flatter](status.md)

## Clients

- [One table of methods, and one test of every way in](ways-in.md)
- [The proxy](proxy.md)
- [Our own gRPC server](client-port.md)
- [Where the Go client sends a check](client-routing.md)
- [When the check stream sends its replies](stream-batches.md)
- [Stopping behind a balancer](balancers.md)

## Testing

- [The simulation](simulation.md)
- [Fault tests: an independent, model-made check](fault-tests.md)
- [What `pemba chaos` may excuse](chaos-availability.md)
- [Testing the skeleton](skeleton-tests.md)
- [What the segment store's first model test missed](storage-tests.md)
- [The tests of 0388a78 that were replaced](replaced-tests.md)
- [The tests that the fifth version loosened](loosened-tests.md)
- [Faults that are argued to have no fix](faults-without-a-fix.md)
- [Workloads meant to hurt](hostile-workloads.md)
- [Putting distance into a local cluster](local-cluster.md)
- [Against a tuned SpiceDB](spicedb.md)
- [An independent, model-made review](review.md)
- [The manual's exceptions and contradictions](exceptions.md)
- [One queue for the tests](ci.md)
- [Tests that failed without a fault](flaky-tests.md)
- [Scans of rows that are often rewritten](rewritten-rows.md)

## The load generator

- [The benchmark tool](benchmark-tool.md)
- [What the generator and the Go client cost](generator.md)
- [Keeping the generator out of the tail](generator-tail.md)
- [How the generator moves its checks](generator-failover.md)

## Measurements

- [The baseline, measured](baseline.md)
- [What the changes for real machines did on one](one-machine.md)
- [Runs on one machine](runs-one-machine.md)
- [Reaching 2 million checks/s on 200 cores](peak.md)
- [The peak on one machine](peak-on-one-machine.md)
- [One cell of small machines, at the real share](thirty-billion.md)
- [The whole peak on real machines](peak-on-real-machines.md)
- [What 200 million relationships on real machines taught us](real-machines.md)
- [200 million relationships on real machines](runs-200-million.md)
- [1,000 nodes: hedging kept the cluster down](thousand-nodes.md)
- [What grows with a node's data, and with the number of nodes](growth.md)
- [Hundreds of nodes that search for a voter](search-storms.md)
- [1,000 nodes](runs-1000-nodes.md)
- [Power cuts on real machines](runs-power-cuts.md)
- [Making every call faster than SpiceDB's](call-timings.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What the sixth version's fixes cost the main job](cost-of-the-sixth-versions-fixes.md)
- [Verified runs while schemas change](verified-while-schemas-change.md)
- [An hour of keyed writes and checks](soak.md)
- [Porting the speed of 3be771b](port.md)
