# A stream's costly checks had its cheap ones refused

State: fixed. Caused by [the fix for a cell that queues](overloaded-cell-queues.md), and never released. No answer was wrong.

**Found by** an independent tester (a model), working on overload.

**How it showed.** Two busy nodes shared one core. A Go client or a proxy had 1,500 checks of a 20 ms caveat in flight, and 32% to 99% of its trivial checks were refused.

**Cause.** A node with no spare processor left a stream unread while over 512 of its key's checks waited. That counted long passes, which give way to other checks, and so end slowest just then.

**Fix.** A lane counts its long passes. They are neither among the 512, nor among the 64 open checks past which a stream is left unread.

**Cost.** A key's long passes are taken off each of its streams, so with both kinds of load a stream is left unread later than it could be. An overload of long passes alone queues, as in de224f49.

**Test.** `TestACheapCheckPassesAStreamsCostlyOnesOnANodeWithNoTime` fails without the fix. The tester's script passes, with all 9,650 trivial checks answered.
