# An independent, model-made review

The reviewer was a model that wrote none of the service. It read the engine, the client port and the inline path line by
line, looking for a wrong answer, a hang, a crash or unbounded memory. It then read the voter, imports, refill,
conditional writes, the store, the feed's proofs and the Go client. It read only parts of lookups and the steward, and
did not read the schema parser, the benchmark tool or the command line.

## Faults found

| Fault | How it was shown | Fix |
|---|---|---|
| **A wrong allow.** Mending closures searched for cycles once, after the first closure. A later closure could load a cycle that the search had not seen, and its groups then held each other in. One write was enough: detach B from A, put a cycle under B, and touch another hierarchy | `TestACycleFirstMetWhileMendingDoesNotStay`. The random test had missed it in 200 seeds, since it loads nearly every group early | Search after every closure is mended |
| **A hang.** A list queued for the node's own disk had no deadline and no second source. Peers' disks had both | `TestAStalledDiskIsBypassed`: no answer in a minute | Ask another owner after 1 s, and refuse after 4 s |
| Re-nesting added vertices to the graph of nests without a bound. Only a new root checked it | By reading | Both check it |
| A return statement read a flag that a call in the same statement could clear. Go leaves that order open | By reading; the present compiler gets it right | Two statements |

The wrong allow came in with an optimisation, after the rest of the engine had been read and found sound.
Code that removes from a cached set deserves more suspicion than code that drops the set.

## Left as it is

- A condition counts as 16 steps whatever it costs. A schema with a very costly one can hold a connection's goroutine, or
  one that reads a peer's lists, for up to 128 evaluations of 100,000 units each.
- An inline check does not end when its client gives up. It runs to its own limit of 30 s.
- A client with a key can make the port buffer 1 MiB for each of 8,192 calls on a connection.

## Design

| Looked for | Found |
|---|---|
| Dead code (`deadcode -test`) | One function, removed |
| A second engine | None. `reference` is the oracle, and a test keeps it from importing the engine |
| Logic written twice | Waking a goroutine (8 copies) is now `pause.Wake`. Framing a CBOR value (2) is now in `mesh`. A search for repeated runs of lines found little else but import lists and command boilerplate |
| Files with two jobs | Three were split: watching links, keeping ancestors, and reading a request |
| Stale documents | Three thresholds in `docs/checks.md` |

## Fuzzing and comparison

Each of the 21 fuzz targets ran for 10 s on a busy machine, and none failed. The frames between voters had no target, and
now have one. These runs are short: they show that the targets work, and little more.

| Parser | Inputs tried |
|---|---|
| Schema; validation file | 19,871; 2,924 |
| Tuple, as text and as bytes | 248,847; 192,457 |
| Token and cursor | 18,386 |
| HTTP/2 connection; inline request; check stream | 13,082; 117,156; 113,652 |
| Mesh; feed; voter; batch | 29,871; 48,673; 130,105; 339,373 |
| Records; proposals; placement | 70,876; 176,257; 182,742 |
| Frames of lists; a list; transfers of rows | 15,622; 82,102; 6,821 |
| Sizes in a config; the benchmark's history and frames | 34,417; 90,248; 8,821 |

`tools/differential` was run again on the present engine, for seeds 0 to 39. Pemba and SpiceDB agreed on 29,052
requests, and differed only as `docs/compatibility.md` lists.

## Keeping CI steady

Under the race detector, with about twelve runnable threads a core, five tests of answers failed. In each a node had
refused a check as overdue or unprovably fresh, which is what it should do. They moved to a simulated clock.
That alone was weaker, as the author of the fault tests pointed out: simulated work takes no time, so a slow engine would
pass. So CI also runs them on the real clock, without the race detector.

Go's race detector can itself crash under `testing/synctest` (golang/go#78156). The runtime's source shows why: a bubble's
timers share one detector context, and a timer that is already due runs on the caller's thread. Avoiding such timers
everywhere would be fragile, so CI gives those packages one processor each. That makes them the longest step.
CI retries nothing.

Running packages twelve times over found one flaky test, and it was the code's fault: the benchmark's lean client
counted a call as unavailable if the server noticed its deadline first.
Running on two cores found a test that could hang. It assumed that a gRPC client which does not read takes less than
4 MB, but gRPC widens its window by a guess at the bandwidth. The test now fixes the window.
