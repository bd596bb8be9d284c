# Late writes, copies, and the leads that nobody had tried

[The list of untried fixes](faults-without-a-fix.md) and a reader's list of suspicions (a model's) had about twenty items outside the voters. Each was reproduced, in a simulation or on real processes, and each showed a real fault. Unless it says otherwise, each test that is named here was seen to fail without its fix. No cost in speed was measured.

## Late writes

| Lead | Result |
|---|---|
| A write over HTTP that waited in a paused process | [Fixed](bugs/http-timeout-counts-from-read.md) |
| A deadline while the log's time is in doubt or stands still | [Fixed](bugs/deadline-ignored-in-doubt.md) |
| A paused proxy misses a hang-up | [Fixed](bugs/paused-sender-misses-hang-up.md). A paused node did so far more often, which the manual denied |
| What limits the Go client's writes in a doubt | The manual said a minute. [That was false](bugs/deadline-ignored-in-doubt.md#the-go-client), and the limit is now 30 s |

**What is left, and why.**

- A caller that states no deadline, and whose hang-up has not arrived, looks like one that waits. To refuse both is to refuse every write without a deadline, which most HTTP clients send.
  To refuse only those that waited long in a socket would narrow that, but a caller can give up at any moment, and each pause would then fail the writes of all who still wait.
- A write that has left for the log is saved until its deadline, or for 2 s. A shorter limit must still outlast an election, or every write in one takes another trip.
- A write with its caller's own `Pemba-Not-After` is still refused in a doubt. A log that has lost an hour, and a limit that passed ten minutes ago, look like a right log and a limit that is fifty minutes off. Here the step *is* refused in both. A deadline is a length of time, so it now gives the same protection in a doubt.

## Copies

| Lead | Result |
|---|---|
| A copied folder of `pemba serve` | [Fixed](bugs/client-follows-copied-folder.md) |
| Tokens in a Watch over HTTP, and replies that find nothing | [Fixed](bugs/client-forgets-what-it-saw.md). An empty read gave no token over gRPC either |
| A proxy with no links follows a copy while the original answers | [True, and fixed](bugs/client-without-links-follows-copy.md) |
| A client that met an empty cluster uses a restore for 10 s | [Fixed](bugs/early-promotion-covers-later-restore.md#a-client-that-had-met-the-empty-cluster) |

Snapshots of a device remain, for [the reason that was checked before](succession.md#what-is-left).

## Suspicions

| Lead | Result |
|---|---|
| An import's parts commit after their secret is withdrawn | [True, and fixed](bugs/withdrawn-secrets-parts-commit.md) |
| A lost manifest in a bucket passes for an unfinished base | [True, and fixed](bugs/bucket-mistakes-loss-and-outage.md). After a gap, a restore then lacked a revocation, with no warning |
| A passing error of a bucket counts as damage | [True, and fixed](bugs/bucket-mistakes-loss-and-outage.md) |
| A running backup misses bytes that change | [Fixed](bugs/backup-misses-loss-of-new-files.md), with a tester's three other cases |
| `--resume` with `--until` at a growing backup's last change | [True, and fixed](bugs/resume-refused-at-last-change.md) |
| Connections without credentials shut peers out | [Fixed, short of a flood](bugs/silent-connections-shut-peers-out.md#stalled-handshakes) |
| `-(a.b)` and `(-a).b` are printed alike | [Fixed](bugs/caveat-layout-hides-change.md) |

## Times and names

| Lead | Result |
|---|---|
| A selection by time while the voters' clocks are wrong | [Refused if the node's clock or the caller's disagrees](bugs/doubted-time-dates-writes-late.md#other-clocks) |
| An inherited trail from before format 5 | [Refused where the format is unknown](bugs/doubted-time-dates-writes-early.md#inherited-trails-of-unknown-format) |
| The name of an import that only some nodes lost | The part about an unfinished upgrade went with version 6, since no node now serves below format 6. [A node that left while another was silent](bugs/refilled-node-forgets-names.md#a-silent-member) could still take a name with it, which is fixed |

## Wrong guesses

- The first limit for an attempt was 1 s. In an election, writes then took another trip, and passed the 1.65 s that a test allows. To give a new leader some grace was rejected: the old leader may have refused another copy of the same proposal, and that refusal must hold.
- A deadline on the proxy's own context for a change over HTTP reset the caller's stream if it passed as the node's reply began. A test of every way in failed twice in 300 runs. The proxy now reads that reply whole first.
  The same test failed once for reads, and that did not repeat. By a reading, a read that the proxy tried again got its whole timeout again, so each try now gets only what is left. Neither has a test of its own, and 500 runs passed after the first fix.
