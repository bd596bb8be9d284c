# How freshness is proved

## The problem

A check without a token must reflect every write acknowledged more than 5 s before it, without a trip out of
its region and without clocks that agree. The dangerous node is the one that hears nothing: an idle log and a
cut link look the same from inside.

## The options

Only the last was built. The others fail on a case that can be stated, so there was nothing to measure.

| Option | Where it fails |
|---|---|
| Compare the log's time with the node's wall clock | A node whose clock is a minute slow serves data a minute old |
| Fresh while heartbeats arrive | A heartbeat can sit in a socket buffer through a pause, and looks new when it is read. A deposed leader, cut off with its own region, goes on sending them |
| A lease granted by the leader | It counts from the grant, and the node cannot know how long that was in transit |
| **The node asks, and counts from the moment that it asked** | A clock that runs over 6% slow, or stops |

The node notes its clock, asks for the commit index, which the leader confirms with a majority, and may serve
until 4.7 s after the noted time once it has applied that index. Every delay, anywhere, shortens the proof.

Three details each close a hole:

- **A node keeps all its live proofs, not the newest.** A node that lags by more than one probe never reaches the
  newest proof before another replaces it, so it would refuse for ever while only 300 ms behind.
- **An asker joins only a probe that has not been sent.** Sharing one in flight, as `singleflight` does, returns an
  index read before the asker came. Waiting for it and then sending another would double the latency of
  `fully_consistent`. So probes overlap, at least 2 ms apart. That gap once applied when none was in flight too, and made a lone caller [slower than on SpiceDB](call-timings.md#two-million-documents). It is then 0.5 ms.
- **Both clocks must agree that the proof stands.** Linux's monotonic clock stops while a machine is suspended. Reading
  the wall clock too makes `Fresh` cost 62 ns where one clock takes 31 ns. A jump of the wall clock can only cause a refusal.

## Probes go straight to the voter, not up the tree

The starting design sent probes up the relay tree, to spare the voter. But then everything that a node hears comes
through its relay, and a relay that lags 300 ms looks exactly like a log that is 300 ms behind. A direct probe
is an independent witness: its answer names a revision, and the relay has 50 ms to deliver it.

The price is four small calls a second for each node, which is 800 at a voter with 200 nodes, beside the 4,000
proposals that it takes at peak. It gathers them for 50 ms, so the leader sees at most 20 a second from each region.

Nothing is switched over. The node adds a second subscription, keeps the poor one, and takes whichever record comes first.
So it learns that its relay has recovered without ever relying on it to find out.

## Choosing a voter

The first idea was to hedge every call after a timeout. During an election that would send each waiting write to all five
voters, just when the log is weakest. Now only the standing probes fan out, and they choose one voter for everything else.

Choosing by answered probes alone has a gap: if the dead leader was also the node's own voter, no probe is answered until
the election ends, and connecting to another region then takes three more round trips. So while nothing is confirmed,
nodes also ping, and are already subscribed when the new leader commits.

## Measurements

Real voters and feed clients on a simulated network and clock, with the benchmark's delays, as in
`internal/feed/cluster_test.go`. No CPU or disk time is included.

The greatest age of any node's best usable proof, out of the 4,700 ms allowed (one timing of each fault):

| Event | Age, ms |
|---|---|
| None | 520 |
| The farthest region's voter is killed | 900 |
| It goes silent | 1,900 |
| The leader is killed | 2,130 |
| It goes silent | 2,080 |

How long a relay's child lacks an acknowledged write, with 40 nodes in the region and 200 writes a second (20 timings each):

| The relay | Median, ms | Worst, ms |
|---|---|---|
| Is healthy, or dies | 0 | 0 |
| Starts to lag 300 ms | 120 | 219 |
| Is paused | 153 | 239 |

A dead relay costs nothing because its connection closes, and the switch fits inside the held acknowledgement. The
others wait for the next probe, or for the node's next write, whose answer is a witness too.

## Details that the manual leaves out

A cursor that does not suit its request gets `FAILED_PRECONDITION`.

| The request has | Its cursor must come from |
|---|---|
| Nothing | For a read or export, any request. For a lookup, one with nothing or `minimize_latency` |
| `minimize_latency` | A request with the same, or with nothing |
| `fully_consistent` | A request with the same |
| `at_least_as_fresh` | A request with the same. For a read or export, its snapshot must hold this request's token |
| `at_exact_snapshot` | Any request that was answered at that snapshot |

`fully_consistent` waits for a revision whose time is at most a second old.

| Event | Effect on checks |
|---|---|
| An election | None, if it takes under about 4 s |
| The region's voter is killed, freezes or is cut off | Its nodes turn to the next nearest voter within about 2 s. For a second, a check with a new token may wait about 100 ms |
| A node is paused for over 5 s, or its wall clock jumps forward by over 4 s | It refuses checks until its next proof |
| A node's clock stops or runs slow | The answer to the next probe shows the loss, and the node dates its proofs back. Until then it trusts its old proof |
| On Linux, a node's virtual machine is frozen | The node reads the hardware clock after each batch of calls has arrived. If by that clock the proof may have lapsed, or if that clock fails, the calls wait for a probe |
