# A proxy that is starved of CPU refuses checks

State: fixed for a pause that is worked off before the next.

**Found by** [the runs at the peak](../peak-on-real-machines.md), as a lead.

**How it shows.** A proxy in front of `pemba serve` was sent 10,000 checks a second. It was stopped again and again for 100 to 400 ms, and ran for 30 ms in between. In 4 runs of 9, up to 2.3% of the checks got `UNAVAILABLE`.
With a busy loop on each of its three cores, as in all the runs below, 2 to 13% did in every run.

**A wrong guess.** The router times a message until it has read the node's acknowledgement, so its own pauses can look like a queue at the node. The commit "router: take a client's own pauses off its messages' waits" measured those by the lateness of a timer.
In five alternating runs, 0 to 9.0% were refused with it, and 2.1 to 6.8% without. A build of it that counted the router's refusals then found none. The next commit reverts it.

**Cause.** The proxy's port times a ping to each busy caller, and takes an answer that is 250 ms late for a flood. It then refuses late checks for a second. Its own pause makes the answer just as late.

**The second attempt.** "front: take a process's own pauses off a connection's backlog" left out of that time each gap of over 50 ms between reads. These are three alternating runs of each.

| Case | Before | With it |
|---|---|---|
| As above | 12.7%, 2.8% and 2.2% refused | 0.9%, 0% and 0% refused |
| 25,000 checks a second and 10 ms of running, which is more than it can answer | 79 to 87% refused, and none timed out | 84 to 88% failed, and most of those only at their deadline of 3 s |

A proxy that will catch up and one that never will pause alike. So the change spared a few checks in the first case, and made callers wait out their deadlines in the second, which the refusals exist to prevent. Nodes have the same port. The next commit reverts it.

**Fix.** The two pause alike, but their queues differ afterwards: one shrinks from each ping to the next, and the other does not. So a long wait now counts as a flood only if the two before it were long too, and the queue has not shrunk by a quarter.
A wait in the loop's own queue counts on the same terms, or if it is long even without the time for which the process was stopped.

These are three alternate runs of each, with pauses of 100 to 400 ms. The machine's load was near 190, so they are rough.

| Case | Before | With the fix |
|---|---|---|
| 30,000 checks a second, and 150 ms of running | 10.0%, 9.8% and 0% refused | 0.6%, 0.2% and 0% |
| 10,000 and 30 ms | None failed | None failed |
| 25,000 and 3 ms, which is more than it can answer | 61, 73 and 41% failed, of which 11, 31 and 45% timed out | 73, 47 and 50% failed, of which 66, 72 and 6% timed out |

We did not find out why some were still refused in the first case. Three pauses that each come before the last has been worked off would do it.

**Cost.** A flood is noticed up to two pings later. A proxy that hardly runs takes seconds for those, so more of its first failures are timeouts.

**Tests.** `TestAServersOwnPauseIsNotTakenForAFlood` was an expected failure. `TestAServerThatIsStoppedAndCatchesUpRefusesNothing` fails without the fix too, and `TestAServerThatIsStoppedAndNeverCatchesUpRefusesBeforeCallsExpire` holds the other side.
