# A proxy that is starved of CPU refuses checks

State: open. No fix has been tried, and no test shows it yet.

**Found by** [the runs at the peak](../peak-on-real-machines.md), as a lead.

**How it shows.** A proxy in front of `pemba serve` was sent 10,000 checks a second. It was stopped again and again for 100 to 400 ms, and ran for 30 ms in between. In one run, 2.1% of the checks got `UNAVAILABLE`.

**Likely cause.** `queue.update` times a message until the proxy has read the node's acknowledgement. So the proxy's own pauses look like a queue that grows at the node. A link's `silence` counts watches in place of time for the same reason, and that may work here too.
