# A node could not log decisions to systemd's journal

State: fixed.

Found by an independent tester (a model).

**How it showed.** With `--decision-log /dev/stdout` and a socket as its standard output, a node did not start.

**Cause.** Linux cannot open a socket by its name.

**Fix.** For a socket the log copies the descriptor that the process was given.

**Cost.** None.

**Test.** `TestALogSharesAnyStandardOutputWithTheProcessesMessages`.
