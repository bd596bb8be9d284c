# Large replies on a slow link take a proxy past its memory

State: open.

Found by an independent tester (a model), working on the system at its limits.

**How it showed.** 600 calls of Expand or export at once, each of 3.5 MB, over a link of 200 Mbit/s, took a proxy to 641 to 806 MiB. It refused none. That needed a node with `--memory 32GiB`.

**Cause.** A reply is received whole before it is charged, and HTTP/2 interleaves the replies.

**What is left to try.** Charge by a message's length prefix, before its body is read. Nothing has been tried.

**Test.** It has no expected failure. One would need a node and a proxy in separate processes, with about 2 GB of replies in flight.
