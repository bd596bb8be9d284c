# With a peer down, an idle node told a watcher of each revocation 3 s late

State: fixed while the node has room for copies.

**Found by** an independent tester (a model), as a second trigger of [watched-revocation-waits-for-round](watched-revocation-waits-for-round.md).

**How it showed.** A region had one cell, and one of its two nodes was down. A stream of 14,000 plain checks heard of every change 3 s late, while checkpoints kept coming. One of 20,000 never got a checkpoint.

**Causes.** A list is copied on its second use, and the table that notes first uses had one key in a cell. Two keys of one cell that are read in turn, as a stream reads them, erased each other for ever. So 3% of the remote lists were never copied. And the checks were made 128 at a time, so each such group paid a trip to another region.

**Fix.** A key now takes either cell of a pair, at random, so each survives a pass sooner or later. The table's size is the same. Hurried checks are made 512 at a time, as the largest bulk checks are. The script's changes are now heard after 0.3 to 0.4 s, with 14,000 checks and with 20,000.

**What is left.** A node with no room for the copies still pays a trip for each 512 checks, on up to four threads. To make such checks apart would have every change fetch them afresh, so a busy stream would get no checkpoint. We did not build that. It is a known issue with no expected failure.

**Cost.** Not measured. The table is read only when a list is fetched.

**Tests.** `TestEveryKeyThatIsShownInTurnIsSoonAdmitted` and `TestHurriedChecksShareTheirTripsToAFarPeer` failed without the fix.
