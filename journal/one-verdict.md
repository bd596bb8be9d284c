# One verdict on overload, and what a flood costs

## The problem

Past its top rate a node should go on answering as much, and refuse the rest quickly. It did so for the Go client. For direct calls its answers fell by half at five times the top, and [with short deadlines much of the excess timed out](bugs/short-deadlines-collapse-in-a-flood.md).
Overload was also judged in four places, and a standard client's checks still queued for peers.

## The verdict

`overloaded` in `internal/server/api/overload.go` has two causes: a key's checks stand in a queue in front of the node, or they queue inside it while no processor is idle. The port, the streams and `admit` all act on it. Inside the node, [the items of bulk calls do not count](bugs/bulk-checks-refuse-single-checks.md).

Two refusals stay outside it, because each bounds a queue that no verdict beforehand can see. A key's lane refuses a check that turns out to need a disk or a peer which has stopped answering, and must not refuse the checks that need neither. The governor bounds the bulk checks that wait for their turn.
The port also still measures its own lateness, since only it can.

## The port

| Change | Why |
|---|---|
| A queue is a flood only if it does not shrink | [A pause](bugs/starved-proxy-refuses.md) makes waits as long |
| The bound is at most half of the callers' timeout, and all is refused after a late ping | Answers that come after their deadline only keep the queue long |
| Headers are decoded in fewer steps, and those that recur are remembered | They were two thirds of a refusal. On a busy machine, the port's part of a refusal fell from about 430 ns to 160, and of an answer from 660 to 325, in single runs. A later run on a busier one gave 290 and 500. Remembering was not timed alone |
| A repeated failure is encoded once | By reading, a proxy's refusal of a check cost it more than an answer. It was not timed alone |

**A flood must show itself again each second, and we tried to spare it that.** With short deadlines the queue is always short, and the node answered more, so for ten seconds we let a wait of 50 ms count as proof.
We got no clean measurement of it. On a crowded machine it answered fewer checks in five of six pairs, perhaps because a caller's own pauses make pings late. It is [unshipped](unshipped/flood-relapses-sooner.patch).

## The router

A link used to refuse while its oldest message had waited 50 ms. That lets in 50 ms of the flood, however large that is, and then nothing until the node has run dry.
It now measures the node's time for each check while a queue stands, and so knows a new check's wait beforehand. It takes the better of the last two periods, so that one pause is not taken for the node's speed.

An overloaded node's refusal was sent to two more nodes, the last in another region. It now has the reason `OVERLOADED`, and is sent once more only to a node at home that keeps up and has not said the same in the last half second.
A budget for resends was the alternative. It would have failed most of the checks of one node with a slow disk, which another cell can answer. Only a simulated test shows this rule, and a refusal for want of memory is still sent on as before.

## What was measured

These are three alternate runs of `scripts/measure/flood.sh`, of 4 s each, with 2 million tuples from seed 8501 and 1,000 writes a second. Five set-ups ran side by side on 32 otherwise quiet cores. No verified answer was wrong.
Each node had one core. Figures are thousands of checks a second that were answered in time. The first row of each set-up is the highest rate that we tried at which the new version held 10 ms in most runs. We did not search for the top, which is up to a third higher.

| Set-up | Offered | Before | After |
|---|--:|---|---|
| One node, directly | 200 | 200 in each | 200 in each |
| | 520 | 208, 149, 185 | 218, 228, 259 |
| | 1,040 | 104, 94, 93 | 180, 149, 199 |
| With deadlines of 100 ms | 520 | 247, 200, 193 | 289, 279, 284 |
| | 1,040 | 157, 182, 143 | 248, 249, 252 |
| One node, the Go client | 320 | 320 in each | 320 in each |
| | 840 | 427, 392, 445 | 480, 518, 525 |
| | 1,680 | 456, 394, 447 | 515, 441, 490 |
| One node, a proxy | 320 | 320 in each | 320 in each |
| | 840 | 435, 359, 426 | 419, 390, 475 |
| | 1,680 | 422, 337, 357 | 424, 410, 421 |
| With deadlines of 100 ms | 840 | 446, 448, 419 | 463, 474, 563 |
| A cell of two, directly | 260 | 260 in each | 260 in each |
| | 520 | 434, 344, 444 | 467, 466, 459 |
| | 1,040 | 411, 330, 330 | 447, 426, 479 |
| A cell of two, the Go client | 750 | 750 in each | 750 in each |
| | 1,500 | 911, 692, 708 | 936, 994, 1,132 |
| | 2,400 | 1,020, 857, 948 | 946, 828, 858 |

The generator shed load at the highest rate of each set-up but the first, and at 1,500 in the last, so those rows offered less than they say. The cell's top for direct calls may be well over 260.

| Thousands that timed out in a whole run, with deadlines of 100 ms | Before | After |
|---|---|---|
| Directly, offered 520 | 728, 1,704, 828 | Under 2 |
| Directly, offered 1,040 | 4,404, 4,156, 4,340 | 2,292, 3,044, 1,924 |
| Through a proxy, offered 840 | 332, 540, 412 | 4, 12, under 2 |

A second set ran the first set-up with the unshipped change. Offered 880, it answered 289, 145 and 158, against 176, 165 and 181 before. But twenty other cores were busy only during the new version's runs, and its two worse runs also waited for their host, so the set compares nothing.

## What stands in the way

**Direct calls at four or five times the top still cost a quarter of the answers or more, and with short deadlines many of the excess time out.** A refusal takes about 0.4 µs, which is a tenth of an answer: a third is the kernel's, and most of the rest is HPACK, whose table must follow every call.
To lose only a tenth at four times the top, it would have to take a thirtieth. Any cheaper way of saying no leaves the calls queued in the client, where they time out. The Go client and the proxy have no such cost.

A link with long deadlines still takes about 0.4 s to decide that it is flooded, and decides afresh every 10 s. Checks wait for up to a second or so each time.
How soon refusals end after a flood was tested only in simulation, and a flood from grpc-go itself was not run again.
