# The whole peak on real machines

## The questions

These were written before any machine was started. [One machine](peak-on-one-machine.md) shows what a check costs, but its packets never leave the kernel, its clients are as near to every region as to
their own, and its disks never lose power. [The last attempt](unshipped/five-regions.md) missed 10 ms, and left three faults unexplained.

1. Through the proxy, does p99 stay within 10 ms at 2 million checks and 20,000 writes a second, on at most 180 server cores with capped memory? If not, where does each millisecond above the floor go?
2. Are clients that call the nodes directly within 1.5 times their floor?
3. Does `onboarding` still fail checks, or get a node killed for memory?
4. Does any check fail when a node is killed or paused, or the leader is killed? Do a lost region's clients move within 2 s, and then fail none, when the other regions really are far away?
5. Is any acknowledged write lost when two regions lose power, and then all five?

A rehearsal in one region with remote voters comes first. It answers the first three for a fifth of the checks and all of the writes, on a fifth of the machines.
