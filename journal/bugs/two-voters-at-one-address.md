# With an even number of votes, two processes at one address could split the log

State: fixed, at a cost in availability.

**Found by** the search of the voter's life, while [a replaced voter that counted again](replaced-voter-counts-again.md) was being fixed.

**How it showed.** A voter is cut off, and its host name is pointed at a replacement while it still runs. Another voter then starts with an empty or old disk, on the old one's side of the cut, where the name still leads to the old process.
Those two go on without the writes that the replacement acknowledged. They begin an epoch, so the tokens of those writes are refused.

**Cause.** Only the address told a replacement from a restart, and an address is not held alone. [The voters' messages cannot tell](../even-votes.md#no-rule-has-both).

**Fix.** A run names its *seat*: two things that one running kernel lets only one process hold. One is the folder that it has locked, by its device and inode. The other is its listening socket, by the network namespace and the bound address. Both include the name of the boot.
A run that has either of its predecessor's has shown that one to be over. Any other is a stranger, and waits as a voter at a new address does (`voter/life/seat.go`).
Every voter notes the seat in which each name last took part in Raft, so starting a stranger twice does not make it known.

**The first version** named a folder by its inode and time of birth, so that it outlasted a reboot and a move of its volume. A snapshot of the whole device has both, so that still split the log. Nothing tells such a clone from an evicted pod's own volume, and safety comes first, so both now wait.

**A power cut** makes strangers of all. Four voters need all four then anyway. Two go on by themselves if each one's disk calls both strangers: a predecessor that has run on knows the other in its former seat, so it doubts every later run of that one.
Having the demoted voter answer too would add nothing, since a later start beside the predecessor need not ask it.
The search's first counterexamples to this rule had a predecessor that had restarted, beside a lost disk. That is two old disks of two, which no rule survives, and the model now counts it so.

**Ruled out.**

- `/etc/machine-id` and hardware addresses outlast a reboot, but cloned machines share the first, and may share the second.
- A random name in the folder is copied with it.
- Seats in the log's list of members would make a change of members of each reboot, and restart the wait for a demotion.

**Cost.** With two votes, or four with one down, a voter that has been rebooted or moved to another machine needs `pemba voter override`. That takes from [demotion](../demotion.md) a part of its gain: only the restart of a process or a container on its running machine is still unaided.
So does a power cut after which one of two disks is empty. Each note grows by about 30 bytes a voter. The code for macOS has been compiled, and never run.

**Tests.** `TestTwoProcessesAtOneAddressNeverSplitAnEvenNumber` was expected to fail, and passes. `TestAReplacementAtTheSameAddressWaitsAmongAnEvenNumber` and `TestAStrangerAmongFourWaitsForAllOfThem` run real voters, and fail without the fix.
`TestAnEvenNumberResumesByItselfAfterAPowerCut` and `TestTwoStrangersGoOnOnlyIfNoPredecessorCanRejoinThem` cover the power cut.
