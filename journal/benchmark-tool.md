# The benchmark tool

**Problem.** The tool has to load 200 million tuples from many machines, drive a server that is cheaper for
each check than a grpc-go client, and verify 100,000 answers a run on their exact snapshots, many times on
one load. Only the design below was built; the rejected options were reasoned about, not measured.

**Data is a function, not a table.** An object's list is an arithmetic progression through its candidates,
with a prime stride. Members are distinct (imports CREATE), any one costs a division, and membership is a
modular inverse, so the verifier never lists the group of 2 million. Ids are a keyed permutation of the
object's number: random to a server, reversible for us. Choosing a check, with the walk to an allowed user,
takes 376 ns at 200 million tuples (`BenchmarkQuery`). Holding the graph would have taken gigabytes in every generator.

**Near misses.** In a small organization a random colleague is usually allowed, which would make checks too
easy, and rejection sampling needs an evaluator in the hot path. So an organization is two divisions that
share administrators and organization-wide grants, and three near misses in four come from the other one.
Measured: 70 to 74% of checks are allowed.

**Writes are undone.** Random shares and revocations would swell or empty the hot objects over many runs,
and random toggles would often change nothing, which a server could skip. Each edit is a real change, and
its inverse follows a few seconds later. The cost is that a cold object is written twice in quick succession.
What the state directory must remember is only the edits still standing at the end of a run.

**Records name writes.** A write is a function of (action, draw, undo), so a record stores those and the
revision as columns of differences, not tuples.

**A lean client.** It sends what grpc-go sends, including a `grpc-timeout` that differs in nearly every call
and so churns the server's HPACK table. That is harder on a server than grpc-go's usual few distinct values.
It costs 2.5 µs a check at 500,000 a second (1.26 cores), and about 5 µs at 200,000, where system calls
dominate. On a quiet machine it sent and received a million a second on 4.7 cores, 0.9 ms late at p99, in two
runs of three; in the third the host withheld CPU. Go's timers fire on whole milliseconds in an idle process, which would batch requests and flatter
the server, so senders sleep in `select(2)`.

**What went wrong.**
- The search for 256 prime strides stepped by a multiple of 3 from a multiple of 3, and never ended.
- One share in twenty went to "another division", which was often the same organization: 4.4% crossed, not 5%.
  The test of the data's shape caught it.
- SpiceDB ends any stream that has sent no reply for 30 s, imports included, so `spicedb.sh` raises that limit.

**The verifier can fail.** `TestPlantedFaultsFailTheVerifier` plants, between the generator and a real node,
one flipped answer, one check at an old snapshot, one acknowledged write that goes elsewhere, and one write
applied in part. Each gives its own violation.

**Known weakness.** With 3 or 4 s steps, one stall ends the search for the top rate low. The server that does
no work gave 77,000, 108,000 and 153,000 a second in three such searches. Use the default 15 s for figures that matter.

**The cluster's first limit was the set-up.** Its top rate was 143,000 in three searches out of three. The 37
processes outside the measured region had 8 cores, and use about 11 for the first half minute after a restart (then 6).
With 12 cores for them and 4 for the generator, the cluster held 200,000. The engine's garbage collection also
changed between the two measurements, so the cores may not be the whole cause.

**Verifying a mesh.** The reference evaluator grounds every group under a grant by name: about 5,000 for a check on `mesh`, and 500,000 under
`wide-group`. The verifier therefore climbs from the user through arrays of numbers, with no labels and no early end, and shows the evaluator
each group as holding the user or not. A test compares the two on small data with cycles and writes of unknown outcome. 150,000 answers at 20 million
tuples took 15.6 s on 8 cores, nearly all cache misses, and 7.4 s once the checks were sorted by user.

**SpiceDB on a mesh** had grown to 83 GB after four lookups that timed out, with `GOGC=1600`, when the kernel ended it. `spicedb.sh` now bounds it.

## Details that the manual leaves out

For runs with faults, `--failover` follows the nodes' health, and `--retry` sends a refused check to another node once. A check that is retried still counts as failed.

In the meshes and `bindings`, the verifier finds the user's groups and grants by a plain climb through every edge, and gives the reference those.

Each generator writes to every region, so its write latencies include the trip there. Verification never compares two machines' clocks. Give `merge` an `--endpoint`, so that it reads the commits that no record holds, such as an earlier run's writes that were held up. Without one, merge every run in order, with one state directory.
