# A node's messages overwrote its decisions on standard output

State: fixed.

Found by an independent tester (a model).

**How it showed.** With `--decision-log /dev/stdout > out.log 2>&1`, decisions went missing with no gap.

**Cause.** The log opened the file afresh and appended, while standard error wrote at its own offset.

**Fix.** A standard output that goes to the log's file is set to append. That also covers `> out.log 2> out.log`, which using the given descriptor would not. A pipe or a socket that is nearly full takes a write in parts, so a message could land inside a decision there. The log now holds the lock of standard error while it writes to the same place.

**Cost.** None, unless the two share a place. A message then waits for one write of the log.

**Test.** `TestALogSharesAnyStandardOutputWithTheProcessesMessages`, with a file, a pipe and a socket.
