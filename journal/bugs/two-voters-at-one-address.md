# With an even number of votes, two processes at one address could split the log

State: fixed, but for a replacement whose disk is a clone of the old one's whole device, and for systems other than Linux.

**Found by** the search of the voter's life, while [a replaced voter that counted again](replaced-voter-counts-again.md) was being fixed.

**How it showed.** A voter is cut off, and its host name is pointed at a replacement while it still runs. Another voter then starts with an empty or old disk, on the old one's side of the cut, where the name still leads to the old process.
Those two go on without the writes that the replacement acknowledged. They begin an epoch, so the tokens of those writes are refused.

**Cause.** Only the address told a replacement from a restart, and an address is not held alone. [The voters' messages cannot tell](../even-votes.md#no-rule-has-both).

**Fix.** A run names its *seat*: two things that the kernel lets only one process hold. One is the folder that it has locked, by its inode and time of birth. The other is its listening socket, by the boot, the network namespace and the bound address.
A run that has either of its predecessor's has shown that one to be over. Any other is a stranger, and waits as a voter at a new address does (`voter/life/seat.go`).
Every voter notes each name's seat. A stranger's greeting marks the name until some run of it is in Raft, so starting the stranger twice does not make it known.

On a file system that keeps no times of birth the inode must do, and a copy may chance to have the same. The first version named no folder there, which would have made a stranger of every reboot.

**Ruled out.**

- `/etc/machine-id` and hardware addresses would outlast a reboot, but cloned images share the first, and containers on different hosts often share the second.
- A random name in the folder is copied with it.
- Seats in the log's list of members would make a change of members of each reboot, and restart the wait for a demotion.

**Cost.** With two votes, or four with one down, a voter needs `pemba voter override` if it has neither its folder nor its running machine. That is so of a new disk after a reboot, or of a new pod with a new volume. Each note grows by about 30 bytes a voter.

**Tests.** `TestTwoProcessesAtOneAddressNeverSplitAnEvenNumber` was expected to fail, and passes. `TestAReplacementAtTheSameAddressWaitsAmongAnEvenNumber` and `TestAStrangerAmongFourWaitsForAllOfThem` run real voters, and fail without the fix.
`TestTheCloneOfAWholeDeviceAtOneAddressNeverSplitsAnEvenNumber` is expected to fail.

## Why no fix is possible

This is of the clone alone. A and B vote, and A stops hearing B. A process then greets A from B's address, on another machine, with B's folder.

1. B's pod was evicted, and its volume was attached elsewhere. The promises say that the log resumes within 5 s.
2. B is cut off, and the new process has a snapshot of B's device. If the log resumes, A's next lost disk can split it.

Every byte on the device and in the messages is the same. Only the storage service knows, by a serial number that differs for each cloud and that a container cannot read.
Counting the machine as a part of the folder closes the second history, and makes the first wait for an operator, which is the outage that [demotion](../demotion.md) exists to end.
