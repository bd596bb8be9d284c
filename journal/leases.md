# A lease for large writes and imports

**The problem.** A write with no deadline gets a short limit, so that it cannot land long after its caller has hung up. For a large write, one number had to be both short and longer than its trip. A short one had [slow writes sent twice](bugs/slow-write-goes-twice.md), and none let [a write land 45 s late](bugs/large-write-lands-late.md).

| Option | Verdict, by reading unless it says otherwise |
|---|---|
| A limit that grows with the size | At a second for each 64 KiB, it is no shorter than the log's window from 3.7 MiB on. A steeper rate has slow writes sent twice again |
| Tell the leader of the hang-up | A node that is paused or cut off tells nothing, and silence would commit the write |
| Have the write conflict with later writes of its own rows | A deletion by filter that finds nothing is no such write. A write to a busy row would be sent again and again |
| Stage the body at the leader, and commit it by a small proposal | It costs every large write a trip, the leader must hold the bodies, and the commit would go round its lane's limits |
| Stamp the limit after the body has reached the region's voter | The slow link is more often the one from that voter to the leader |
| **A lease, which small proposals renew** | Built. Silence rejects the write, and a slow write whose caller waits is sent once |

**How it works.** The proposal carries a lease, as long as the limit of a small write of its size, or of 256 KiB. Twice a second the node makes a later lease, looks for a hang-up, and sends that lease to the leader as an inquiry in the small lane. The leader keeps the newest for each id, in memory. It judges a lease as it does any limit, so one runs out even while the log's time stands still.

A rejection must hold for every copy, since the node then tries again under a new id. A renewal may still be on its way, so the leader remembers the id until its snapshot is too old. The next leader does not know those ids, and rejects every leased proposal whose snapshot is from before its term.

A caller's deadline may be an hour off, so a proposal with one has a lease too.

**A wrong guess.** The first version sent the proposal with the lease that it had been given at the door. With a sudden delay of 4.5 s both lanes had to open a stream first, no renewal got through in time, and `TestASlowLogIsNotGivenEveryWriteTwice` failed. A proposal now leaves its node with the newest lease. So renewals are sent only once it has left, and the door's window bounds their rate.

**Two more.** A rejection at first moved the log's horizon, which [rejected other writes too](bugs/lapsed-leases-starve-slow-write.md). And a renewal ranked below the revocation that it served, on a disk that is nearly full.

**Measured,** on real processes and two cores, once each. A write of 430 KB whose caller waited took 10.9 s on a slow link from its node, and 13 s on slow links between the voters, both with and without leases. A deletion of 30,000 rows at 300 kB/s took 5.8 s, as in version 7. No other speed was measured.

**Cost.**

- Each large write or import that is on its way for over half a second adds two small entries a second to the log. They make no record.
- It is sent again if no renewal reaches the leader for the life of its lease, and after any change of leader. An import from a stream then has its rows checked again. Each attempt's lease is longer.
- It needs format 7.

**What is left.** The write can still be saved for the life of one lease after the hang-up: 2 to 6 s, or longer after a rejection or while writes are slow. [Some window must remain](faults-without-a-fix.md#a-second-reading). A paused proxy can still pass on an import, or a large body over HTTP, after a hang-up, and the node then has to see the proxy's own hang-up in time.
