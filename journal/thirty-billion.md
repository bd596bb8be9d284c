# One cell of small machines, at the real share

## The questions

One machine can hold 48 nodes of a million rows each, or one node of 400 million, but not several nodes of 312 million. These questions were written down before any machine was borrowed.

On four machines of four cores and 16 GiB, with 1.25 billion rows:

1. Does a node's pile, and then its share, fit on the disk? Does its sort fit in the memory?
2. Does the network carry a node's 13 GB each way in less time than the processors need?
3. What is the floor of a check's packets: one trip to an owner, and a round of 2.5 requests from there?

On 24, with 7.5 billion, which is the least size at which folders do not fit in a skeleton and a halo is near its real size:

4. How long do the load and the reading of the halo take, and how much memory and disk are left?
5. Does each node hold its share of the real rate, 4,200 checks a second, beside all 20,000 writes a second, with none failed? What is p99, beside the floor?
6. How soon does a node serve after a SIGKILL under that load, and which checks fail meanwhile?
